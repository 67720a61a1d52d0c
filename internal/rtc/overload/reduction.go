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
	// minTakeoverShare of a node's clients is more than it inherits from one of many partners.
	minTakeoverShare = 0.2
	// A node that sends fewer than minLongPacketRate packets a second is not overloaded by their number.
	minLongPacketRate = 10_000
)

// Reduction is what the publishers give up before any stream is paused. The zero value reduces nothing.
type Reduction struct {
	// VideoReduction is the fraction of its bitrate that each camera gives up.
	VideoReduction float64
	// LongPacketShare is the fraction of the rooms whose microphones send a third as many packets, with the same audio.
	LongPacketShare float64
}

// AsksForLongPackets reports whether the room with roomID belongs to the LongPacketShare.
func (r Reduction) AsksForLongPackets(roomID uint64) bool {
	return spreadID(roomID) < r.LongPacketShare
}

// reductionSteps end with the cameras, so that those return first. At the last one, most frames of a small camera fit one packet,
// and a further step would save few. The rooms return to short packets in parts, because all at once would add a half to the output.
var reductionSteps = [...]Reduction{{0, 0}, {0, 1.0 / 3}, {0, 2.0 / 3}, {0, 1}, {0.25, 1}, {0.45, 1}, {0.6, 1}}

// lastAudioStep is the last one that leaves the cameras alone.
const lastAudioStep, lastStep = 3, len(reductionSteps) - 1

// reductionGovernor chooses the Reduction. That needs no keyframe and interrupts nothing, so it needs less evidence than a pause.
// The zero value reduces nothing.
type reductionGovernor struct {
	step int
	// The step last rose at reducedAt and fell at restoredAt. It may fall again at restoresAt.
	reducedAt, restoredAt, restoresAt time.Time
	// takeoverAt is the time of the last takeoverPressure.
	takeoverAt time.Time
	// isInsufficient lasts from evidence that the last step has not ended until the step falls.
	isInsufficient bool
	// pressedAt is the time of the last evidence.
	pressedAt time.Time
	trial     packetTrial
	// needsLongPackets tells that the output has had minLongPacketRate since the step was 0.
	needsLongPackets bool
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

// ClientCounts has the clients that a node serves, and those for which it is the standby of an owner whose heartbeats are late.
type ClientCounts struct{ Served, Hedged int }

// predictTakeoverPressure takes the node's packets per second. Late heartbeats precede the video of a failed node's rooms by a fifth of a
// second, which is the time that a reduction needs.
func predictTakeoverPressure(sentRate float64, clients ClientCounts) pressure {
	expectedShare := float64(clients.Hedged) / float64(max(clients.Served, 1))
	if expectedShare >= minTakeoverShare && sentRate*min(expectedShare, 1) >= minPacketLimitedRate {
		return takeoverPressure
	}
	return noPressure
}

// update takes the node's output and its provenRate, in packets per second.
func (g *reductionGovernor) update(now time.Time, evidence pressure, sentRate, provenRate float64) {
	if evidence == noPressure {
		g.restoreStep(now, sentRate)
		return
	}
	switch isRecurrence := now.Sub(g.restoredAt) < recurrenceWindow; {
	case isRecurrence && evidence != takeoverPressure && g.restoredAt.After(g.pressedAt):
		g.trial.recordFailure(sentRate)
	case !isRecurrence && g.step == 0:
		g.trial.start(provenRate)
	}
	g.pressedAt, g.needsLongPackets = now, g.needsLongPackets && g.step > 0 || sentRate >= minLongPacketRate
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

func (g *reductionGovernor) restoreStep(now time.Time, sentRate float64) {
	if g.step == 0 || now.Before(g.restoresAt) {
		return
	}
	if g.step > lastAudioStep || g.trial.allowsStep(sentRate, min(now.Sub(g.restoredAt), now.Sub(g.pressedAt))) {
		g.step, g.restoredAt, g.restoresAt, g.isInsufficient = g.step-1, now, now.Add(restorationInterval), false
	}
}

func (g *reductionGovernor) getReduction() Reduction {
	reduction := reductionSteps[g.step]
	if !g.needsLongPackets {
		reduction.LongPacketShare = 0
	}
	return reduction
}

// followsTakeover reports whether loss may be that of an anticipated takeover's burst, which passes without shedding.
func (g *reductionGovernor) followsTakeover(now time.Time) bool {
	return now.Sub(g.takeoverAt) < reductionHoldTime
}

// isExhausted reports whether the feedback shows the effect of the last step.
func (g *reductionGovernor) isExhausted(now time.Time) bool {
	return g.step == lastStep && now.Sub(g.reducedAt) >= reductionSettleTime+minLossWindow
}
