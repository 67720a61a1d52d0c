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
		p.stopInterruptedVideos(silence + p.session.RoundTripTime)
		p.allocateBandwidth()
	}
}

// stopInterruptedVideos pauses the videos that need a keyframe after a gap of gapAge, until the next allocation. Each then
// resumes on the layer that fits. Its previous layer would fill the new link with frames and retransmissions that nobody can decode.
func (p *peer) stopInterruptedVideos(gapAge time.Duration) {
	for _, d := range p.downlinks {
		if _, isReplayable := d.findReplayableGap(gapAge); !isReplayable && d.Stream().IsVideo() && d.track.source != nil {
			d.isPaused = true
			d.restartFromSource()
		}
	}
}
