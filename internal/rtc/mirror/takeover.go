package mirror

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// Inheritance is a transport that a standby continues.
type Inheritance struct {
	*Transport
	Association
	uplinks map[uint32]uplinkState
}

// FindUplink returns the last checkpoint of the uplink with ssrc.
func (i Inheritance) FindUplink(ssrc uint32) (uplink Uplink, progress Progress, found bool) {
	state, found := i.uplinks[ssrc]
	return state.uplink, state.progress, found
}

// Activate ends r, and returns a Sender that holds its grants.
func (r *Receiver) Activate() (sender *Sender, inherited []Inheritance) {
	sender = NewSender(0, r.random)
	for _, id := range slices.Sorted(maps.Keys(r.transports)) {
		t := r.transports[id]
		if holder := t.standby.Activate(); holder != nil && t.session != nil {
			inherited = append(inherited, Inheritance{sender.addTransport(id, t.association, holder), t.association, t.uplinks})
		}
	}
	*r = Receiver{random: r.random}
	return sender, inherited
}

// AllocateFeedbackSSRC returns the sender of this replica's SRTCP packets. It must be the transport's first allocation.
func (t *Transport) AllocateFeedbackSSRC() uint32 {
	ssrc, _ := t.holder.AllocateSSRC()
	return ssrc
}

// OpenGrantedDownlink returns the inherited or new stream whose SSRC on the wire is ssrc, or nil if this replica may not use that.
func (t *Transport) OpenGrantedDownlink(ssrc uint32) *Downlink {
	stream := t.holder.FindStream(ssrc)
	if stream == nil {
		stream = t.holder.OpenStreamAt(ssrc)
	}
	if stream == nil {
		return nil
	}
	return &Downlink{transport: t, stream: stream}
}

// GetPin returns the mapping with which an inherited d may continue from firstNumber, or the zero Mapping.
func (d *Downlink) GetPin() (pin Mapping, firstNumber uint64) { return d.stream.GetRun() }

// GrantPacket sets the rollover shift of packet, or returns false if it must not be sent. A refused packet that isNewest
// starts a deferral.
func (d *Downlink) GrantPacket(now time.Time, packet *rtpstream.Packet, mapping Mapping, isNewest bool) (isAllowed bool) {
	if isNewest {
		isAllowed = d.RecordPacket(now, packet.Index, mapping)
	} else if current, _ := d.stream.GetRun(); current == mapping {
		_, isAllowed = d.stream.AssignIndex(packet.Index, mapping)
	}
	packet.RolloverShift = uint32(d.stream.RolloverOffset() / rtpstream.SequenceNumberCount)
	return isAllowed
}

// IsDeferred reports whether d waits for its standby.
func (d *Downlink) IsDeferred() bool { return !d.deferredAt.IsZero() }

// SkipAhead ends a deferral, and returns the lowest number from minNumber on that any mapping may use.
func (d *Downlink) SkipAhead(minNumber uint64) (number uint64, found bool) {
	s := d.transport.sender
	s.deferred, d.deferredAt = slices.DeleteFunc(s.deferred, func(other *Downlink) bool { return other == d }), time.Time{}
	return d.stream.FindUsableNumber(max(minNumber, d.stream.NextNumber()), Mapping{})
}

// AdvanceIndexes is that of indexgrant.Stream.
func (d *Downlink) AdvanceIndexes() []uint64 { return d.stream.AdvanceIndexes() }

// ReceiveHighestIndex takes the SRTP index of the packet with the highest number that the receiver has.
func (d *Downlink) ReceiveHighestIndex(index uint64) {
	d.stream.ReceiveReport(indexgrant.Report{AcceptedIndex: index, HighestNumber: index - d.stream.RolloverOffset()})
}

// CountPins returns how many downlinks the standby could continue at number.
func (r *Receiver) CountPins(number uint64) (count int) {
	for _, t := range r.transports {
		count += t.standby.CountPins(number)
	}
	return count
}
