package forward

import "github.com/wovenleaf/rsfu/internal/rtc/rtpstream"

// probeTails repeats the last packet of a video that has become silent, such as a static screen, to the subscribers
// that may lack it. They can then request the packets before it. Once the publishers have left for another node, it
// does so for every stream and subscriber, because no later packet or feedback will reveal a loss.
func (u *uplink) probeTails() {
	now := u.peer.router.now
	isMoved := !u.peer.router.isActivated() && now.Before(u.peer.router.tailProbesEndAt)
	if silence := u.GetSilence(now); !u.Stream().IsVideo() && !isMoved || u.track.source != u || silence < rtpstream.TailProbeDelay || silence > rtpstream.TailRepairTime {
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
		probe, isNeeded := u.tailProbes[d], isMoved || d.peer.session.MayLackLastPacket(now, &d.Sender, u.EndsWithKeyframe())
		if probe.RecordSend(index, sentAt); isNeeded && probe.PollProbe(now, d.peer.session.RoundTripTime) {
			d.retransmitPacket(uint16(index), true)
		}
		u.tailProbes[d] = probe
	}
}
