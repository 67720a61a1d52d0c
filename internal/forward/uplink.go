package forward

import (
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// maxSpeechLevel is the quietest audio level that counts as speech, in -dBov (RFC 6464).
	maxSpeechLevel = 50
	audioLevelMask = 0x7f
)

// uplink is a stream from a publisher. Its cache serves all of the track's downlinks.
type uplink struct {
	*transport.Inbound
	peer     *peer
	track    *track
	cache    rtpstream.Cache
	meter    congestion.RateMeter
	isScreen bool
	// isQueued is true while the uplink is in router.feedbackQueue.
	isQueued bool
	// retentionExtendedUntil is zero until the first extendRetention.
	retentionExtendedUntil time.Time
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
	u := &uplink{Inbound: p.session.OpenInbound(stream), peer: p, track: p.router.getTrack(stream)}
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
	u, plaintext := p.uplinks[transport.ReadSSRC(datagram.data)], &p.router.worker.plaintext
	if u == nil {
		return errUnknownSSRC
	}
	if err := p.session.ReceiveRTP(datagram.arrivedAt, datagram.data, u.Inbound, plaintext); err != nil {
		return err
	}
	if plaintext.IsNewest {
		p.applyPathUpdate(datagram.source, p.path.ReceiveMedia(p.router.now, datagram.source))
	}
	if p.isActive && p.session.IsTransportFeedbackDue() {
		p.scheduleSend()
	}
	switch {
	case u.track.source != u:
		p.engine.incrementCounter(mutedDrops)
		u.CancelFeedback()
	case !p.router.mayForward(datagram):
		p.engine.incrementCounter(notPermittedDrops)
		u.track.discardReceivedPackets()
	case !p.allowDatagram(u, len(datagram.data)):
		p.engine.incrementCounter(rateLimitedDrops)
	case p.router.shedder.IsTooLate(p.router.now.Sub(datagram.arrivedAt)):
		p.engine.incrementCounter(overloadDrops)
		u.track.restartDownlinks() // A gap would make the subscribers ask for the packet.
	default:
		u.meter.AddDatagram(p.router.now, len(datagram.data))
		u.detectSpeech(&plaintext.RTP.Header)
		u.forwardPacket(p.router.worker.retainPacket(plaintext.Packet))
	}
	return nil
}

// detectSpeech counts audio without a level as speech.
func (u *uplink) detectSpeech(header *rtp.Header) {
	if stream := u.Stream(); !stream.Video {
		if level := header.GetExtension(stream.Extensions.AudioLevel); len(level) == 0 || level[0]&audioLevelMask <= maxSpeechLevel {
			u.peer.spokeAt = u.peer.router.now
		}
	}
}

func (u *uplink) forwardPacket(packet rtpstream.Packet) {
	var repairHorizon time.Duration
	for _, d := range u.track.downlinks {
		if d.canSend() {
			d.forwardPacket(packet)
			repairHorizon = max(repairHorizon, d.getRepairHorizon())
		}
	}
	u.cachePacket(packet, repairHorizon)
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
	if !p.isActive || u.track.source != u {
		u.CancelFeedback()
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
