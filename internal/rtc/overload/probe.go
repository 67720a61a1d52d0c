package overload

import "time"

const (
	// A probe starts probeInterval after a reduction or the start of a failed probe, or lossyProbeInterval if that lost packets.
	probeInterval      = 2500 * time.Millisecond
	lossyProbeInterval = 3 * time.Second
	// A probe succeeds if the feedback shows no harm until feedbackTime after its padding.
	feedbackTime = 300 * time.Millisecond
	// maxPaddingShare keeps a few subscribers from getting the padding of the whole node.
	maxPaddingShare = 2
	// probeEffectDuration covers the feedback on the queue that a failed probe has built.
	probeEffectDuration = time.Second
	// maxProbeQueueDelay is the rise of the shared queueing delay at which a probe fails.
	maxProbeQueueDelay = 15 * time.Millisecond
)

// probeStep pads the output to gain times the known capacity, for duration.
type probeStep struct {
	gain     float64
	duration time.Duration
}

// probeSteps follow each other while they succeed, and the last repeats. On a link that has not changed, the first builds a
// queue of 45 ms. A link without a queue loses the excess instead, so it starts with policerStep.
var (
	probeSteps  = [...]probeStep{{1.15, 300 * time.Millisecond}, {1.4, 200 * time.Millisecond}, {2, 200 * time.Millisecond}}
	policerStep = probeStep{1.1, 200 * time.Millisecond}
)

// linkProbe finds out whether the node's link carries more than before. It uses padding, because video that is resumed
// on trial would cost keyframes and be paused again.
type linkProbe struct {
	// allowedCost is what the streams may use.
	allowedCost float64
	dueAt       time.Time

	// cost is that of the streams and the padding. It is 0 unless a probe is running. The last one started at startedAt, after successCount successes.
	cost, paddingShare float64
	startedAt          time.Time
	successCount       int
	step               probeStep
	isPoliced          bool
	// baseQueueDelay is that of the last window without a probe.
	baseQueueDelay time.Duration
	hasFeedback    bool
}

func (p *linkProbe) isInEffect(now time.Time) bool {
	return p.cost > 0 || now.Sub(p.startedAt) < probeEffectDuration
}

func (p *linkProbe) getPaddingShare(now time.Time) float64 {
	if p.cost == 0 || now.Sub(p.startedAt) >= p.step.duration-UpdateInterval/2 {
		return 0
	}
	return p.paddingShare
}

// addWindow reports whether the window belongs to a probe, and so tells nothing about the streams alone.
func (p *linkProbe) addWindow(now time.Time, queueDelay time.Duration, hasExcessiveLoss bool) (isProbed bool) {
	if !p.isInEffect(now) {
		p.baseQueueDelay = queueDelay
		return false
	}
	p.hasFeedback = now.Sub(p.startedAt) >= p.step.duration+feedbackTime-UpdateInterval/2
	switch hasQueue := queueDelay >= p.baseQueueDelay+maxProbeQueueDelay; {
	case hasExcessiveLoss:
		p.cost, p.successCount, p.dueAt, p.isPoliced = 0, 0, p.startedAt.Add(lossyProbeInterval), !hasQueue
	case hasQueue && p.cost > 0:
		p.cost, p.successCount, p.dueAt, p.isPoliced = 0, 0, p.startedAt.Add(probeInterval), false
	}
	return true
}

// advance ends a successful probe, and starts the next one that is due. The streams have allocatedCost, and
// would have demandCost without a limit.
func (p *linkProbe) advance(now time.Time, allocatedCost, demandCost float64) {
	// Too few rooms may be left to give feedback. Their subscribers' own limits then apply.
	if p.cost > 0 && (p.hasFeedback || now.Sub(p.startedAt) >= probeEffectDuration+maxLossWindow) {
		p.allowedCost, p.cost, p.successCount = max(p.allowedCost, linkUsage*p.cost), 0, p.successCount+1
	}
	if p.cost > 0 || now.Before(p.dueAt) || p.allowedCost >= demandCost || allocatedCost >= demandCost {
		return
	}
	if p.step = probeSteps[min(p.successCount, len(probeSteps)-1)]; p.isPoliced && p.successCount == 0 {
		p.step = policerStep
	}
	// The last probe exceeds the demand, so that its success ends the limit although the demand fluctuates.
	cost := p.step.gain * max(p.allowedCost, minDemandShare*demandCost) / linkUsage
	p.cost, p.startedAt, p.hasFeedback = min(cost, maxFillRatio*demandCost/linkUsage), now, false
	p.paddingShare = min(max(p.cost-allocatedCost, 0)/(demandCost-allocatedCost), maxPaddingShare)
}
