package forward

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// uplink is a stream from a publisher. Its cache serves all of the track's downlinks.
type uplink struct {
	*transport.Inbound
	peer           *peer
	track          *track
	cache          rtpstream.Cache
	meter          congestion.RateMeter
	keyframeMeter  congestion.BurstMeter
	isScreen       bool
	keyframeFilter rtpstream.KeyframeFilter
	subscriberLoss rtpstream.PeakLoss
	// tailProbes is nil unless the stream has recently become silent.
	tailProbes map[*downlink]rtpstream.TailProbe
	// isQueued is true while the uplink is in router.feedbackQueue.
	isQueued bool
	// newestCopyID is that of the newest packet if that is a copy, and otherwise 0; see hedge.go.
	newestCopyID rtpstream.PacketID
	// retentionExtendedUntil is zero until the first extendRetention.
	retentionExtendedUntil time.Time

	// mirrorSource is zero unless the transport may move. frameNumbers are those of the last packet that had any.
	mirrorSource mirror.Source
	frameNumbers codec.FrameNumbers
	// outage is nil unless the uplink is inherited. isResending lasts until its packets have arrived. No downlink starts
	// meanwhile: those packets may precede its subscription, or have reached its subscriber under other numbers.
	outage      *outage
	isResending bool
	openRepair  openRepair
}

func (p *peer) reconcileUplinks(entries []table.Uplink) {
	if slices.Equal(p.entry.Uplinks, entries) {
		return
	}
	streams := make([]table.Stream, len(entries))
	for i, entry := range entries {
		streams[i] = entry.Stream
	}
	rtpstream.ReconcileStreams(p.uplinks, streams, p.openUplink, p.closeUplink)
}

func (p *peer) openUplink(stream table.Stream) *uplink {
	u := &uplink{Inbound: p.session.OpenInbound(stream), peer: p, track: p.router.getTrack(stream, p.group)}
	u.identifySource()
	u.track.uplinkCount++
	p.engine.index.addSSRC(stream.SSRC, p)
	return u
}

func (p *peer) closeUplink(u *uplink) {
	p.engine.index.removeSSRC(u.Stream().SSRC, p)
	u.track.uplinkCount--
	p.session.CloseInbound(u.Inbound)
}

// receiveRTP decrypts datagram and forwards it. A muted uplink is decrypted too, which keeps its
// rollover counter and the client's address current.
func (p *peer) receiveRTP(datagram *datagram) error {
	plaintext := &p.router.worker.plaintext
	u, err := p.decryptRTP(datagram, plaintext)
	if p.isActive && p.session.IsTransportFeedbackDue() {
		p.scheduleSend()
	}
	if errors.Is(err, transport.ErrOnlyPadding) {
		return nil
	}
	if err != nil {
		return err
	}
	if plaintext.IsNewest {
		p.applyPathUpdate(datagram.source, p.path.ReceiveMedia(p.router.now, datagram.source, datagram.data))
	}
	switch {
	case u.track.source != u:
		p.engine.incrementCounter(mutedDrops)
		u.CancelFeedback()
	case !p.router.mayForward(datagram):
		p.engine.incrementCounter(notPermittedDrops)
		u.track.discardReceivedPackets()
	case datagram.isBacklog && u.Stream().IsVideo():
		p.engine.incrementCounter(overloadDrops)
		u.track.discardReceivedPackets()
	case !p.allowDatagram(u, len(datagram.data)):
		p.engine.incrementCounter(rateLimitedDrops)
	case p.router.shedding.isExpired(p.router.now.Sub(datagram.arrivedAt)):
		p.engine.incrementCounter(overloadDrops)
		u.track.restartDownlinks() // A gap would make the subscribers ask for the packet.
	default:
		u.measureBitrate(plaintext.Packet, datagram)
		u.detectSpeech(&plaintext.RTP.Header, len(plaintext.Packet.Payload))
		u.forwardPacket(p.router.worker.retainPacket(plaintext.Packet))
	}
	return nil
}

