package clientstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// A search redials only its likely targets. It sweeps the others: it dials one at a time, at a pace that does not depend
// on their number, and that slows once the cluster has answered.
const (
	// sweepDelay is the head start of the likely targets. servedSweepDelay replaces it while a replica serves the client.
	sweepDelay       = 300 * time.Millisecond
	servedSweepDelay = 3 * time.Second
	// recoveryDelay replaces sweepDelay if the first dial goes to the room's recovery node. The standby answers a ping in that time.
	// The next dial follows after recoveryDialDelay, in which a node of another region can answer.
	recoveryDelay     = 100 * time.Millisecond
	recoveryDialDelay = 600 * time.Millisecond
	// The time between two dials grows by one part in sweepGrowthDivisor, from minSweepSpacing to twice answeredSweepSpacing,
	// or to redialInterval in a join.
	minSweepSpacing    = 100 * time.Millisecond
	sweepGrowthDivisor = 4
	// answeredSweepSpacing, with jitter, is the least spacing for answerRetention after a node has answered.
	answeredSweepSpacing = time.Second
	answerRetention      = 3 * time.Second
	// maxSweepHelloCount bounds the Hellos that nodes hold, and report to the owner, for one sweep.
	maxSweepHelloCount = 2
	// maxSweepAttemptCount bounds the sockets of a sweep. With more targets, each dial of the final pass gets less time.
	maxSweepAttemptCount = 128

	// If no node has kept the session alive for almost a resume window, the sweep dials every target in each passDuration,
	// until the owner's extension of that window ends. A client that returns at its end thus finds the one node that it reaches.
	passDuration       = 2 * time.Second
	finalPassLead      = time.Second
	finalPassExtension = 3 * time.Second
)

// sweep paces the dials of the unlikely targets.
type sweep struct {
	startedAt time.Duration
	// dialedAt is the time of the last dial, or startedAt.
	dialedAt time.Duration
	// spacing follows that dial if no node answers. answeredSpacing is the minimum until answeredUntil.
	spacing, maxSpacing, answeredSpacing time.Duration
	answeredUntil                        time.Duration
	// isDue skips the wait for the next dial.
	isDue bool
	// isRecoveryNodeNext is set until the first dial.
	isRecoveryNodeNext bool
}

func (c *Client) newSweep(startedAt time.Duration) sweep {
	s := sweep{startedAt: startedAt, dialedAt: startedAt, spacing: sweepDelay, maxSpacing: redialInterval, answeredSpacing: c.addJitter(answeredSweepSpacing)}
	if c.welcome != nil {
		s.maxSpacing = 2 * s.answeredSpacing
	}
	return s
}

// startWithRecoveryNode takes a new sweep. An isolated owner answers, but may be cut off together with its standby.
func (s *sweep) startWithRecoveryNode(isOwnerIsolated bool) {
	s.spacing, s.isDue, s.isRecoveryNodeNext = recoveryDelay, isOwnerIsolated, true
}

// pauseForRecoveryNode delays the second dial until servedSweepDelay after the first.
func (s *sweep) pauseForRecoveryNode() {
	if s.dialedAt == s.startedAt {
		s.spacing = servedSweepDelay
	}
}

func (s *sweep) getNextDialTime(now time.Duration, isServed bool) time.Duration {
	switch {
	case s.isDue:
		return now
	case isServed:
		return max(s.startedAt+servedSweepDelay, s.dialedAt+max(s.spacing, s.answeredSpacing))
	case now < s.answeredUntil:
		return s.dialedAt + max(s.spacing, s.answeredSpacing)
	default:
		return s.dialedAt + s.spacing
	}
}

func (s *sweep) recordDial(now time.Duration) {
	if s.spacing = min(s.spacing+s.spacing/sweepGrowthDivisor, s.maxSpacing); s.dialedAt == s.startedAt {
		s.spacing = minSweepSpacing
	}
	if s.isRecoveryNodeNext {
		s.startedAt, s.spacing = now, recoveryDialDelay
	}
	s.dialedAt, s.isDue, s.isRecoveryNodeNext = now, false, false
}

func (c *Client) advanceSweep() {
	sweep := &c.search.sweep
	if c.isInFinalPass() {
		// The dials of one Step make up for the resolution of the timer.
		spacing := passDuration / time.Duration(len(c.search.targets))
		for sweep.dialedAt = max(sweep.dialedAt, c.uptime-searchTickInterval-spacing); sweep.dialedAt+spacing <= c.uptime && c.dialNextTarget(); {
			sweep.dialedAt += spacing
		}
	} else if c.uptime >= sweep.getNextDialTime(c.uptime, c.isServed()) && c.maySendSweepHello() && c.dialNextTarget() {
		sweep.recordDial(c.uptime)
	}
}

// isInFinalPass uses the real clock, because the owner's resume window also runs while the client is paused.
func (c *Client) isInFinalPass() bool {
	if c.welcome == nil || c.search.onlyURL != "" {
		return false
	}
	window := cmp.Or(time.Duration(c.welcome.ResumeWindowMilliseconds)*time.Millisecond, protocol.DefaultResumeWindow)
	absence := c.now.Sub(c.keptAliveAt)
	return absence >= max(window-finalPassLead, sweepDelay) && absence < window+finalPassExtension
}

func (c *Client) maySendSweepHello() bool {
	count := 0
	for _, attempt := range c.attempts {
		if attempt.isSweep && attempt.sentHello() && attempt.url != c.search.contactURL {
			count++
		}
	}
	return count < maxSweepHelloCount || c.isInFinalPass()
}

// dialNextTarget dials the unlikely target that has been due for longest, and reports whether there was one. At
// maxSweepAttemptCount it cancels the sweep's oldest dial.
func (c *Client) dialNextTarget() bool {
	var next *target
	for _, target := range c.search.targets {
		if target.nextDialAt <= c.uptime && (next == nil || target.nextDialAt < next.nextDialAt) && !c.search.isLikely(target) && c.needsHello(target.url) {
			next = target
		}
	}
	if next == nil {
		return false
	}
	sweeping := slices.DeleteFunc(slices.Clone(c.attempts), func(attempt *attempt) bool { return !attempt.isSweep })
	if len(sweeping) >= maxSweepAttemptCount {
		index := slices.IndexFunc(sweeping, func(attempt *attempt) bool { return !attempt.sentHello() })
		if index < 0 {
			return false
		}
		c.closeAttempt(sweeping[index])
	}
	next.dialCount, next.dialedAt, next.nextDialAt = 1, c.uptime, c.uptime+redialInterval
	c.startAttempt(next.url).isSweep = true
	return true
}
