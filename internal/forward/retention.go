package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// retentionMargin is how long a packet stays cached beyond its subscribers' repair horizons. It must exceed
// maintenanceInterval, at which those are updated.
const retentionMargin = 400 * time.Millisecond

// getRepairHorizon returns the age of the oldest packet that d may still need. A waiting downlink needs
// those that follow a keyframe whose first packet is being repaired.
func (d *downlink) getRepairHorizon() time.Duration {
	if d.IsWaiting() && d.track.source.IsRepairing() || d.Stream().Extensions.TransportSequence == 0 {
		return rtpstream.MaxRepairAge
	}
	return d.peer.repairHorizon
}

// cachePacket adds packet to the cache. repairHorizon is the highest of the track's downlinks.
func (u *uplink) cachePacket(packet rtpstream.Packet, repairHorizon time.Duration) {
	if u.retentionExtendedUntil.IsZero() && u.peer.entry.Resumed && u.Stream().IsVideo() {
		u.extendRetention() // Subscribers that resume later start from the first keyframe.
	}
	now, retention := u.peer.router.now, repairHorizon+retentionMargin
	if now.Before(u.retentionExtendedUntil) {
		retention += maxCachedKeyframeAge
	}
	u.cache.SetRetention(retention)
	u.cache.Add(now, packet)
}

// extendRetention covers packets that are first sent from the cache, because a repair horizon counts from the send.
func (u *uplink) extendRetention() {
	u.retentionExtendedUntil = u.peer.router.now.Add(rtpstream.MaxRepairAge)
}
