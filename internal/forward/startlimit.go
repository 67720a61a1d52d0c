package forward

import "time"

const (
	// startLimit carries a class's audio, its speaker and a screen, and fits a weak cellular link.
	startLimit = 1.2e6
	// minStartLimitedBitrate exceeds one camera at 720p, which would gain less from the limit than it loses on a fast link.
	minStartLimitedBitrate = 2 * startLimit
)

// limitNewLink follows a change of p's address after silence. A browser then needs a keyframe of every video, without parity,
// and on a slow link their burst would destroy the ones that matter most. See journal/decisions/network-switch.md.
func (p *peer) limitNewLink(silence time.Duration) {
	if p.session.UsesParity || silence < maxSameLinkSilence {
		return
	}
	streams, videoBitrate := &p.router.worker.streams, 0.0
	p.measureDownlinks(streams)
	for index := range streams.video {
		videoBitrate += streams.video[index].Bitrate
	}
	if clear(streams.video); videoBitrate > minStartLimitedBitrate {
		p.session.Estimator.StartWithLimit(p.router.now, startLimit)
		p.startPacer()
		p.allocateBandwidth()
	}
}
