package health

import "time"

const (
	// roundTripWindow is the time over which the lowest sample counts, so that no queue or stall raises the result.
	roundTripWindow = time.Second
	// minRoundTripChange exceeds the effect of the drift between two nodes' intervals.
	minRoundTripChange = Interval + Interval/2
)

// roundTrip measures the time from a heartbeat of this node until its echo is read. That includes up to an Interval at each end.
type roundTrip struct {
	// lowest is the lowest sample of the window that ends at windowEnd, or 0.
	lowest, windowEnd time.Duration
	reported          time.Duration
}

func (r *roundTrip) recordEcho(now, timestamp time.Duration) {
	if r.lowest == 0 {
		r.lowest, r.windowEnd = now-timestamp, now+roundTripWindow
	}
	r.lowest = min(r.lowest, now-timestamp)
}

// takeChange ends a complete window, and returns its result if that is the first or differs from the last reported one.
func (r *roundTrip) takeChange(now time.Duration) (value time.Duration, hasChanged bool) {
	if r.lowest == 0 || now < r.windowEnd {
		return 0, false
	}
	value, r.lowest = r.lowest, 0
	if hasChanged = r.reported == 0 || (value-r.reported).Abs() >= minRoundTripChange; hasChanged {
		r.reported = value
	}
	return value, hasChanged
}
