package checker

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// minPlayingAudioCount audio tracks of a subscriber play under any overload.
const minPlayingAudioCount = 3

// resolveAudioPauses gives the audio streams of c their announced pauses, except while fewer than minPlayingAudioCount
// others were subscribed and not paused. No announcement exempts a gap then.
func (c *client) resolveAudioPauses() {
	announced, hasPause := map[*stream]intervalSet{}, false
	for trackID, s := range c.streams {
		if !s.track.isVideo {
			announced[s] = c.findPauses(trackID)
			hasPause = hasPause || len(announced[s]) > 0
		}
	}
	if !hasPause {
		return
	}
	countChanges := map[history.Time]int{}
	for s, pauses := range announced {
		var subscribed []interval
		for _, subscription := range s.subscriptions {
			subscribed = append(subscribed, interval{subscription.start.requested, min(subscription.end.seen, never-observationMargin) + observationMargin})
		}
		for _, playing := range mergeIntervals(subscribed...).subtract(pauses).subtract(s.findSettledExclusions()) {
			countChanges[playing.start]++
			countChanges[playing.end]--
		}
	}
	var permitted []interval
	var previous history.Time
	playingCount := 0
	for _, at := range slices.Sorted(maps.Keys(countChanges)) {
		if playingCount >= minPlayingAudioCount {
			permitted = append(permitted, interval{previous, at})
		}
		previous, playingCount = at, playingCount+countChanges[at]
	}
	for s, pauses := range announced {
		s.pauses = pauses.intersect(mergeIntervals(permitted...)...)
	}
}

// findShedPeriods returns the times at which audio was sent or due that an announced pause withheld. No outage has lost it.
func (s *stream) findShedPeriods() intervalSet {
	if s.track.isVideo {
		return nil
	}
	return s.pauses.expand(s.getTransitTime())
}
