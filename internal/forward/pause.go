package forward

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// maxPeakWait is how long packets may wait in the pacer before a single-layer video that slightly exceeds the limit is
// paused. The bitrate of a few frames a second varies too much to decide that alone.
const maxPeakWait = 500 * time.Millisecond

// allocateBandwidth chooses the layers of p's video downlinks, pauses those for which its link or the node has no
// capacity, and resumes the others.
func (p *peer) allocateBandwidth() {
	r, estimator := p.router, &p.session.Estimator
	if !estimator.IsLimited() && !r.shedder.IsShedding() && len(p.pausedTrackIDs) == 0 && len(r.simulcasts) == 0 && !p.hasUnhiddenVideo {
		return
	}
	audioBitrate, streams := p.measureDownlinks(r.worker.videoStreams[:0])
	limit := estimator.Limit()
	if p.pacer != nil {
		limit *= p.pacer.GetUsableShare()
	}
	requirements := p.pauseBackoff.AllocateStreams(r.now, limit, audioBitrate, streams, r.shedder.LimitCount(len(streams)))
	if !r.isDeactivated() {
		estimator.ProbeIfDue(r.now, requirements.NextBitrate, requirements.FullBitrate)
	}
	var pausedTrackIDs []string
	for index := range streams {
		stream := &streams[index]
		d := p.downlinks[stream.SSRC]
		if len(stream.Layers) > 0 {
			d.setLevel(stream.Level, stream.Demand)
		}
		if d.setPaused(stream.IsPaused); stream.IsPaused {
			pausedTrackIDs = append(pausedTrackIDs, d.Stream().TrackID)
		}
	}
	clear(streams) // The worker must not retain the room's layers.
	r.worker.videoStreams, p.hasUnhiddenVideo = streams, false
	p.announcePauses(pausedTrackIDs)
}

// measureDownlinks omits hidden video, and gives a stream without a source the bitrate 0.
func (p *peer) measureDownlinks(streams []layers.Stream) (audioBitrate float64, _ []layers.Stream) {
	canQueuePeak := p.pacer != nil && p.pacer.GetLongestWait(p.router.now) < maxPeakWait
	for ssrc, d := range p.downlinks {
		stream := layers.Stream{SSRC: ssrc, Preference: d.preference, IsPaused: d.isPaused, Level: d.level}
		source := d.track.source
		if s := d.track.simulcast; s != nil {
			if source = s.findSource(); source != nil {
				stream.Layers, stream.Bitrate = s.monitor.Layers, s.monitor.Layers[d.level.Spatial].Bitrates[d.level.Temporal]
			}
		} else if source != nil {
			stream.Bitrate = source.meter.GetBitrate(p.router.now) + source.keyframeMeter.GetBitrate(p.router.now)
			stream.MayExceedLimit = canQueuePeak
		}
		if source != nil {
			stream.IsScreen, stream.SpokeAt = source.isScreen, source.peer.speech.GetSpokeAt()
		}
		if !d.Stream().IsVideo() {
			audioBitrate += stream.Bitrate
		} else if !d.preference.Hidden {
			streams = append(streams, stream)
		}
	}
	return audioBitrate, streams
}

// applyPreferences stops hidden video at once. The next allocation applies the other changes.
func (p *peer) applyPreferences(preferences table.Preferences) {
	if previous := p.entry.Preferences; previous.Default == preferences.Default && maps.Equal(previous.Tracks, preferences.Tracks) {
		return
	}
	p.entry.Preferences = preferences
	for _, d := range p.downlinks {
		if !d.Stream().IsVideo() {
			continue
		}
		wasHidden := d.preference.Hidden
		d.preference = preferences.GetPreference(d.Stream().TrackID)
		if d.preference.Hidden && !wasHidden {
			d.isPaused = true
			d.restartFromSource()
		} else if wasHidden && !d.preference.Hidden {
			// The same limit on keyframes applies as to subscribing again.
			d.saveKeyframeBudget()
			d.isStartLimited, p.hasUnhiddenVideo = true, true
		}
	}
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
