package clientstate

import (
	"slices"
	"time"
)

// A search dials its first few targets often. It sweeps the others: it dials them in turn, so that a long
// seed list does not multiply the traffic on a congested network.
const (
	// likelyTargetCount covers the owner, its fallbacks and a seed.
	likelyTargetCount = 6
	// sweepDelay is the head start of the likely targets.
	sweepDelay = 2 * raceDelay
	// sweepSpacing separates two dials of a sweep, unless maxResumeSweepDuration requires less.
	sweepSpacing = 100 * time.Millisecond
	// maxResumeSweepDuration, plus sweepDelay and a handshake, fits in the 3 s by which the owner extends
	// the resume window. A client that returns at the end of the window thus finds the one node that it reaches.
	maxResumeSweepDuration = 2 * time.Second
	// maxSweepAttemptCount bounds the sockets of a sweep. With more targets, each dial gets less time.
	maxSweepAttemptCount = 128
)

// scheduleSweep spreads the dials of the unlikely targets evenly over one sweep.
func (c *Client) scheduleSweep() {
	targets := c.search.targets[min(likelyTargetCount, len(c.search.targets)):]
	duration := time.Duration(len(targets)) * sweepSpacing
	if c.welcome != nil {
		duration = min(duration, maxResumeSweepDuration)
	}
	for index, target := range targets {
		target.nextDialAt = c.uptime + sweepDelay + duration*time.Duration(index)/time.Duration(len(targets))
		target.sweepInterval = max(duration, redialInterval)
	}
}

// startSweepAttempt dials url. At maxSweepAttemptCount it cancels the sweep's oldest dial, or does nothing
// if all have connected.
func (c *Client) startSweepAttempt(url string) {
	sweeping := slices.DeleteFunc(slices.Clone(c.attempts), func(attempt *attempt) bool { return !attempt.isSweep })
	if len(sweeping) >= maxSweepAttemptCount {
		index := slices.IndexFunc(sweeping, func(attempt *attempt) bool { return !attempt.sentHello() })
		if index < 0 {
			return
		}
		c.closeAttempt(sweeping[index])
	}
	c.startAttempt(url).isSweep = true
}
