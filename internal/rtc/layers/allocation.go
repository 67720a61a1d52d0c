package layers

import (
	"cmp"
	"math"
)

const (
	// upgradeMargin is the fraction of its new bitrate that a stream needs to spare in order to resume or move up,
	// so that the next fluctuation does not undo that.
	upgradeMargin = 0.2
	// peakMargin is the fraction of its bitrate that a playing stream with MayExceedLimit may lack.
	peakMargin = 0.2
	// classShare is the fraction of the remaining bandwidth that a class may use for upgrades before the lower
	// classes have got their lowest levels.
	classShare = 0.5
)

// Requirements are the total bitrates at which a subscriber could get more.
type Requirements struct {
	// NextBitrate is enough for the first upgrade that did not fit, or 0 if all did.
	NextBitrate float64
	// FullBitrate is enough for every stream at its largest useful layer.
	FullBitrate float64
}

// allocation is the state of one call of Allocate.
type allocation struct {
	limit, used float64
	// reservedBitrate is for the streams that would play without their backoff. A later one that resumed in their place
	// would be paused again when that ends.
	reservedBitrate float64
	Requirements
}

// Allocate sorts streams by priority, and chooses their levels within limit beside audioBitrate.
// limit may be infinite.
//
// In each class of equal priority, every stream gets its lowest level before any gets more. A stream is paused only
// if not even that fits.
func Allocate(limit, audioBitrate float64, streams []Stream) Requirements {
	SortByPriority(streams)
	markBackground(streams)
	a := allocation{limit: limit, used: audioBitrate, Requirements: Requirements{FullBitrate: audioBitrate}}
	for class, rest := splitClass(streams); len(class) > 0; class, rest = splitClass(rest) {
		classLimit := a.used + classShare*(limit-a.used)
		for index := range class {
			a.admitStream(&class[index])
		}
		if len(rest) > 0 {
			a.upgradeClass(class, min(classLimit, limit))
			a.reserveBursts(class, min(classLimit, limit))
		}
	}
	for class, rest := splitClass(streams); len(class) > 0; class, rest = splitClass(rest) {
		reserve := a.releaseBursts(class)
		a.upgradeClass(class, limit)
		a.reserveBursts(class, min(a.used+reserve, limit))
	}
	return a.Requirements
}

func splitClass(streams []Stream) (class, rest []Stream) {
	count := 0
	for count < len(streams) && streams[count].getClass() == streams[0].getClass() {
		count++
	}
	return streams[:count], streams[count:]
}

// admitStream gives s its lowest level, or pauses it.
func (a *allocation) admitStream(s *Stream) {
	a.FullBitrate += s.getBitrate(Level{s.getLargestUseful(), FullFrameRate})
	s.wasPaused, s.previousLevel, s.burstReserve = s.IsPaused, s.Level, 0
	s.Level = s.findLowestLevel()
	s.Bitrate, s.Demand = s.getBitrate(s.Level), s.Level.Spatial
	s.exceedsLimit = a.used+s.Bitrate > a.limit
	isPeak := s.MayExceedLimit && !s.wasPaused && a.used+(1-peakMargin)*s.Bitrate <= a.limit
	canPlay := s.hasStableFit && !s.exceedsLimit || a.fitsLevel(s, s.Level, 0, a.limit) || isPeak
	if s.wasPaused {
		canPlay = canPlay && a.used+a.reservedBitrate+s.Bitrate <= a.limit
	}
	if canPlay && s.isBackingOff {
		a.reservedBitrate += s.Bitrate
	}
	if s.IsPaused = !canPlay || s.isBackingOff; !s.IsPaused {
		a.used += s.Bitrate
	}
}

// upgradeClass raises the streams of class by one level at a time, in turn.
func (a *allocation) upgradeClass(class []Stream, limit float64) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index := range class {
			if s := &class[index]; !s.IsPaused && len(s.Layers) > 0 && a.upgradeStream(s, limit) {
				hasChanged = true
			}
		}
	}
}

// reserveBursts keeps what the bursts of class need, up to limit, from the lower classes. The pacer sends all streams
// in turns, so a slide would otherwise get only what the cameras leave.
func (a *allocation) reserveBursts(class []Stream, limit float64) {
	for index := range class {
		s := &class[index]
		if s.burstReserve = s.getBurstReserve(); s.burstReserve > 0 {
			s.burstReserve = max(min(s.burstReserve, limit-a.used), 0)
		}
		a.used += s.burstReserve
	}
}

// releaseBursts returns the reserve of class, which its own upgrades may use.
func (a *allocation) releaseBursts(class []Stream) (reserve float64) {
	for index := range class {
		reserve += class[index].burstReserve
	}
	a.used -= reserve
	return reserve
}

// upgradeStream reserves nothing for a layer that is not live, because its publisher may be unable to send it.
func (a *allocation) upgradeStream(s *Stream, limit float64) (isUpgraded bool) {
	next, found := Level{}, false
	if s.Level.Temporal < FullFrameRate {
		next = s.skipEqualLevels(Level{s.Level.Spatial, s.Level.Temporal + 1})
		found = a.fitsLevel(s, next, s.Bitrate, limit)
	} else {
		for spatial := s.Level.Spatial + 1; !found && spatial <= s.getLargestUseful(); spatial++ {
			// Nothing is known of any layer before the track's first keyframe.
			isUnknown := s.Layers[spatial] == Layer{} && !math.IsInf(a.limit, 1)
			if next = s.findEntryLevel(spatial); isUnknown || !a.fitsLevel(s, next, s.Bitrate, limit) {
				break
			}
			s.Demand, found = max(s.Demand, spatial), s.Layers[spatial].IsLive
		}
	}
	if found {
		a.used += s.getBitrate(next) - s.Bitrate
		s.Level, s.Bitrate = next, s.getBitrate(next)
	}
	return found
}

// fitsLevel reports whether s can have level instead of the allocatedBitrate that it has.
func (a *allocation) fitsLevel(s *Stream, level Level, allocatedBitrate, limit float64) bool {
	others, bitrate := a.used-allocatedBitrate, s.getBitrate(level)
	required := others + bitrate
	if s.isUpgrade(level) {
		required += upgradeMargin * bitrate
	}
	if required > a.limit {
		a.NextBitrate = cmp.Or(a.NextBitrate, others+(1+2*upgradeMargin)*bitrate)
	}
	return required <= limit
}
