package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// Copies of audio packets pass through an uplink's cache and its downlinks' Senders as originals do. A mute, a new
// subscription and a lapsed permit therefore make the earlier copies unreachable, and no index is sent with two contents.

// maxReplayCount bounds the copies that one replay sends per stream. It is hedge.MaxReplayAge in packets of 10 ms.
const maxReplayCount = 120

// HedgeAudio tells the room of a standby that its owner may not have forwarded for silence. The room forwards
// the publishers' copies for hedge.WindowDuration, or until a call with a silence of 0.
func (r *Room) HedgeAudio(silence time.Duration) {
	r.submitTask(func() {
		router := r.router
		wasOpen := router.hedgeWindow.IsOpen(router.now)
		if router.hedgeAudio(silence); router.hedgeWindow.IsOpen(router.now) != wasOpen {
			router.nextMaintenanceAt = router.now // The node's overload control expects a takeover from the room's report.
		}
	})
}

func (r *router) hedgeAudio(silence time.Duration) {
	// A node that sheds its own rooms' media has no capacity for a false alarm. An activation replays the copies.
	if silence == 0 || r.shedding.directive.IsActive && !r.isActivated() {
		r.hedgeWindow.Close(r.now)
		return
	}
	replayAge := r.hedgeWindow.Open(r.now, silence)
	r.replayCopies(replayAge, silence+hedge.UrgentMargin)
	for _, p := range r.peers {
		// Such a client would play a margin twice.
		if p.entry.UsesAudioCopies && replayAge > 0 {
			p.replayDownlinks(func(*uplink) time.Duration { return min(replayAge, silence) }, hedge.MaxReplayAge)
		}
	}
}

// hedgeAfterActivation covers the time until the publishers follow a new activation. Only a standby's activation has a
// number. It follows a failure, whose start is unknown unless hedgeAudio, which precedes it in a batch, has replayed from there.
func (r *router) hedgeAfterActivation() {
	if r.activation == r.hedgedActivation {
		return
	}
	switch r.hedgedActivation = r.activation; {
	case r.activation.Number != 0:
		r.replayCopies(hedge.MaxReplayAge, hedge.MaxReplayAge)
		if r.hedgeWindow.IsOpen(r.now) {
			r.hedgeWindow.Open(r.now, 0) // The clients that play copies need them until the originals arrive.
		}
	case r.isActivated():
		r.replayCopies(hedge.ReplayMargin, hedge.MaxReplayAge)
	default:
		r.hedgeWindow.Close(r.now)
	}
}

// receiveSilenceReport handles the report that p's link to the active replica has delivered no audio for silence.
func (p *peer) receiveSilenceReport(silence time.Duration) {
	r := p.router
	if silence == 0 || r.isActivated() || !p.hasContinuousCopies() {
		return
	}
	// The silence began at the other replica one round trip earlier than the report suggests.
	p.replayCopies(p.hedgeWindow.Open(r.now, silence+p.session.RoundTripTime), hedge.MaxReplayAge)
	r.hasSilenceReports = true
}

// hasContinuousCopies reports whether a track of p is still sending. Otherwise the silence is the publishers'.
func (p *peer) hasContinuousCopies() bool {
	for _, d := range p.downlinks {
		if u := d.track.source; u != nil && u.newestCopyID.IsCopy() {
			if u.isSendingContinuously() {
				return true
			}
		}
	}
	return false
}

// isSendingContinuously reports whether the next audio packet is not overdue, at the interval of the last two.
func (u *uplink) isSendingContinuously() bool {
	const ticksPerMillisecond, jitterMargin = 48, 60 * time.Millisecond
	now := u.peer.router.now
	previous, hasPrevious := u.cache.Find(now, u.NextIndex()-2)
	newest, _ := u.cache.Find(now, u.NextIndex()-1)
	interval := time.Duration(newest.Timestamp-previous.Timestamp) / ticksPerMillisecond * time.Millisecond
	_, isRecent := u.cache.FindRecent(now, newest.Index, interval+jitterMargin)
	return hasPrevious && isRecent && interval < hedge.MaxAudioInterval
}

// mergesCopy reports whether p can tell the copy id from its original.
func (p *peer) mergesCopy(id rtpstream.PacketID) bool { return p.session.UsesPacketIDs && id.IsValid() }

// isHedged reports whether p receives the copy id if that arrives now.
func (p *peer) isHedged(id rtpstream.PacketID) bool {
	r := p.router
	if p.mergesCopy(id) {
		return r.isActivated() || r.hedgeWindow.IsOpen(r.now) || p.hedgeWindow.IsOpen(r.now)
	}
	return p.entry.UsesAudioCopies && r.hedgeWindow.IsOpenAndIsolated(r.now)
}

// closeSilenceReports lets receiveCopy skip the downlinks again once no peer's window is open.
func (r *router) closeSilenceReports() {
	if !r.hasSilenceReports {
		return
	}
	for _, p := range r.peers {
		if p.hedgeWindow.IsOpen(r.now) {
			return
		}
	}
	r.hasSilenceReports = false
}

