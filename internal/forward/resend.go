package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// A video plays again only once every packet of a takeover's outage has arrived, so one loss costs a round trip, and one just
// before the takeover costs two. journal/decisions/moving-transport.md has what each of the following gains.
const (
	// A peer whose repair horizon is at least lossyHorizon has recently lost a packet.
	lossyHorizon = 500 * time.Millisecond
	// lossDetectionTime covers the frame interval after which a receiver sees a gap, and its wait for reordering.
	lossDetectionTime = 100 * time.Millisecond
	// maxOpenRepairLag bounds the packets that one subscriber's requests add to an outage.
	maxOpenRepairLag = 128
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

// getCheckpointIndex returns the first packet of u that the standby is to request at a takeover. That includes the video
// whose repair a subscriber may not have finished, unless the publisher is a browser, which has forgotten it.
func (u *uplink) getCheckpointIndex() uint64 {
	index := u.GetRepairStart()
	if !u.Stream().IsVideo() || !u.peer.session.RepeatsDatagrams || u.track.source != u {
		return index
	}
	if u.peer.router.now.Before(u.openRepair.expiresAt) && u.openRepair.index+maxOpenRepairLag >= index {
		index = min(index, u.openRepair.index)
	}
	var repairTime time.Duration
	for _, d := range u.track.downlinks {
		if p := d.peer; p.repairHorizon >= lossyHorizon {
			repairTime = max(repairTime, min(p.session.RoundTripTime+lossDetectionTime, lossyHorizon))
		}
	}
	if repairTime > 0 {
		if gap, found := u.cache.FindGap(u.peer.router.now, repairTime); found {
			return min(index, gap.FirstIndex)
		}
	}
	return index
}

// protectResentPacket makes d send packet twice if that belongs to an outage.
func (d *downlink) protectResentPacket(packet *rtpstream.Packet) {
	if d.track.source.isResendingVideo() && d.peer.session.RepeatsDatagrams {
		packet.ProtectOnLongPath(d.peer.session.RoundTripTime)
	}
}
