package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/pacing"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// A video plays again only once every packet of a takeover's outage has arrived, so one loss costs a round trip, and one just
// before the takeover costs two. journal/decisions/moving-transport.md has what each of the following gains.
const (
	// A peer whose repair horizon is at least lossyHorizon has recently lost a packet.
	lossyHorizon = 500 * time.Millisecond
	// lossDetectionTime covers the frame interval after which a receiver sees a gap, and its wait for reordering.
	lossDetectionTime = 100 * time.Millisecond
	// maxUnpacedBitrate, in bits per second, makes an outage of 300 ms a burst of 100 kB.
	maxUnpacedBitrate = 2_600_000
)

// openRepair is the lowest packet of a video whose retransmission a subscriber may lose, and request again until expiresAt.
type openRepair struct {
	index     uint64
	expiresAt time.Time
}

// recordRepair notes that d has retransmitted the packet with sequenceNumber.
func (d *downlink) recordRepair(sequenceNumber uint16) {
	now, repair := d.peer.router.now, &d.track.source.openRepair
	if index, found := d.FindSourceIndex(sequenceNumber); found && (index <= repair.index || !now.Before(repair.expiresAt)) {
		*repair = openRepair{index, now.Add(min(d.peer.session.RoundTripTime+lossDetectionTime, lossyHorizon))}
	}
}

// getProgress returns the checkpoint of u. Its RepairCount covers the video whose repair a subscriber may not have finished,
// unless the publisher is a browser, which has forgotten that.
func (u *uplink) getProgress() mirror.Progress {
	now, progress := u.peer.router.now, mirror.Progress{NextIndex: u.GetRepairStart(), FrameNumbers: u.frameNumbers}
	if !u.Stream().IsVideo() || !u.peer.session.RepeatsDatagrams || u.track.source != u {
		return progress
	}
	firstIndex := progress.NextIndex
	if now.Before(u.openRepair.expiresAt) {
		firstIndex = min(firstIndex, u.openRepair.index)
	}
	if repairTime := u.track.getRepairTime(); repairTime > 0 {
		if gap, found := u.cache.FindGap(now, repairTime); found {
			firstIndex = min(firstIndex, gap.FirstIndex)
		}
	}
	if count := min(progress.NextIndex-firstIndex, rtpstream.MaxFetchCount); count > 0 {
		// No subscriber would notice the loss of the last packet.
		progress.NextIndex, progress.RepairCount = progress.NextIndex-1, uint8(count-1)
	}
	return progress
}

// getRepairTime returns how long the slowest of the subscribers that have recently lost a packet takes to request one, or 0.
func (t *track) getRepairTime() (repairTime time.Duration) {
	for _, d := range t.downlinks {
		if p := d.peer; p.repairHorizon >= lossyHorizon {
			repairTime = max(repairTime, min(p.session.RoundTripTime+lossDetectionTime, lossyHorizon))
		}
	}
	return repairTime
}

// isOnlyForRepairs reports whether the previous replica has forwarded the packet with index, and no subscriber has requested it.
func (u *uplink) isOnlyForRepairs(index uint64) bool {
	return u.isResending && index < u.outage.pushedIndex && !slices.Contains(u.outage.fetchedIndexes, index)
}

// findCopies returns the uplink on which u's publisher has sent copies of its audio to this replica, or nil.
func (u *uplink) findCopies() *uplink {
	if stream := u.Stream(); !stream.IsVideo() {
		for key, t := range u.peer.router.tracks {
			if key.id == stream.TrackID && t.source != nil && t.source.peer.entry.IsReplaced && t.source.newestCopyID.IsCopy() {
				return t.source
			}
		}
	}
	return nil
}

// isHedgedOutage reports whether the resent packet with id has been forwarded as a copy, on the second transports. A subscriber
// that lacks it sees a gap, and asks for it.
func (u *uplink) isHedgedOutage(id rtpstream.PacketID) bool {
	if !u.isResending || u.outage.copies == nil || !id.IsValid() {
		return false
	}
	newest := u.outage.copies.newestCopyID
	return newest.IsCopy() && (newest.GetNumber()-id.GetNumber())%rtpstream.PacketNumberCount < maxReplayCount
}

// protectResentPacket makes d send packet twice if that belongs to an outage.
func (d *downlink) protectResentPacket(packet *rtpstream.Packet) {
	if d.track.source.isResending && d.Stream().IsVideo() && d.peer.session.RepeatsDatagrams && d.peer.router.maySendTwice() {
		packet.ProtectOnLongPath(d.peer.session.RoundTripTime)
	}
}

// countAdvanceCopies returns how often g sends each packet of its current flight. The loss of one would cost an outage's whole burst.
func (g *grantedStream) countAdvanceCopies() int {
	p := g.peer.peer
	if g.advance.flightCount == 1 && g.downlink.Stream().IsVideo() && p.session.RoundTripTime >= rtpstream.MinLongRoundTrip && p.router.maySendTwice() {
		return 2
	}
	return 1
}

// startCatchUp paces the video of a subscriber whose outage is large, or on whose path bursts have queued. Its audio does not wait.
func (p *peer) startCatchUp(inherited *inheritedPeer) {
	var streamBitrate float64
	for d := range inherited.continued {
		if u := d.track.source; u != nil && u.outage != nil {
			streamBitrate += u.outage.bitrate
		}
	}
	capacity := inherited.burstCapacity
	if p.session.Estimator.RestoreBurstCapacity(capacity); capacity.HasQueued || streamBitrate > maxUnpacedBitrate {
		p.catchUp = pacing.NewCatchUp(p.router.now, float64(capacity.Bitrate), streamBitrate)
		p.startPacer()
	}
}
