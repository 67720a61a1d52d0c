package forward

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
)

// allocateBandwidth pauses the video downlinks for which p's link or the node has no capacity, and
// resumes the others.
func (p *peer) allocateBandwidth() {
	r, estimator := p.router, &p.session.Estimator
	if !estimator.IsLimited() && !r.shedder.IsShedding() && len(p.pausedTrackIDs) == 0 {
		return
	}
	audioBitrate, streams := p.measureDownlinks(r.worker.videoStreams[:0])
	congestion.Allocate(r.now, estimator, audioBitrate, streams, r.shedder.LimitCount(len(streams)))
	var pausedTrackIDs []string
	for _, stream := range streams {
		d := p.downlinks[stream.SSRC]
		if d.setPaused(stream.IsPaused); stream.IsPaused {
			pausedTrackIDs = append(pausedTrackIDs, d.Stream().TrackID)
		}
	}
	r.worker.videoStreams = streams
	p.announcePauses(pausedTrackIDs)
}

// measureDownlinks gives a stream without a source the bitrate 0.
func (p *peer) measureDownlinks(streams []congestion.VideoStream) (audioBitrate float64, _ []congestion.VideoStream) {
	for ssrc, d := range p.downlinks {
		stream := congestion.VideoStream{SSRC: ssrc, IsPaused: d.isPaused}
		if source := d.track.source; source != nil {
			stream.Bitrate, stream.IsScreen, stream.SpokeAt = source.meter.GetBitrate(p.router.now), source.isScreen, source.peer.spokeAt
		}
		if d.Stream().Video {
			streams = append(streams, stream)
		} else {
			audioBitrate += stream.Bitrate
		}
	}
	return audioBitrate, streams
}

func (d *downlink) setPaused(isPaused bool) {
	if d.isPaused == isPaused {
		return
	}
	if d.isPaused = isPaused; isPaused {
		d.peer.engine.incrementCounter(videoPauses)
	}
	d.restartFromSource()
}

func (p *peer) announcePauses(trackIDs []string) {
	if slices.Sort(trackIDs); slices.Equal(trackIDs, p.pausedTrackIDs) {
		return
	}
	p.pausedTrackIDs = trackIDs
	if handle := p.router.room.pauseHandler.Load(); handle != nil {
		(*handle)(p.entry.ID, trackIDs)
	}
}
