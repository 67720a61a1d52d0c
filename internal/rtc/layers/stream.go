// Package layers decides which video, and which of its simulcast layers, each subscriber receives, and which
// layers a publisher encodes. It is pure.
package layers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// FullFrameRate is the highest Level.Temporal.
	FullFrameRate = 2
	// speakerHoldTime is how much later a paused camera's publisher must have spoken than a playing
	// one's to displace it. Everyone who spoke within this time of the last speaker is a speaker too.
	speakerHoldTime = 3 * time.Second
)

// Layer describes one spatial layer of a simulcast track. Its values are estimates until it has been received.
type Layer struct {
	// Height is 0 until a keyframe of any layer has arrived.
	Height int
	// Bitrates is indexed by temporal layer, and each element includes the lower ones.
	Bitrates [FullFrameRate + 1]float64
	// IsLive tells that the publisher sends the layer.
	IsLive bool
	// BurstBitrate is the rate at which a new slide of a screen arrives in time. It is 0 for a camera.
	BurstBitrate float64
}

// Level is a spatial layer, and the highest of its temporal layers that is sent.
type Level struct{ Spatial, Temporal uint8 }

// Stream is one video to a subscriber. Allocate replaces Bitrate, IsPaused, Level, Demand and IsBackground.
type Stream struct {
	SSRC uint32
	// Layers is empty unless the track is simulcast.
	Layers []Layer
	// Bitrate is the rate of a single-layer track, and otherwise that of Level.
	Bitrate    float64
	Preference table.Preference
	IsScreen   bool
	// SpokeAt is when its publisher last spoke.
	SpokeAt time.Time
	// MayExceedLimit tells that the sender can queue a peak of the bitrate, which then needs no pause.
	MayExceedLimit bool

	IsPaused bool
	Level    Level
	// Demand is the spatial layer that the stream would get if the publisher sent all.
	Demand uint8
	// IsBackground marks a camera that should wait for the bursts of more important videos.
	IsBackground bool

	// isSpeaker is set by markSpeakers.
	isSpeaker     bool
	wasPaused     bool
	previousLevel Level
	burstReserve  float64
	// PauseBackoff sets isBackingOff, which keeps the stream paused, and hasStableFit, which waives upgradeMargin for
	// its lowest level. It reads exceedsLimit, which is true if that level does not fit even without the margin.
	isBackingOff, hasStableFit, exceedsLimit bool
}

// FindLargestUseful returns the smallest layer that has at least maxHeight, or else the last one.
func FindLargestUseful(layers []Layer, maxHeight uint16) uint8 {
	for index, layer := range layers {
		if maxHeight != 0 && layer.Height >= int(maxHeight) {
			return uint8(index)
		}
	}
	return uint8(len(layers) - 1)
}

// SortByPriority orders streams by the subscriber's priority, then screens first, and then by who spoke last.
func SortByPriority(streams []Stream) {
	markSpeakers(streams)
	slices.SortFunc(streams, func(a, b Stream) int {
		return cmp.Or(cmp.Compare(b.getClass(), a.getClass()), b.getRankTime().Compare(a.getRankTime()), cmp.Compare(a.SSRC, b.SSRC))
	})
}

// markSpeakers needs no clock: the last speaker stays one through a silence, until somebody else has spoken.
func markSpeakers(streams []Stream) {
	var lastSpokeAt time.Time
	for index := range streams {
		if s := &streams[index]; !s.IsScreen && s.SpokeAt.After(lastSpokeAt) {
			lastSpokeAt = s.SpokeAt
		}
	}
	for index := range streams {
		s := &streams[index]
		s.isSpeaker = !s.SpokeAt.IsZero() && lastSpokeAt.Sub(s.SpokeAt) < speakerHoldTime
	}
}

