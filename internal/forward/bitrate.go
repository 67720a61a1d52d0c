package forward

import (
	"math"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
)

const (
	// announcedShare of the video limit leaves a margin for packet headers, retransmissions and encoder overshoot.
	announcedShare = 0.85
	// limitAnnouncementCount maintenances in a row announce a new reduction, because the node's link may be losing packets.
	limitAnnouncementCount = 3
)

// cameraLimit applies the node's overload.Directive.VideoReduction to one publisher.
type cameraLimit struct {
	rate overload.CameraRate
	// bitrate follows from reduction. Both are 0 unless the camera is limited.
	bitrate, reduction float64
	// dueCount is the number of announcements that remain.
	dueCount int
}

// allowDatagram enforces the bitrate limits on a publisher that ignores appendBitrateLimit.
func (p *peer) allowDatagram(u *uplink, byteCount int) bool {
	if u.Stream().IsVideo() {
		return p.videoBudget.AllowDatagram(p.router.now, byteCount, p.engine.config.MaxVideoKbps)
	}
	return p.audioBudget.AllowDatagram(p.router.now, byteCount, p.engine.config.MaxAudioKbps)
}

// updateCameraLimit returns the bitrate that the subscribers of p's camera lack because of it.
func (p *peer) updateCameraLimit() (withheldBitrate float64) {
	r, c := p.router, &p.cameraLimit
	reduction := 0.0
	if u := p.findSingleCamera(); u != nil {
		bitrate := u.meter.GetBitrate(r.now)
		if c.bitrate = c.rate.Update(r.now, bitrate, r.shedding.directive.VideoReduction); !math.IsInf(c.bitrate, 1) {
			reduction = r.shedding.directive.VideoReduction
			withheldBitrate = max(c.rate.GetFullBitrate()-bitrate, 0) * float64(len(u.track.downlinks))
		}
	}
	if reduction != c.reduction {
		c.reduction, c.dueCount = reduction, limitAnnouncementCount
	}
	if c.dueCount > 0 {
		c.dueCount--
		p.queueRTCP(p.appendBitrateLimit(nil))
	}
	return withheldBitrate
}

// findSingleCamera returns the only video that p sends, unless that is a screen or has layers. A limit applies to the whole
// transport, and a subscriber can change its layer without one.
func (p *peer) findSingleCamera() (camera *uplink) {
	for _, u := range p.uplinks {
		if !u.Stream().IsVideo() || u.track.source != u {
			continue
		}
		if camera != nil || u.isScreen || u.track.simulcast != nil {
			return nil
		}
		camera = u
	}
	return camera
}

// appendBitrateLimit announces Config.MaxVideoKbps, or its cameraLimit, to a publisher of video. A sender applies a REMB
// message to its whole transport, so the current audio bitrate is added. journal/decisions/video-limit.md compares it with b=AS.
func (p *peer) appendBitrateLimit(packets []rtcp.Packet) []rtcp.Packet {
	var videoSSRCs []uint32
	bitrate := announcedShare * 1000 * float64(p.engine.config.MaxVideoKbps)
	if p.cameraLimit.reduction > 0 {
		bitrate = min(bitrate, p.cameraLimit.bitrate)
	}
	for ssrc, u := range p.uplinks {
		if u.Stream().IsVideo() {
			videoSSRCs = append(videoSSRCs, ssrc)
		} else if u.track.source == u {
			bitrate += u.meter.GetBitrate(p.router.now)
		}
	}
	if len(videoSSRCs) == 0 {
		return packets
	}
	return append(packets, &rtcp.ReceiverEstimatedMaximumBitrate{SenderSSRC: p.session.FeedbackSSRC(), Bitrate: float32(bitrate), SSRCs: videoSSRCs})
}
