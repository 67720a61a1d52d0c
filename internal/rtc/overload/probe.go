package overload

import "time"

const (
	// A probe starts firstProbeDelay after a reduction. The next one starts probeInterval after the start of a failed one, or
	// lossyProbeInterval if that lost packets.
	firstProbeDelay    = time.Second
	probeInterval      = 2000 * time.Millisecond
	lossyProbeInterval = 3 * time.Second
	// A probe succeeds if the feedback shows no harm until feedbackTime after its padding.
	feedbackTime = 400 * time.Millisecond
	// maxPaddingShare keeps a few subscribers from getting the padding of the whole node.
	maxPaddingShare = 2
	// probeEffectDuration covers the feedback on the queue that a failed probe has built.
	probeEffectDuration = 1200 * time.Millisecond
	// maxProbeQueueDelay is the rise of the shared queueing delay at which a probe fails.
	maxProbeQueueDelay = 15 * time.Millisecond
	// maxBaseDelayRise per window keeps the queue of a burst from hiding that of the next probe.
	maxBaseDelayRise = 10 * time.Millisecond
)

// probeStep pads the output to gain times the known capacity, for duration.
type probeStep struct {
	gain     float64
	duration time.Duration
}

// probeSteps follow each other while they succeed, and the last repeats. On a link that has not changed, the first builds a
// queue of 60 ms. A link without a queue loses the excess instead, so it starts with policerStep.
var (
	probeSteps  = [...]probeStep{{1.15, 400 * time.Millisecond}, {1.4, 200 * time.Millisecond}, {2, 200 * time.Millisecond}}
	policerStep = probeStep{1.1, 200 * time.Millisecond}
)

// linkProbe finds out whether the node's link carries more than before. It uses padding, because video that is resumed
// on trial would cost keyframes and be paused again.
type linkProbe struct {
	dueAt time.Time
	// The last probe started at startedAt, after successCount successes.
	isRunning     bool
	paddingShares Traffic
	startedAt     time.Time
	successCount  int
	step          probeStep
	hasOverflowed bool
	isPoliced     bool
	// baseQueueDelay follows the windows without a probe.
	baseQueueDelay time.Duration
	hasFeedback    bool
}

func (p *linkProbe) isInEffect(now time.Time) bool {
	return p.isRunning || now.Sub(p.startedAt) < probeEffectDuration
}

func (p *linkProbe) getPaddingShares(now time.Time) Traffic {
	if !p.isRunning || now.Sub(p.startedAt) >= p.step.duration-UpdateInterval/2 {
		return Traffic{}
	}
	return p.paddingShares
}

// addWindow reports whether the window belongs to a probe, and so tells nothing about the streams alone.
func (p *linkProbe) addWindow(now time.Time, queueDelay time.Duration, hasExcessiveLoss bool) (isProbed bool) {
	if !p.isInEffect(now) {
		p.baseQueueDelay = min(queueDelay, p.baseQueueDelay+maxBaseDelayRise)
		return false
	}
	p.hasFeedback = now.Sub(p.startedAt) >= p.step.duration+feedbackTime-UpdateInterval/2
	switch hasQueue := queueDelay >= p.baseQueueDelay+maxProbeQueueDelay; {
	case hasExcessiveLoss:
		p.hasOverflowed = p.hasOverflowed || hasQueue && p.step == probeSteps[0]
		p.isRunning, p.successCount, p.dueAt, p.isPoliced = false, 0, p.startedAt.Add(lossyProbeInterval), !hasQueue
	case hasQueue && p.isRunning:
		p.isRunning, p.successCount, p.dueAt, p.isPoliced = false, 0, p.startedAt.Add(probeInterval), false
	}
	return true
}

// takeSuccess ends a probe that has succeeded.
func (p *linkProbe) takeSuccess(now time.Time) (hasSucceeded bool) {
	// Too few rooms may be left to give feedback. Their subscribers' own limits then apply.
	if hasSucceeded = p.isRunning && (p.hasFeedback || now.Sub(p.startedAt) >= probeEffectDuration+maxLossWindow); hasSucceeded {
		p.isRunning, p.successCount = false, p.successCount+1
	}
	return hasSucceeded
}

// takeOverflow reports once that a first probe has filled a queue until it lost packets.
func (p *linkProbe) takeOverflow() (hasOverflowed bool) {
	hasOverflowed, p.hasOverflowed = p.hasOverflowed, false
	return hasOverflowed
}

func (p *linkProbe) isDue(now time.Time) bool { return !p.isRunning && !now.Before(p.dueAt) }

// start returns the multiple of the capacity to which the caller must set paddingShares.
func (p *linkProbe) start(now time.Time) (gain float64) {
	if p.step = probeSteps[min(p.successCount, len(probeSteps)-1)]; p.isPoliced && p.successCount == 0 {
		p.step = policerStep
	}
	p.isRunning, p.startedAt, p.hasFeedback = true, now, false
	return p.step.gain
}

func (p *linkProbe) cancel() { p.isRunning, p.successCount = false, 0 }
