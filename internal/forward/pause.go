package forward

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/overload"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// maxPeakWait is how long packets may wait in the pacer before a single-layer video that slightly exceeds the limit is
// paused. The bitrate of a few frames a second varies too much to decide that alone.
const maxPeakWait = 500 * time.Millisecond

// subscriberStreams describes the downlinks of one peer during an allocation.
type subscriberStreams struct {
	// video omits hidden video, and audio the streams that send nothing.
	video []layers.Stream
	audio []layers.AudioStream
	// audioBitrate includes the paused audio. playingBitrate is that of all streams that are not paused.
	audioBitrate, playingBitrate float64
	pausedTrackIDs               []string
}

// allocateBandwidth chooses the layers of p's video downlinks, pauses the downlinks for which its link or the node has no
// capacity, and resumes the others. Its results are zero if neither p nor the node has a use for them.
func (p *peer) allocateBandwidth() (demand overload.Demand, allocation overload.Traffic) {
	r, estimator := p.router, &p.session.Estimator
	if !estimator.IsLimited() && !r.shedding.needsDemand() && len(p.pausedTrackIDs) == 0 && len(r.simulcasts) == 0 && !p.hasUnhiddenVideo {
		p.shedding.withheldBitrate = 0
		return demand, allocation
	}
	streams := &r.worker.streams
	p.measureDownlinks(streams)
	linkLimit := p.getLinkLimit()
	if p.pacer != nil {
		linkLimit *= p.pacer.GetUsableShare()
	}
	nodeLimit := r.shedding.directive.GetSubscriberBitrate(p.entry.ID, streams.playingBitrate)
	if r.shedding.directive.IsActive && r.shedding.backlog.IsLate() && len(p.pausedTrackIDs) > 0 {
		nodeLimit = min(nodeLimit, streams.playingBitrate+1) // A late room measures the bitrates too low.
	}
	allocation.Audio = p.allocateAudio(streams, nodeLimit)
	fullVideoBitrate := p.allocateVideo(streams, linkLimit, nodeLimit, allocation.Audio)
	for index := range streams.video {
		if stream := &streams.video[index]; !stream.IsPaused {
			allocation.Video += stream.Bitrate
		}
	}
	demand = overload.Demand{Traffic: allocation, AudioStreamCount: len(streams.audio)}
	if nodeLimit < min(linkLimit, streams.audioBitrate+fullVideoBitrate) {
		demand.Audio = max(min(streams.audioBitrate, linkLimit), allocation.Audio)
		demand.Video = max(min(fullVideoBitrate, linkLimit-streams.audioBitrate), allocation.Video)
	}
	if demand.Audio+demand.Video > 0 {
		demand.SubscriberCount = 1
	}
	p.shedding.withheldBitrate = demand.Audio + demand.Video - allocation.Audio - allocation.Video
	clear(streams.video) // The worker must not retain the room's layers.
	p.hasUnhiddenVideo = false
	p.announcePauses(streams.pausedTrackIDs)
	return demand, allocation
}

func (p *peer) getLinkLimit() float64 {
	if p.router.now.Before(p.shedding.pausesAt) {
		return math.Inf(1)
	}
	return p.session.Estimator.Limit()
}

// allocateAudio returns the bitrate of the audio that plays.
func (p *peer) allocateAudio(streams *subscriberStreams, nodeLimit float64) (bitrate float64) {
	limit, minCount := nodeLimit, p.router.shedding.directive.AudioCount
	protectedBitrate := streams.audioBitrate * float64(minCount) / float64(max(len(streams.audio), 1))
	// A limit that random loss has caused must not silence anyone, so the link must also show a queue.
	if linkLimit := p.getLinkLimit(); linkLimit < max(limit, protectedBitrate) && (streams.hasPausedAudio() || p.session.Estimator.IsExceededBy(streams.audioBitrate)) {
		limit, minCount = linkLimit, layers.MinAudioCount
	}
	if limit >= streams.audioBitrate && !streams.hasPausedAudio() {
		return streams.audioBitrate
	}
	bitrate = layers.SelectAudio(limit, minCount, streams.audio)
	for _, stream := range streams.audio {
		streams.setPaused(p.downlinks[stream.SSRC], stream.IsPaused)
	}
	return bitrate
}

