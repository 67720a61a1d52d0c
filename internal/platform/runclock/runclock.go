// Package runclock measures the time during which a state machine was actually running.
//
// A process that was paused or starved must not blame its peers for the silence: their messages are
// still in its socket buffers. Timeouts measured on a Clock therefore skip such gaps.
package runclock

import "time"

// MaxStep is the most that one call of Advance adds. Callers tick more often than this.
const MaxStep = 250 * time.Millisecond

// Clock accumulates running time. The zero Clock starts at the first call of Advance.
type Clock struct {
	lastTime time.Time
	uptime   time.Duration
}

// Advance accounts for the time up to now, and returns the uptime and how much it just grew.
func (c *Clock) Advance(now time.Time) (uptime, step time.Duration) {
	if !c.lastTime.IsZero() {
		step = min(max(now.Sub(c.lastTime), 0), MaxStep)
	}
	c.lastTime = now
	c.uptime += step
	return c.uptime, step
}
