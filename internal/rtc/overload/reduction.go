package overload

import "time"

const (
	// A reduction has its effect on the feedback after a room's report, a round trip to the publishers, a frame, and a round trip
	// to the subscribers. Evidence within reductionSettleTime predates that.
	reductionSettleTime = 500 * time.Millisecond
	// The bitrate rises by one step reductionHoldTime after the last evidence, and then every restorationInterval. The first wait is twice as
	// long if the previous rise ended in evidence.
	reductionHoldTime   = 2 * time.Second
	restorationInterval = time.Second
	// The cameras of inherited rooms are reduced takeoverDelay after their hedged audio ends, because they must be measured first.
	takeoverDelay = 2 * cameraMeasureTime
	// minTakeoverShare of the output is more hedged audio than one of many partners causes.
	minTakeoverShare = 0.25
)

// videoReductions are the steps by which the cameras' bitrate falls. At the last one, most frames of a small camera fit one
// packet, so a further step would save few packets.
var videoReductions = [...]float64{0, 0.25, 0.45, 0.6}

const lastStep = len(videoReductions) - 1

// reductionGovernor lowers the bitrate of all cameras by one factor, before any stream is paused. That needs no keyframe and
// interrupts nothing, so it needs less evidence than a pause. The zero value reduces nothing.
type reductionGovernor struct {
	step int
	// The step last rose at reducedAt and fell at restoredAt. It may fall again at restoresAt.
	reducedAt, restoredAt, restoresAt time.Time
	// takeoverAt is the time of the last takeoverPressure.
	takeoverAt time.Time
	// isInsufficient lasts from evidence that the last step has not ended until the step falls.
	isInsufficient bool
}

// pressure is the evidence of an overload in one update.
type pressure uint8

const (
	noPressure pressure = iota
	mildPressure
	heavyPressure
	// takeoverPressure precedes the video of many new rooms.
	takeoverPressure
	// limitPressure is an active Limit. That ends only once there is spare capacity, so no wait follows it.
	limitPressure
)

// predictTakeoverPressure takes packets per second. Hedged audio precedes the video of a failed node's rooms by a quarter of a
// second, which is the time that a reduction needs.
func predictTakeoverPressure(sentRate, hedgedRate float64) pressure {
	if hedgedRate >= minPacketLimitedRate && hedgedRate >= minTakeoverShare*sentRate {
		return takeoverPressure
	}
	return noPressure
}

func (g *reductionGovernor) update(now time.Time, evidence pressure) {
	if evidence == noPressure {
		if g.step > 0 && !now.Before(g.restoresAt) {
			g.step, g.restoredAt, g.restoresAt, g.isInsufficient = g.step-1, now, now.Add(restorationInterval), false
		}
		return
	}
	g.isInsufficient = g.isInsufficient || evidence != takeoverPressure && g.isExhausted(now)
	step := g.step
	switch {
	case evidence >= heavyPressure:
		step = lastStep
	case now.Sub(g.reducedAt) >= reductionSettleTime:
		step = min(max(step+1, lastStep-1), lastStep)
	}
	if step > g.step {
		g.step, g.reducedAt = step, now
	}
	if evidence == takeoverPressure {
		g.reducedAt, g.takeoverAt = now.Add(takeoverDelay), now
	}
	switch {
	case evidence == limitPressure:
		g.restoresAt = now.Add(reductionSettleTime)
	case now.Sub(g.restoredAt) < 2*reductionHoldTime:
		g.restoresAt = now.Add(2 * reductionHoldTime)
	default:
		g.restoresAt = now.Add(reductionHoldTime)
	}
}

func (g *reductionGovernor) getReduction() float64 { return videoReductions[g.step] }

// followsTakeover reports whether loss may be that of an anticipated takeover's burst, which passes without shedding.
func (g *reductionGovernor) followsTakeover(now time.Time) bool {
	return now.Sub(g.takeoverAt) < reductionHoldTime
}

// isExhausted reports whether the feedback shows the effect of the last step.
func (g *reductionGovernor) isExhausted(now time.Time) bool {
	return g.step == lastStep && now.Sub(g.reducedAt) >= reductionSettleTime+minLossWindow
}
