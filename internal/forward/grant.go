package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// A new mapping waits this long for the standby to end the pin, and then skips the pinned numbers. Video waits longer,
// because its skip costs a keyframe.
const maxAudioHoldDuration, maxVideoHoldDuration = 60 * time.Millisecond, 150 * time.Millisecond

// grantedStream is a moving transport's right to send on one SSRC.
type grantedStream struct {
	// stream is nil if this replica has no such right. The SSRC must then be replaced.
	stream *mirror.Stream
	ssrc   uint32
	peer   *peerMirror
	// downlink is nil since closedAt. The next one follows position.
	downlink *downlink
	closedAt time.Time
	position rtpstream.Position

	// reducedAt is zero unless a lower frame rate waits for the end of the pin.
	reducedAt time.Time
	hold      hold
	advance   advance
	isWatched bool
	// hasSent tells that a packet has followed the last endPinning, at which the downlink wasPaused.
	hasSent, wasPaused bool
}

// hold withholds the packets of source from firstIndex on, of which the grant has refused the first as number and
// timestamp under mapping.
// source is nil while there is none.
type hold struct {
	source             *uplink
	firstIndex, number uint64
	timestamp          uint32
	mapping            mirror.Mapping
	startedAt          time.Time
}

// getGrant returns the inherited, reopened or new grant of ssrc.
func (m *peerMirror) getGrant(ssrc uint32) *grantedStream {
	if g := m.grants[ssrc]; g != nil {
		return g
	}
	return m.addGrant(ssrc, m.OpenStreamAt(ssrc))
}

func (m *peerMirror) addGrant(ssrc uint32, stream *mirror.Stream) *grantedStream {
	g := &grantedStream{stream: stream, ssrc: ssrc, peer: m, closedAt: m.peer.router.now}
	m.grants[ssrc] = g
	m.MarkStreamsChanged()
	g.watch()
	return g
}

// newSender returns the Sender of a downlink that is about to be attached.
func (g *grantedStream) newSender(stream table.Stream) rtpstream.Sender {
	var nextNumber uint64
	if g.stream != nil {
		if nextNumber = g.stream.NextNumber(); !g.stream.IsGranted() {
			nextNumber, _ = g.stream.FindUsableNumber(nextNumber, mirror.Mapping{})
		}
	}
	return rtpstream.NewSenderAt(stream, nextNumber, g.position)
}

func (g *grantedStream) attachDownlink(d *downlink) {
	g.downlink, d.grant = d, g
	g.applyRollover()
}

func (g *grantedStream) applyRollover() {
	if d := g.downlink; d != nil && g.stream != nil {
		d.steadyStream, d.Rollover = nil, rtpstream.Rollover{Offset: g.stream.RolloverOffset(), FirstIndex: g.stream.FirstNumber()}
	}
}

func (g *grantedStream) detachDownlink() {
	d := g.downlink
	d.endPinning()
	g.downlink, g.closedAt, g.position, g.hold, g.reducedAt = nil, d.peer.router.now, d.GetPosition(), hold{}, time.Time{}
	g.watch()
}

// endPinning precedes or follows a change of d's mapping. If the standby learns of that before the next packet, none waits.
func (d *downlink) endPinning() {
	if g := d.grant; g != nil && g.stream != nil {
		if g.hasSent || g.wasPaused != d.isPaused {
			g.peer.MarkPositionChanged(g.ssrc)
			g.peer.room.hasChanges = true
		}
		d.steadyStream, g.hasSent, g.wasPaused = nil, false, d.isPaused
		g.stream.SetPinning(false)
	}
}

// getMapping returns the mapping under which d has rewritten source to packet.
func (d *downlink) getMapping(source, packet *rtpstream.Packet) mirror.Mapping {
	u := d.track.source
	if u.mirrorSource.TransportID == 0 || !d.ForwardsEveryFrame() || len(packet.Payload) != len(source.Payload) {
		return mirror.Mapping{}
	}
	offsets := rtpstream.Offsets{Index: packet.Index - source.Index, Timestamp: packet.Timestamp - source.Timestamp, Shift: packet.Shift}
	return mirror.Mapping{Source: u.mirrorSource, Offsets: offsets}
}

// maySend takes every packet that d has rewritten from source, and reports whether its grant, if any, allows it.
func (d *downlink) maySend(source, packet *rtpstream.Packet) bool {
	if d.grant == nil {
		return true
	}
	mapping := d.getMapping(source, packet)
	return d.steadyStream != nil && d.steadyStream.ExtendRun(packet.Index, mapping) || d.grant.assignNumber(source.Index, packet, mapping)
}

