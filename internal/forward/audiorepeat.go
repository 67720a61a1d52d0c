package forward

import (
	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// recordAudioLoss takes p's report on an audio downlink. The Go SDK requests every lost packet, and TCP loses none.
func (p *peer) recordAudioLoss(report rtcp.ReceptionReport) {
	now := p.router.now
	if p.session.RepeatsDatagrams || p.address.tcp != nil || p.audioRepeater != nil && p.audioRepeater.IsIdle(now) {
		p.audioRepeater = nil
		return
	}
	if p.audioRepeater == nil && report.FractionLost > 0 {
		p.audioRepeater = &rtpstream.AudioRepeater{}
	}
	if p.audioRepeater != nil {
		p.audioRepeater.AddReport(now, report, len(p.downlinks))
	}
}

// repeatPreviousAudio precedes the first transmission of next. The copy is one packet time behind its original, so a short
// burst does not lose both. An overloaded node repeats nothing, because its own link may be the cause.
func (d *downlink) repeatPreviousAudio(next rtpstream.Packet) {
	p, source := d.peer, d.track.source
	if p.audioRepeater == nil || d.Stream().IsVideo() {
		return
	}
	isAudible := source.isScreen || source.peer.speech.IsSpeaking(p.router.now)
	if isAudible && !p.router.shedding.directive.IsActive && p.audioRepeater.AllowPacket(p.router.now, headerBytes+len(next.Payload)) {
		d.retransmitPacket(uint16(next.Index-1), true)
	}
}
