package mirror

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
)

// Transport is one transport of a Sender.
type Transport struct {
	sender *Sender
	id     uint64
	holder *indexgrant.Holder[Mapping]
	// isAnnounced tells that a message has asked for a token, and isGranted that the token has arrived.
	isAnnounced, isGranted bool
	association            Association
	hasUnsentAssociation   bool
	// uplinks has what the standby has been sent, by SSRC.
	uplinks map[uint32]uplinkState
	// change has the uplinks for the next message.
	change transportChange
}

type uplinkState struct {
	uplink   Uplink
	progress Progress
}

// ID identifies t in a Mapping. It is not 0.
func (t *Transport) ID() uint64 { return t.id }

// SetUplinks takes all of the transport's uplinks. It must directly precede a call of Sender.GetMessage that builds a new message.
func (t *Transport) SetUplinks(uplinks []Uplink, getProgress func(Uplink) Progress) {
	if !t.isGranted {
		return
	}
	for _, uplink := range uplinks {
		previous, current := t.uplinks[uplink.SSRC], uplinkState{uplink, getProgress(uplink)}
		if current.uplink != previous.uplink {
			t.change.uplinks = append(t.change.uplinks, uplink)
		}
		if current.progress != previous.progress {
			t.change.progress = append(t.change.progress, current.progress)
		}
		t.uplinks[uplink.SSRC] = current
	}
	if len(t.uplinks) == len(uplinks) {
		return
	}
	for _, ssrc := range slices.Sorted(maps.Keys(t.uplinks)) {
		if !slices.ContainsFunc(uplinks, func(uplink Uplink) bool { return uplink.SSRC == ssrc }) {
			delete(t.uplinks, ssrc)
			t.change.closedSSRCs = append(t.change.closedSSRCs, ssrc)
		}
	}
}

func (t *Transport) takeChange() (change transportChange, isNeeded bool) {
	if !t.isGranted {
		isNeeded, t.isAnnounced = !t.isAnnounced, true
		return transportChange{id: t.id}, isNeeded
	}
	change, t.change = t.change, transportChange{}
	if change.id = t.id; t.hasUnsentAssociation {
		change.association, t.hasUnsentAssociation = &t.association, false
	}
	if update, isNeeded := t.holder.GetUpdate(); isNeeded {
		change.update = new(update)
	}
	return change, change.update != nil || len(change.uplinks)+len(change.progress)+len(change.closedSSRCs) > 0
}

// Downlink is one outgoing stream of a Transport. Its SSRC in the grant is not the one on the wire, which the negotiator chooses.
type Downlink struct {
	transport *Transport
	stream    *indexgrant.Stream[Mapping]
	// deferredAt is zero unless the grant has refused deferredNumber for deferredMapping.
	deferredAt      time.Time
	deferredNumber  uint64
	deferredMapping Mapping
}

// OpenDownlink returns nil if the transport has used up its SSRCs. nextNumber is above all that the stream has sent.
func (t *Transport) OpenDownlink(nextNumber uint64) *Downlink {
	stream, err := t.holder.OpenStream()
	if err != nil {
		return nil
	}
	if nextNumber > 0 {
		stream.AssignIndex(nextNumber-1, Mapping{})
	}
	return &Downlink{transport: t, stream: stream}
}

// Close removes d from the grant.
func (d *Downlink) Close() {
	s := d.transport.sender
	s.deferred = slices.DeleteFunc(s.deferred, func(other *Downlink) bool { return other == d })
	d.transport.holder.CloseStream(d.stream)
}

// SetStable tells whether the mapping is expected to last. Only then is it pinned, so that most changes need not wait.
func (d *Downlink) SetStable(isStable bool) { d.stream.SetPinning(isStable && d.deferredAt.IsZero()) }

// RecordPacket takes a packet above all earlier ones, and reports whether the grant allows it. If not, the next message ends the pin.
func (d *Downlink) RecordPacket(now time.Time, number uint64, mapping Mapping) (isAllowed bool) {
	if _, isAllowed = d.stream.AssignIndex(number, mapping); isAllowed {
		return true
	}
	isFirst := d.deferredAt.IsZero()
	if s := d.transport.sender; isFirst {
		d.deferredAt, s.deferred = now, append(s.deferred, d)
		d.stream.SetPinning(false)
		s.counts.Deferrals++
	}
	if isFirst || mapping != d.deferredMapping {
		d.deferredNumber, d.deferredMapping = number, mapping
	}
	return false
}

// endDeferral records the first refused packet, if the grant now allows that or a later one has been allowed.
func (d *Downlink) endDeferral(now time.Time) (hasEnded bool) {
	if _, isAllowed := d.stream.AssignIndex(d.deferredNumber, d.deferredMapping); !isAllowed && d.stream.NextNumber() <= d.deferredNumber {
		return false
	}
	d.transport.sender.counts.DeferredTime += now.Sub(d.deferredAt)
	d.deferredAt = time.Time{}
	return true
}
