package forward

import (
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/pacing"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// keyframeDecodeTime is how long a subscriber may still ask for a keyframe after that has arrived.
const keyframeDecodeTime = 200 * time.Millisecond

// applyLimit gives p a pacer if its link is limited. A new limit takes effect at once, before the pacer collects
// the video that does not fit.
func (p *peer) applyLimit(previousLimit float64) {
	if p.session.Estimator.Limit() >= previousLimit {
		return
	}
	if math.IsInf(previousLimit, 1) {
		p.shedding.pausesAt = p.engine.overload.recordFirstLimit(p.router.now)
	}
	p.startPacer()
	p.allocateBandwidth()
}

func (p *peer) startPacer() {
	if p.pacer == nil {
		p.pacer, p.router.pacedPeers = &pacing.Pacer{}, append(p.router.pacedPeers, p)
	}
}

// schedulePacers adds the peers with paced packets or padding to the batch's output, and removes the pacers that
// are no longer needed.
func (r *router) schedulePacers() {
	r.isPacing = false
	r.pacedPeers = slices.DeleteFunc(r.pacedPeers, func(p *peer) bool {
		if p.isClosed || !p.session.Estimator.IsLimited() && !p.pacer.HasPackets() && !p.catchUp.IsActive(r.now) {
			p.pacer = nil
			return true
		}
		_, needsPadding := p.session.Estimator.GetPacingBitrate(r.now)
		if p.isActive && r.isPermitted && (needsPadding || p.pacer.HasPackets()) {
			r.isPacing = true
			p.scheduleSend()
		}
		return false
	})
}

// paceVideo passes a packet to the pacer. The subscriber can request one that it refuses.
func (p *peer) paceVideo(sender *rtpstream.Sender, packet rtpstream.Packet) {
	packet.Protection = rtpstream.Unprotected
	if !p.pacer.AddPacket(p.router.now, sender, packet) {
		p.engine.incrementCounter(overloadDrops)
	}
}

// sendPacedQueue sends all audio, and then as much video as the link carries. A probe adds padding up to its rate.
func (p *peer) sendPacedQueue(w *worker) {
	now := p.router.now
	bitrate, needsPadding := p.session.Estimator.GetPacingBitrate(now)
	if !p.session.Estimator.IsLimited() {
		bitrate = p.catchUp.CapBitrate(now, bitrate)
	}
	p.pacer.SetBitrate(now, bitrate)
	// The video queue has the packets that preceded the limit in this batch.
	for _, queue := range [...]*[]queuedPacket{&p.queue.audio, &p.queue.video} {
		for _, queued := range *queue {
			p.pacer.ChargePacket(now, len(queued.packet.Payload))
		}
		p.sendPackets(w, queue)
	}
	if !p.isActive || !p.router.isPermitted {
		return
	}
	for sender, packet, ok := p.pacer.TakePacket(now); ok; sender, packet, ok = p.pacer.TakePacket(now) {
		if datagram := p.session.EncryptRTP(now, w.Reserve(), sender, packet); datagram != nil {
			w.writeRTP(p.router, icetcp.Video, datagram)
		}
	}
	for needsPadding && p.pacer.CanSend(now) {
		p.pacer.ChargePacket(now, transport.PaddingPayloadBytes)
		w.writeRTP(p.router, icetcp.Video, p.session.AppendPadding(now, w.Reserve()[:0]))
	}
}

// trimPacedPackets runs when d's segment ends. Only the rest of a keyframe that a pause has interrupted is still
// sent. After any other end, such as a mute or a lapse of the permit, nothing may be.
func (d *downlink) trimPacedPackets() {
	switch pacer := d.peer.pacer; {
	case pacer == nil:
	case d.isPaused && d.track.source != nil && d.peer.isActive && d.track.firstIndex < d.track.source.NextIndex():
		pacer.PauseStream(&d.Sender)
	default:
		pacer.RemoveStream(&d.Sender)
	}
}

// repairFromPacer reports whether the pacer has the packet with sequenceNumber.
func (d *downlink) repairFromPacer(sequenceNumber uint16) bool {
	p := d.peer
	if p.pacer == nil {
		return false
	}
	isHandled, isRepeated := p.pacer.RepairPacket(p.router.now, &d.Sender, sequenceNumber, p.session.Estimator.GetRoundTrip())
	if isRepeated {
		p.countRetransmission()
	}
	return isHandled
}

// isCatchingUp reports whether the pacer still delays what the subscriber needs for a picture.
func (d *downlink) isCatchingUp() bool {
	p := d.peer
	return p.pacer != nil && p.pacer.IsCatchingUp(p.router.now, &d.Sender, p.session.Estimator.GetRoundTrip()+keyframeDecodeTime)
}