// decryptRTP returns the uplink whose packet plaintext then has.
func (p *peer) decryptRTP(datagram *datagram, plaintext *transport.Plaintext) (*uplink, error) {
	ssrc := transport.ReadSSRC(datagram.data)
	u := p.uplinks[ssrc]
	if u == nil {
		if u = p.bindUplink(ssrc, datagram.data); u == nil {
			return p.receiveUnboundRTP(datagram, plaintext)
		}
	}
	return u, p.session.ReceiveRTP(datagram.arrivedAt, datagram.data, u.Inbound, plaintext)
}

// measureBitrate omits padding, the first frame and occasional keyframes. They would overstate the rate, and so pause a
// stream that a pacer can deliver. For the same reason, further keyframes are averaged over a longer time.
func (u *uplink) measureBitrate(packet rtpstream.Packet, datagram *datagram) {
	now, datagramBytes := u.peer.router.now, len(datagram.data)
	switch {
	case packet.Part == codec.Padding, u.isResending, u.Stream().IsVideo() && u.keyframeFilter.IsOccasional(now, packet), u.IsInStartFrame(now, packet):
	case u.keyframeFilter.IsKeyframe(now, packet):
		u.keyframeMeter.AddDatagram(now, datagramBytes)
	default:
		// A late batch would make the rate too high.
		u.meter.AddFrameDatagram(datagram.arrivedAt, packet.Timestamp, datagramBytes)
	}
}

// receiveParity handles the lost datagrams that parity recovers.
func (p *peer) receiveParity(parity *datagram) (err error) {
	u := p.uplinks[transport.ReadSSRC(parity.data)]
	if u == nil {
		return errUnknownSSRC
	}
	recovered := *parity
	for _, recovered.data = range u.RecoverDatagrams(parity.data) {
		err = cmp.Or(p.receiveRTP(&recovered), err)
	}
	return err
}

func (u *uplink) forwardPacket(packet rtpstream.Packet) {
	if packet.ID = u.identifyPacket(packet); packet.ID.IsCopy() {
		u.receiveCopy(packet)
		return
	}
	if u.isOnlyForRepairs(packet.Index) {
		u.cachePacket(packet, rtpstream.MaxRepairAge)
		u.scheduleFeedback()
		return
	}
	u.endCopying(packet)
	if packet.HasNumbers {
		u.frameNumbers = packet.Numbers
	}
	if s := u.track.simulcast; s != nil && !u.isResending {
		s.receivePacket(u, packet)
	}
	var repairHorizon time.Duration
	isHedged := u.isHedgedOutage(packet.ID)
	for _, d := range u.track.downlinks {
		if isHedged && d.peer.mergesCopy(packet.ID) {
			repairHorizon = rtpstream.MaxRepairAge
		} else if d.canSend() {
			d.forwardPacket(packet)
			repairHorizon = max(repairHorizon, d.getRepairHorizon())
		}
	}
	u.cachePacket(packet, repairHorizon)
	if r := u.peer.router; u.isScreen && u.Stream().IsVideo() {
		r.tailProbesEndAt = r.now.Add(rtpstream.MaxRepairAge)
	}
	u.scheduleFeedback()
}

// scheduleFeedback makes the router call sendFeedback after each batch while feedback is pending.
func (u *uplink) scheduleFeedback() {
	if !u.isQueued && u.NeedsFeedback() {
		u.isQueued = true
		u.peer.router.feedbackQueue = append(u.peer.router.feedbackQueue, u)
	}
}

// sendFeedback sends the NACK and keyframe request that are due, and reports whether u leaves the queue.
func (u *uplink) sendFeedback() (isDone bool) {
	p := u.peer
	if !p.isActive || u.track.source != u || u.track.isStalled() {
		u.CancelFeedback()
	} else if !p.router.isActivated() {
		// On an activated node, an idle stream may be a static screen for which a new subscriber needs a keyframe.
		u.SuspendRequestIfIdle(p.router.now)
	}
	packets := p.session.AppendFeedback(nil, p.router.now, u.Inbound)
	for _, packet := range packets {
		if _, isNACK := packet.(*rtcp.TransportLayerNack); isNACK {
			p.engine.incrementCounter(nacks)
		} else {
			p.engine.incrementCounter(keyframeRequests)
		}
	}
	p.queueRTCP(packets)
	u.isQueued = u.NeedsFeedback()
	return !u.isQueued
}
