package congestion

import (
	"math"
	"time"
)

const (
	// capacityFraction leaves room for keyframes, retransmissions and signaling, and drains the queue.
	capacityFraction = 0.9
	// backlogFraction applies instead behind a queue of seconds.
	backlogFraction = 0.5
	// pacingGain lets a pacer catch up after a keyframe, and stays below the capacity.
	pacingGain = 1.08

	// A probe follows minProbeTimeout after congestion or a failed probe. That time doubles up to maxProbeTimeout with
	// each probe that loses packets or is not needed, and with congestion within raiseTrialTime of a raised limit.
	minProbeTimeout = 2 * time.Second
	maxProbeTimeout = 8 * time.Second
	raiseTrialTime  = 2 * maxProbeTimeout
	// firstProbeTimeout applies instead to a path that had no limit, because most such congestion is brief.
	firstProbeTimeout = 700 * time.Millisecond
	// maxProbeStallDelay bounds the queue that probes can build unnoticed after a stall.
	maxProbeStallDelay = 80 * time.Millisecond
	// minCapacityGain keeps the error of a measurement from raising the limit.
	minCapacityGain = 1.08

	// The limit ends when the path carries demandGain times the demand, and either recoveryGain times its
	// congested rate or unpacedBitrate. Below that, keyframes still need pacing.
	demandGain     = 1.25
	recoveryGain   = 4
	unpacedBitrate = 20e6

	// Without padding, the limit itself rises by raiseGain or more every raiseInterval.
	raiseInterval = time.Second
	raiseGain     = 1.25
)

// limitState is what an Estimator has concluded about a path. Its rates are in bits per second.
type limitState struct {
	isLimited bool
	// capacity is the path's rate at the last congestion, and demand the argument of ProbeIfDue.
	limit, capacity, demand float64

	probe        probe
	probeAt      time.Time
	probeTimeout time.Duration
	// raisedAt is zero if the limit has not risen since the last congestion.
	raisedAt time.Time
}

// Limit returns the rate not to exceed on average, in bits per second, which may be infinite.
func (e *Estimator) Limit() float64 {
	if !e.isLimited {
		return math.Inf(1)
	}
	return e.limit
}

// IsLimited reports whether Limit is finite.
func (e *Estimator) IsLimited() bool { return e.isLimited }

// AdoptLimit replaces the limit with one that another sender has found on the same link.
func (e *Estimator) AdoptLimit(now time.Time, limit float64) {
	e.limitState, e.revocable = limitState{}, revocableLimit{}
	e.lowerLimit(now, limit/capacityFraction, capacityFraction)
}

// GetPacingBitrate returns the rate not to exceed at any time. If needsPadding, the sender must also reach it.
func (e *Estimator) GetPacingBitrate(now time.Time) (bitrate float64, needsPadding bool) {
	if e.probe.isSending(now.Sub(e.epoch)) {
		return e.probe.bitrate, true
	}
	return pacingGain * e.Limit(), false
}

// ProbeIfDue tests for more capacity after a time without congestion. nextBitrate is the least rate at which
// the sender can send more than now, and demand is the rate at which it can send everything.
func (e *Estimator) ProbeIfDue(now time.Time, nextBitrate, demand float64) {
	sinceEpoch := now.Sub(e.epoch)
	switch e.demand = demand; {
	case e.probe.isRunning():
		if sinceEpoch-e.probe.startedAt >= probeFeedbackTimeout {
			e.probe, e.probeAt = probe{}, now.Add(e.probeTimeout)
		}
	case !e.isLimited || now.Before(e.probeAt):
	case !e.CanPad:
		e.raiseUntested(now, nextBitrate)
	case sinceEpoch-e.sentAt < maxProbeDuration-minProbeDuration && e.detector.hasBaseDelay():
		e.startProbe(now, probe{bitrate: e.limit / capacityFraction, baseDelay: e.detector.recentDelay})
	case nextBitrate > e.limit && sinceEpoch-e.sentAt >= restartSilence:
		e.raiseUntested(now, nextBitrate) // No packet would show the effect of padding.
		e.probeAt = now.Add(minProbeTimeout)
	}
}