// mayRepeat is maySend for a retransmission.
func (d *downlink) mayRepeat(number uint64) bool {
	if g := d.grant; g != nil {
		return g.stream != nil && g.repeatNumber(number)
	}
	return true
}

func (g *grantedStream) repeatNumber(number uint64) (isAllowed bool) {
	if _, isAllowed = g.stream.RepeatNumber(number); isAllowed {
		g.sendAdvancePackets()
	}
	return isAllowed
}

func (g *grantedStream) assignNumber(sourceIndex uint64, packet *rtpstream.Packet, mapping mirror.Mapping) (isAllowed bool) {
	d, stream, number := g.downlink, g.stream, packet.Index
	switch {
	case stream == nil:
		return false
	case number < stream.NextNumber():
		return g.repeatNumber(number)
	case g.hold.source == d.track.source:
		g.hold.firstIndex = min(g.hold.firstIndex, sourceIndex)
		return false
	}
	previousMapping, _ := stream.GetRun()
	if g.hold.source == nil {
		_, isAllowed = stream.AssignIndex(number, mapping)
	}
	if !isAllowed {
		g.startHold(hold{d.track.source, sourceIndex, number, packet.Timestamp, mapping, d.peer.router.now})
		return false
	}
	if mapping != previousMapping || !g.hasSent {
		g.peer.MarkPositionChanged(g.ssrc)
	}
	g.peer.MarkStreamsChanged()
	isSwitching := d.track.simulcast != nil && d.level.Spatial != d.track.layer || !g.reducedAt.IsZero()
	stream.SetPinning(!isSwitching)
	if d.steadyStream, g.hasSent = nil, true; !isSwitching && len(stream.AdvanceIndexes()) == 0 {
		d.steadyStream = stream
	}
	if stream.CountRemainingNumbers() < minReclaimCount {
		g.watch()
	}
	g.sendAdvancePackets()
	return true
}

func (g *grantedStream) startHold(next hold) {
	d, m := g.downlink, g.peer.room
	if g.hold.source == nil {
		m.held = append(m.held, d)
	}
	g.hold = next
	if d.endPinning(); d.isBlockedByPin() {
		m.isUrgent = true
		m.counts.Holds++
	}
}

// isBlockedByPin reports whether only the current standby's acknowledgement separates d from its withheld packets.
func (d *downlink) isBlockedByPin() bool {
	g := d.grant
	if g.downlink != d || g.hold.source == nil || !g.stream.IsGranted() || !g.peer.IsGranted() || !g.peer.room.isSending() {
		return false
	}
	number, found := g.stream.FindUsableNumber(g.hold.number, g.hold.mapping)
	return found && number != g.hold.number
}

// releaseHeldDownlinks sends the withheld packets from the cache, once their pin has ended or has been skipped.
func (m *roomMirror) releaseHeldDownlinks() {
	if len(m.held) == 0 {
		return
	}
	r, held := m.router, slices.Clone(m.held)
	m.held = m.held[:0]
	for _, d := range held {
		maxDuration := maxAudioHoldDuration
		if d.Stream().IsVideo() {
			maxDuration = maxVideoHoldDuration
		}
		if d.isBlockedByPin() && r.now.Sub(d.grant.hold.startedAt) < maxDuration {
			m.held = append(m.held, d)
		} else if d.grant.downlink == d && r.engine.callGuarded(d.grant.releaseHold) {
			d.peer.disable()
		}
	}
}

func (g *grantedStream) releaseHold() {
	d, ended := g.downlink, g.hold
	if g.hold = (hold{}); !d.canSend() || d.track.source != ended.source || ended.source == nil || d.IsWaiting() {
		return
	}
	if number, found := g.stream.FindUsableNumber(ended.number, ended.mapping); !found {
		g.watch()
		return
	} else if number != ended.number {
		number, _ = g.stream.FindUsableNumber(max(number, d.GetNextIndex()), mirror.Mapping{})
		d.Rewind(d.peer.router.now, ended.timestamp)
		g.skipNumbers(number, ended.firstIndex)
	}
	if d.IsWaiting() && ended.source.isResending {
		d.restartFromSource()
	} else if d.backfillPackets(ended.firstIndex, rtpstream.MaxOutageCount); d.IsWaiting() {
		d.requestStartKeyframe()
	}
}

// skipNumbers starts a segment at number. The previous replica may have got further than the packets that this one has resent.
func (g *grantedStream) skipNumbers(number, minSourceIndex uint64) {
	if g.downlink.SkipTo(number, minSourceIndex); g.peer.isInherited && g.stream.HasReservations() {
		g.downlink.FollowPosition(g.position)
	}
	g.peer.room.counts.Skips++
}
