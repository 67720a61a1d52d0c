package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// tailRepairTime is how long after a video's last packet that may be repeated. It includes the wait in a pacer.
const tailRepairTime = 5 * time.Second

// probeTails repeats the last packet of a video that has become silent, such as a static screen, to the subscribers
// that may lack it. They can then request the packets before it. Once the publishers have left for another node, it
// does so for every stream and subscriber, because no later packet or feedback will reveal a loss.
func (u *uplink) probeTails() {
	now := u.peer.router.now
	isMoved := !u.peer.router.isActivated() && now.Before(u.peer.router.tailProbesEndAt)
	if silence := u.GetSilence(now); !u.Stream().Video && !isMoved || u.track.source != u || silence < rtpstream.TailProbeDelay || silence > tailRepairTime {
		u.tailProbes = nil
		return
	}
	if u.tailProbes == nil {
		u.tailProbes = map[*downlink]rtpstream.TailProbe{}
	}
	for _, d := range u.track.downlinks {
		index, sentAt, found := d.GetLastPacket()
		if !found || !d.canSend() {
			continue
		}
		if d.Stream().Extensions.TransportSequence != 0 && d.TransportNumbers.IsNew(index) {
			sentAt = now // The pacer still has it.
		}
		probe := u.tailProbes[d]
		if probe.RecordSend(index, sentAt); probe.PollProbe(now, d.peer.session.RoundTripTime) && (isMoved || d.mayLackPacket(index)) {
			d.retransmitPacket(uint16(index), true)
		}
		u.tailProbes[d] = probe
	}
}

// mayLackPacket takes the index of d's last packet. Feedback on a sparse stream is slow, so its absence counts only
// for a keyframe.
func (d *downlink) mayLackPacket(index uint64) bool {
	isKeyframe := d.track.source.EndsWithKeyframe()
	if d.Stream().Extensions.TransportSequence == 0 {
		return isKeyframe
	}
	number, _, _ := d.TransportNumbers.FindNumber(index)
	isReported, mayBeLost := d.peer.session.Estimator.GetDelivery(number)
	return mayBeLost || isKeyframe && !isReported
}