// CancelProbe ends a running probe without a result.
func (e *Estimator) CancelProbe() { e.probe = probe{} }

func (e *Estimator) raiseUntested(now time.Time, nextBitrate float64) {
	if e.limit > demandGain*max(e.capacity, e.demand) {
		e.isLimited = false
	} else if !e.raisedAt.IsZero() {
		e.limit *= raiseGain
	}
	e.limit, e.raisedAt, e.probeAt = max(e.limit, nextBitrate), now, now.Add(raiseInterval)
}

// startProbe multiplies the bitrate of next by its gain.
func (e *Estimator) startProbe(now time.Time, next probe) {
	next.bitrate = min(next.bitrate*probeGains[min(next.successCount, len(probeGains)-1)], e.computeRecoveryBitrate())
	next.startedAt = now.Sub(e.epoch)
	e.probe = next
}

func (e *Estimator) computeRecoveryBitrate() float64 {
	return max(demandGain*e.demand, min(recoveryGain*e.capacity, unpacedBitrate))
}

// finishProbe applies a probe whose feedback is complete.
func (e *Estimator) finishProbe(now time.Time) {
	p := e.probe
	e.probe = probe{}
	e.detector.discardEvidence()
	capacity, hasQueue := p.computeCapacity(), p.queueDelay >= maxProbeQueueDelay
	hasOverflowed := capacity == 0 || e.detector.loss.isExcessive(p.lossCount) || hasQueue && p.lostCount > 0
	if hasOverflowed {
		capacity = min(capacity*float64(p.receivedCount)/max(p.countPackets(), 1), p.provenCapacity)
	}
	// A token bucket or jitter can hide the queue of the first probe, so that one alone raises nothing.
	if p.successCount > 0 && capacityFraction*capacity > minCapacityGain*e.limit {
		e.limit, e.raisedAt = capacityFraction*capacity, now
	}
	switch {
	case hasOverflowed || p.queueDelay >= maxProbeQueueDelay+e.computeStallAllowance():
		e.scheduleProbe(e.epoch.Add(p.startedAt), e.detector.loss.isExcessive(p.lossCount) || e.demand <= e.limit)
	case p.successCount > 0 && p.bitrate >= capacityFraction*e.computeRecoveryBitrate():
		e.isLimited, e.raisedAt = false, now
	default:
		e.startProbe(now, probe{bitrate: p.bitrate, successCount: p.successCount + 1, provenCapacity: capacity, baseDelay: p.baseDelay})
	}
}

// computeStallAllowance returns the delay of a probe that stalls may explain. There is none after a failure,
// because the allowance can exceed the path's buffer.
func (e *Estimator) computeStallAllowance() time.Duration {
	if e.probeTimeout > minProbeTimeout {
		return 0
	}
	return min(e.detector.stalls.stallDelay, maxProbeStallDelay)
}

func (e *Estimator) lowerLimit(now time.Time, capacity, fraction float64) {
	// A limit that probes have ended was no mistake, so the next congestion is a new one.
	hasRaiseFailed := now.Sub(e.raisedAt) < raiseTrialTime && (e.isLimited || !e.CanPad)
	if !hasRaiseFailed && !e.raisedAt.IsZero() {
		e.probeTimeout = 0
	}
	e.limit, e.capacity = min(e.Limit(), fraction*capacity), capacity
	e.isLimited, e.probe, e.raisedAt = true, probe{}, time.Time{}
	e.scheduleProbe(now, hasRaiseFailed)
	e.detector.discardEvidence()
}

func (e *Estimator) scheduleProbe(from time.Time, doublesTimeout bool) {
	if doublesTimeout {
		e.probeTimeout *= 2
	}
	e.probeTimeout = min(max(e.probeTimeout, minProbeTimeout), maxProbeTimeout)
	e.probeAt = from.Add(e.probeTimeout)
}