// markBackground takes sorted streams. It marks the cameras that rank below the first one's class, unless their publishers
// speak. The first class of cameras is never marked, so a screen's burst does not freeze a tutor who is silent.
func markBackground(streams []Stream) {
	firstIndex := slices.IndexFunc(streams, func(s Stream) bool { return !s.IsScreen })
	for index := range streams {
		s := &streams[index]
		s.IsBackground = !s.IsScreen && !s.isSpeaker && s.getClass() < streams[firstIndex].getClass()
	}
}

// getClass is equal for streams that share their bandwidth evenly: the screens, the speakers' cameras or the other
// cameras of one priority.
func (s *Stream) getClass() int {
	class := 3 * int(s.Preference.Priority)
	switch {
	case s.IsScreen:
		return class + 2
	case s.isSpeaker:
		return class + 1
	default:
		return class
	}
}

func (s *Stream) getRankTime() time.Time {
	if s.IsPaused {
		return s.SpokeAt
	}
	return s.SpokeAt.Add(speakerHoldTime)
}

func (s *Stream) getBitrate(level Level) float64 {
	if len(s.Layers) == 0 {
		return s.Bitrate
	}
	layer := &s.Layers[level.Spatial]
	if level.Spatial > 0 {
		return max(layer.Bitrates[level.Temporal], layer.BurstBitrate)
	}
	return layer.Bitrates[level.Temporal]
}

// HalveFrameRate follows Allocate, and returns the bitrate that it saves. It changes only a camera with temporal layers.
func (s *Stream) HalveFrameRate() (savedBitrate float64) {
	if s.IsPaused || s.IsScreen || len(s.Layers) == 0 || s.Level.Temporal < FullFrameRate {
		return 0
	}
	fullBitrate := s.Bitrate
	s.Level = s.skipEqualLevels(Level{s.Level.Spatial, FullFrameRate - 1})
	s.Bitrate = s.getBitrate(s.Level)
	return fullBitrate - s.Bitrate
}

// getBurstReserve returns the bitrate that a playing stream needs for its bursts, beyond Bitrate.
func (s *Stream) getBurstReserve() float64 {
	if s.IsPaused || len(s.Layers) == 0 {
		return 0
	}
	return max(s.Layers[s.Level.Spatial].BurstBitrate-s.Bitrate, 0)
}

func (s *Stream) getLargestUseful() uint8 {
	if len(s.Layers) == 0 {
		return 0
	}
	return FindLargestUseful(s.Layers, s.Preference.MaxHeight)
}

// findLowestLevel returns the lowest frame rate of the smallest layer that is live.
func (s *Stream) findLowestLevel() Level {
	spatial := max(slices.IndexFunc(s.Layers, func(layer Layer) bool { return layer.IsLive }), 0)
	return s.skipEqualLevels(Level{Spatial: uint8(spatial)})
}

// skipEqualLevels raises the frame rate of level while that costs nothing.
func (s *Stream) skipEqualLevels(level Level) Level {
	for level.Temporal < FullFrameRate && s.getBitrate(Level{level.Spatial, level.Temporal + 1}) <= s.getBitrate(level) {
		level.Temporal++
	}
	return level
}

// findEntryLevel returns the lowest level of a layer above the smallest. A stream moves up to such a layer only at
// the full frame rate, but halves that rate before it moves down, which needs no keyframe.
func (s *Stream) findEntryLevel(spatial uint8) Level {
	if s.wasPaused || spatial > s.previousLevel.Spatial {
		return Level{spatial, FullFrameRate}
	}
	return s.skipEqualLevels(Level{spatial, FullFrameRate - 1})
}

// isUpgrade reports whether level is above what the stream had before the allocation.
func (s *Stream) isUpgrade(level Level) bool {
	previous := s.previousLevel
	return s.wasPaused || len(s.Layers) > 0 && cmp.Or(cmp.Compare(level.Spatial, previous.Spatial), cmp.Compare(level.Temporal, previous.Temporal)) > 0
}