// allocateVideo returns the bitrate at which every video would have its largest useful layer.
func (p *peer) allocateVideo(streams *subscriberStreams, linkLimit, nodeLimit, audioBitrate float64) (fullBitrate float64) {
	r := p.router
	var requirements layers.Requirements
	switch {
	case streams.hasPausedAudio():
		requirements = layers.Allocate(audioBitrate, audioBitrate, streams.video)
	case nodeLimit < linkLimit:
		// The node's controller prevents flapping itself, and must see the effect of a higher limit at once.
		requirements = layers.Allocate(max(nodeLimit, audioBitrate), audioBitrate, streams.video)
	default:
		requirements = p.pauseBackoff.AllocateStreams(r.now, linkLimit, audioBitrate, streams.video)
	}
	fullBitrate = requirements.FullBitrate - audioBitrate
	if !r.isDeactivated() && !r.shedding.directive.IsLossShared && linkLimit <= nodeLimit {
		p.session.Estimator.ProbeIfDue(r.now, requirements.NextBitrate, streams.audioBitrate+fullBitrate)
	}
	for index := range streams.video {
		stream := &streams.video[index]
		d := p.downlinks[stream.SSRC]
		if r.shedding.directive.VideoReduction > 0 {
			savedBitrate := stream.HalveFrameRate()
			r.shedding.reducedBitrate, fullBitrate = r.shedding.reducedBitrate+savedBitrate, fullBitrate-savedBitrate
		}
		if len(stream.Layers) > 0 {
			d.setLevel(stream.Level, stream.Demand)
		}
		if streams.setPaused(d, stream.IsPaused); p.pacer != nil && !stream.IsPaused {
			p.pacer.SetBackground(r.now, &d.Sender, stream.IsBackground)
		}
	}
	return fullBitrate
}

func (s *subscriberStreams) hasPausedAudio() bool {
	return slices.ContainsFunc(s.audio, func(stream layers.AudioStream) bool { return stream.IsPaused })
}

func (s *subscriberStreams) setPaused(d *downlink, isPaused bool) {
	if d.setPaused(isPaused); isPaused {
		s.pausedTrackIDs = append(s.pausedTrackIDs, d.Stream().TrackID)
	}
}

// measureDownlinks replaces the contents of streams.
func (p *peer) measureDownlinks(streams *subscriberStreams) {
	*streams = subscriberStreams{video: streams.video[:0], audio: streams.audio[:0], pausedTrackIDs: streams.pausedTrackIDs[:0]}
	canQueuePeak := p.pacer != nil && p.pacer.GetLongestWait(p.router.now) < maxPeakWait
	for _, d := range p.downlinks {
		var bitrate float64
		if d.Stream().IsVideo() {
			if d.preference.Hidden {
				continue
			}
			stream := d.measureVideo(canQueuePeak)
			streams.video, bitrate = append(streams.video, stream), stream.Bitrate
		} else if stream := d.measureAudio(); stream.Bitrate > 0 {
			streams.audio, streams.audioBitrate, bitrate = append(streams.audio, stream), streams.audioBitrate+stream.Bitrate, stream.Bitrate
		} else {
			d.setPaused(false)
		}
		if !d.isPaused {
			streams.playingBitrate += bitrate
		}
	}
}

// measureVideo gives a stream without a source the bitrate 0.
func (d *downlink) measureVideo(canQueuePeak bool) layers.Stream {
	now, source := d.peer.router.now, d.track.source
	stream := layers.Stream{SSRC: d.Stream().SSRC, Preference: d.preference, IsPaused: d.isPaused, Level: d.level}
	if s := d.track.simulcast; s != nil {
		if source = s.findSource(); source != nil {
			stream.Layers, stream.Bitrate = s.monitor.Layers, s.monitor.Layers[d.level.Spatial].Bitrates[d.level.Temporal]
		}
	} else if source != nil {
		stream.Bitrate = source.meter.GetBitrate(now) + source.keyframeMeter.GetBitrate(now)
		stream.MayExceedLimit = canQueuePeak
	}
	if source != nil {
		stream.IsScreen, stream.SpokeAt = source.isScreen, source.peer.speech.GetSpokeAt()
	}
	return stream
}

// measureAudio gives the bitrate 0 to a stream without a source, and to a standby's copies. A screen's audio is the loudest.
func (d *downlink) measureAudio() layers.AudioStream {
	r, source := d.peer.router, d.track.source
	stream := layers.AudioStream{SSRC: d.Stream().SSRC, IsPaused: d.isPaused}
	if source == nil || source.newestCopyID.IsCopy() && !r.isActivated() {
		return stream
	}
	if stream.Bitrate, stream.Loudness = source.meter.GetBitrate(r.now), source.peer.speech.GetLoudness(r.now); source.isScreen {
		stream.Loudness = math.Inf(1)
	}
	return stream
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
	if d.isPaused = isPaused; isPaused && d.Stream().IsVideo() {
		d.peer.engine.incrementCounter(videoPauses)
	} else if isPaused {
		d.peer.engine.incrementCounter(audioPauses)
	}
	d.restartFromSource()
}

func (p *peer) announcePauses(trackIDs []string) {
	if slices.Sort(trackIDs); slices.Equal(trackIDs, p.pausedTrackIDs) {
		return
	}
	p.pausedTrackIDs = append([]string(nil), trackIDs...)
	if handle := p.router.room.pauseHandler.Load(); handle != nil {
		(*handle)(p.entry.ID, p.pausedTrackIDs)
	}
}
