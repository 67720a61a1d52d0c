package pacing

import "time"

const (
	// catchUpPeriod covers the resend of 600 ms of video at minCatchUpGain, and the round trip before it.
	catchUpPeriod = 1500 * time.Millisecond
	// minCatchUpGain applies if the path has shown no higher rate. A path that carries less queues the excess.
	minCatchUpGain = 1.5
	// minCatchUpBitrate covers the headers of small packets, and sends a full one every 20 ms. A receiver gives up on the missing
	// packets if none arrives for two of its requests.
	minCatchUpBitrate = 500_000
)

// CatchUp is the rate at which a takeover's outage is resent. At once, it would overflow the queue of a path with little spare
// capacity, and so would its repairs. The zero value has ended.
type CatchUp struct {
	bitrate float64
	endsAt  time.Time
}

// NewCatchUp takes the rate that the path has carried and that of its streams, in bits per second.
func NewCatchUp(now time.Time, capacity, streamBitrate float64) CatchUp {
	return CatchUp{max(capacity, minCatchUpGain*streamBitrate, minCatchUpBitrate), now.Add(catchUpPeriod)}
}

// IsActive reports whether c has not ended.
func (c CatchUp) IsActive(now time.Time) bool { return now.Before(c.endsAt) }

// CapBitrate returns bitrate, or the rate of an active c if that is lower.
func (c CatchUp) CapBitrate(now time.Time, bitrate float64) float64 {
	if c.IsActive(now) {
		return min(bitrate, c.bitrate)
	}
	return bitrate
}
