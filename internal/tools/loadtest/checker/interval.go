package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// never is later than every recorded time, and adding a tolerance to it does not overflow.
const never = history.Time(math.MaxInt64 / 2)

// interval includes both ends. It is empty if end is before start.
type interval struct {
	start, end history.Time
}

func (i interval) duration() time.Duration {
	return i.end - i.start
}

func (i interval) intersect(other interval) interval {
	return interval{max(i.start, other.start), min(i.end, other.end)}
}

func (i interval) overlaps(other interval) bool {
	return i.intersect(other).duration() >= 0
}

func (i interval) contains(other interval) bool {
	return i.start <= other.start && other.end <= i.end
}

func (i interval) expand(margin time.Duration) interval {
	return interval{i.start - margin, i.end + margin}
}

// intervalSet is sorted, and its elements are disjoint and not empty.
type intervalSet []interval

// mergeIntervals returns the union of intervals.
func mergeIntervals(intervals ...interval) intervalSet {
	sorted := slices.SortedFunc(slices.Values(intervals), func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	var set intervalSet
	for _, next := range sorted {
		switch last := len(set) - 1; {
		case next.duration() < 0:
		case last >= 0 && next.start <= set[last].end:
			set[last].end = max(set[last].end, next.end)
		default:
			set = append(set, next)
		}
	}
	return set
}

// subtract returns the parts of i that are in none of sets.
func (i interval) subtract(sets ...intervalSet) intervalSet {
	var remainder intervalSet
	for _, removed := range mergeIntervals(slices.Concat(sets...)...) {
		if !removed.overlaps(i) {
			continue
		}
		if removed.start > i.start {
			remainder = append(remainder, interval{i.start, removed.start})
		}
		i.start = removed.end
	}
	if i.duration() > 0 {
		remainder = append(remainder, i)
	}
	return remainder
}

func (s intervalSet) intersect(others ...interval) intervalSet {
	var common []interval
	for _, element := range s {
		for _, other := range others {
			if element.overlaps(other) {
				common = append(common, element.intersect(other))
			}
		}
	}
	return mergeIntervals(common...)
}

// subtract keeps the elements that removed does not touch, also those without a duration.
func (s intervalSet) subtract(removed intervalSet) (remainder intervalSet) {
	for _, element := range s {
		if removed.overlaps(element) {
			remainder = append(remainder, element.subtract(removed)...)
		} else {
			remainder = append(remainder, element)
		}
	}
	return remainder
}

func (s intervalSet) expand(margin time.Duration) intervalSet {
	expanded := make([]interval, len(s))
	for i, element := range s {
		expanded[i] = element.expand(margin)
	}
	return mergeIntervals(expanded...)
}

func (s intervalSet) overlaps(other interval) bool {
	return slices.ContainsFunc(s, other.overlaps)
}

func (s intervalSet) contains(other interval) bool {
	return slices.ContainsFunc(s, func(element interval) bool { return element.contains(other) })
}

func (s intervalSet) sumDurations() (total time.Duration) {
	for _, element := range s {
		total += element.duration()
	}
	return total
}

// findLasting returns the first element that lasts at least minDuration.
func (s intervalSet) findLasting(minDuration time.Duration) (interval, bool) {
	for _, element := range s {
		if element.duration() >= minDuration {
			return element, true
		}
	}
	return interval{}, false
}

// reachesSettleTimeout reports whether one element lasts at least settleTimeout.
func (s intervalSet) reachesSettleTimeout() bool {
	_, found := s.findLasting(settleTimeout)
	return found
}