func (r *router) replayCopies(maxAge, urgentAge time.Duration) {
	for _, p := range r.peers {
		p.replayCopies(maxAge, urgentAge)
	}
}

// replayCopies sends the copies that p merges, from the age maxAge on. It adds a round trip, because the owner may not
// have finished the repair of a loss on either link. Copies that are older than urgentAge may be left to NACKs.
func (p *peer) replayCopies(maxAge, urgentAge time.Duration) {
	if maxAge > 0 && p.session.UsesPacketIDs {
		p.replayDownlinks(func(u *uplink) time.Duration {
			return min(maxAge+max(p.session.RoundTripTime, u.peer.session.RoundTripTime), hedge.MaxReplayAge)
		}, urgentAge)
	}
}

// replayDownlinks sends the copies that are younger than the result of getMaxAge, and that p has not been sent.
func (p *peer) replayDownlinks(getMaxAge func(*uplink) time.Duration, urgentAge time.Duration) {
	for _, d := range p.downlinks {
		if u := d.track.source; u != nil && u.newestCopyID.IsCopy() && d.canSend() && p.isHedged(u.newestCopyID) {
			d.replayCopies(getMaxAge(u), urgentAge)
		}
	}
}

func (d *downlink) replayCopies(maxAge, urgentAge time.Duration) {
	now, u := d.peer.router.now, d.track.source
	endIndex, nextIndex := u.NextIndex(), d.GetNextSourceIndex()
	firstIndex := u.findFirstRecentIndex(max(nextIndex+maxReplayCount, endIndex)-maxReplayCount, maxAge)
	if firstIndex > nextIndex {
		d.Restart(firstIndex) // A gap would make the subscriber ask for the copies that were withheld.
	}
	for index := d.offerCopies(firstIndex, u.findFirstRecentIndex(firstIndex, urgentAge)); index < endIndex; index++ {
		if source, found := u.cache.Find(now, index); found {
			if packet, ok := d.Rewrite(now, source); ok && d.maySend(&source, &packet) {
				d.peer.engine.incrementCounter(hedgedPackets)
				d.queueCachedPacket(packet)
			}
		}
	}
}

// offerCopies gives the copies from firstIndex up to endIndex sequence numbers without sending them, and returns the first index
// that must be sent. The subscriber takes them for the lost start of the stream, and asks for the few that it has not merged.
// It would take a later gap for an outage, so only a stream that has sent nothing offers copies.
func (d *downlink) offerCopies(firstIndex, endIndex uint64) (nextIndex uint64) {
	now, u := d.peer.router.now, d.track.source
	endIndex = min(endIndex, firstIndex+hedge.MaxOfferedCount, u.NextIndex()-1)
	first, found := u.cache.Find(now, firstIndex)
	if lastIndex, sentAt, _ := d.GetLastPacket(); endIndex <= firstIndex || !found || lastIndex != 0 || !sentAt.IsZero() {
		return firstIndex
	}
	if packet, ok := d.Rewrite(now, first); ok && !d.maySend(&first, &packet) {
		return firstIndex
	}
	return endIndex
}

// findFirstRecentIndex returns the lowest index from minIndex on whose packet is younger than maxAge, or else the next index.
func (u *uplink) findFirstRecentIndex(minIndex uint64, maxAge time.Duration) uint64 {
	for index := minIndex; index < u.NextIndex(); index++ {
		if _, found := u.cache.FindRecent(u.peer.router.now, index, maxAge); found {
			return index
		}
	}
	return max(minIndex, u.NextIndex())
}

// identifyPacket returns the id of packet, which it marks as a copy for a client that cannot.
func (u *uplink) identifyPacket(packet rtpstream.Packet) rtpstream.PacketID {
	if p := u.peer; p.entry.UsesAudioCopies && !p.router.isActivated() && !u.Stream().IsVideo() {
		return packet.ID.ToCopy()
	}
	return packet.ID
}

// receiveCopy is forwardPacket for a copy.
func (u *uplink) receiveCopy(packet rtpstream.Packet) {
	r := u.peer.router
	if packet.Index+1 == u.NextIndex() {
		u.newestCopyID = packet.ID
	}
	if r.isActivated() || r.hedgeWindow.IsOpen(r.now) || r.hasSilenceReports {
		for _, d := range u.track.downlinks {
			if d.canSend() && d.peer.isHedged(packet.ID) {
				r.engine.incrementCounter(hedgedPackets)
				d.forwardPacket(packet)
			}
		}
	}
	u.peer.refuseCopiesIfScarce()
	u.cachePacket(packet, hedge.MaxReplayAge)
	u.scheduleFeedback()
}

// endCopying precedes the forwarding of an original. The downlinks from which copies were withheld continue at that packet.
func (u *uplink) endCopying(original rtpstream.Packet) {
	copyID := u.newestCopyID
	if !copyID.IsCopy() || original.Index+1 != u.NextIndex() {
		return
	}
	u.newestCopyID = 0
	for _, d := range u.track.downlinks {
		if !d.peer.isHedged(copyID) {
			d.Restart(original.Index)
		}
	}
}
