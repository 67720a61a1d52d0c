package forward

import "github.com/pion/rtcp"

// announcedShare of the video limit leaves a margin for packet headers, retransmissions and encoder overshoot.
const announcedShare = 0.85

// allowDatagram enforces the bitrate limits on a publisher that ignores appendBitrateLimit.
func (p *peer) allowDatagram(u *uplink, byteCount int) bool {
	if u.Stream().IsVideo() {
		return p.videoBudget.AllowDatagram(p.router.now, byteCount, p.engine.config.MaxVideoKbps)
	}
	return p.audioBudget.AllowDatagram(p.router.now, byteCount, p.engine.config.MaxAudioKbps)
}

// appendBitrateLimit announces Config.MaxVideoKbps to a publisher of video. A sender applies a REMB message to
// its whole transport, so the current audio bitrate is added. journal/decisions/video-limit.md compares it with b=AS.
func (p *peer) appendBitrateLimit(packets []rtcp.Packet) []rtcp.Packet {
	var videoSSRCs []uint32
	bitrate := announcedShare * 1000 * float64(p.engine.config.MaxVideoKbps)
	for ssrc, u := range p.uplinks {
		if u.Stream().IsVideo() {
			videoSSRCs = append(videoSSRCs, ssrc)
		} else {
			bitrate += u.meter.GetBitrate(p.router.now)
		}
	}
	if len(videoSSRCs) == 0 {
		return packets
	}
	return append(packets, &rtcp.ReceiverEstimatedMaximumBitrate{SenderSSRC: p.session.FeedbackSSRC(), Bitrate: float32(bitrate), SSRCs: videoSSRCs})
}
