package overload

import "time"

const (
	// A link that has just carried the same output may only be slow for a moment, so it must lose packets in trialWindowCount
	// consecutive windows. If the output has risen, riseWindowCount suffice, which outlast the burst of a takeover. If a
	// reduction has not ended the loss, quickWindowCount do.
	trialWindowCount = 6
	riseWindowCount  = 4
	quickWindowCount = 2
	// From minOverflowLoss on, repairs are suspended.
	minOverflowLoss = 0.1
	// minSurgeLoss is more than a reduction of the cameras saves. It needs no trial after a rise to minSurgeRatio times the
	// provenRate, which the return of their bitrate does not reach.
	minSurgeLoss  = 0.45
	minSurgeRatio = 1.5
	// suspicionTime outlasts the window that follows one with excessive loss.
	suspicionTime = minLossWindow + UpdateInterval
	// A subscriber's feedback can show loss or a queue evidenceLead earlier than a window does.
	evidenceLead = 700 * time.Millisecond
)

// linkSample describes the time since the previous sample.
type linkSample struct {
	sent rate
	// retransmissionRate is part of sent.packets.
	retransmissionRate float64
}

// linkDetector finds out that a node's link is full. That link can end beyond the socket, so its only evidence is loss or a
// queue that most rooms share.
type linkDetector struct {
	window feedbackWindow
	// reportedAt is the end of the last complete window.
	reportedAt time.Time
	queue      sharedQueue
	usualLoss  usualLoss
	// Until toleratedUntil, toleratedLoss counts as usual.
	toleratedLoss  float64
	toleratedUntil time.Time
	// originals is sent without the retransmissions.
	sent, originals sendHistory
	proven          provenRate
	// lossyWindowCount consecutive windows have had excessive loss. The first ended at firstLossAt, and the last at lastLossAt.
	lossyWindowCount        int
	firstLossAt, lastLossAt time.Time
	lastLoss                float64
}

func (d *linkDetector) addSample(sample linkSample) {
	d.sent.addRate(sample.sent)
	d.originals.addRate(sample.sent.scale(max(1-sample.retransmissionRate/max(sample.sent.packets, 1), 0)))
}

func (d *linkDetector) takeWindow(now time.Time) (shared sharedFeedback, isComplete bool) {
	if shared, isComplete = d.window.takeMedians(now); isComplete {
		d.reportedAt = now
	} else if now.Sub(d.reportedAt) >= 2*maxLossWindow {
		d.discardEvidence() // Too few rooms are left to end it.
	}
	return shared, isComplete
}

func (d *linkDetector) isExcessive(now time.Time, shared sharedFeedback, isLinkFull bool) bool {
	usual := d.usualLoss
	if now.Before(d.toleratedUntil) && !d.hasOutputRisen() {
		usual.fraction = max(usual.fraction, d.toleratedLoss)
	}
	return usual.isExcessive(shared, isLinkFull)
}

func (d *linkDetector) tolerateLoss(until time.Time, loss float64) {
	d.toleratedUntil, d.toleratedLoss = until, loss
}

// getRequiredWindowCount takes as isUrgent a surge, or that no window has been without excessive loss since the last reduction.
func (d *linkDetector) getRequiredWindowCount(isUrgent bool) int {
	switch {
	case isUrgent:
		return quickWindowCount
	case d.hasOutputRisen():
		return riseWindowCount
	default:
		return trialWindowCount
	}
}

// addWindow returns the fraction of the output that has not arrived if shared completes the evidence of a full link, or else 0.
// The evidence stays incomplete unless mayComplete.
func (d *linkDetector) addWindow(now time.Time, shared sharedFeedback, isExcessive bool, requiredCount int, mayComplete bool) (excess float64) {
	if excess = d.queue.addWindow(now, shared.queueDelay); excess > 0 && mayComplete {
		d.discardEvidence()
		return max(excess, shared.loss)
	}
	if !isExcessive {
		d.lossyWindowCount = 0
		if d.usualLoss.addWindow(shared.loss); shared.queueDelay < maxProbeQueueDelay {
			// The older part of the history is the one that this feedback describes.
			d.proven.addRate(now, d.originals.computeMedian().lowerTo(computeMean(d.originals[4:])))
		}
		return 0
	}
	previousLoss := d.lastLoss
	if d.lastLossAt, d.lastLoss, d.lossyWindowCount = now, shared.loss, d.lossyWindowCount+1; d.lossyWindowCount == 1 {
		d.firstLossAt = now
	}
	if d.lossyWindowCount < requiredCount || !mayComplete {
		return 0
	}
	d.discardEvidence()
	return min(shared.loss, previousLoss) // A stall may have added to either.
}

func (d *linkDetector) discardEvidence() { d.queue, d.lossyWindowCount = sharedQueue{}, 0 }

// hasEvidence reports whether a further window may complete the evidence.
func (d *linkDetector) hasEvidence() bool { return d.lossyWindowCount > 0 || d.queue.exists() }

// isSuspicious is hasEvidence, except for a queue that has lasted without proving a full link.
func (d *linkDetector) isSuspicious(now time.Time) bool {
	return d.queue.isOnTrial(now) || now.Sub(d.lastLossAt) < suspicionTime
}

// hasLastingEvidence reports whether more than a single stall explains the evidence.
func (d *linkDetector) hasLastingEvidence(now time.Time) bool {
	return d.isSuspicious(now) && (d.lossyWindowCount >= quickWindowCount || d.hasOutputRisen() || d.queue.exists() && now.Sub(d.queue.startedAt) >= minLossWindow)
}

func (d *linkDetector) hasHeavyLoss(now time.Time) bool {
	return now.Sub(d.lastLossAt) < suspicionTime && d.lastLoss >= minOverflowLoss
}

// getEvidenceStart returns the earliest time at which a subscriber may have noticed the current evidence, or the zero time.
func (d *linkDetector) getEvidenceStart(now time.Time) time.Time {
	switch {
	case d.queue.isOnTrial(now):
		return d.queue.startedAt.Add(-evidenceLead)
	case d.lossyWindowCount > 0:
		return d.firstLossAt.Add(-evidenceLead)
	default:
		return time.Time{}
	}
}

// isSurge reports whether a rise of the output explains loss, and only shedding can end it.
func (d *linkDetector) isSurge(loss float64) bool {
	return loss >= minSurgeLoss && d.hasOutputRisen() && d.originals.computeMedian().packets >= minSurgeRatio*d.proven.getRate().packets
}

func (d *linkDetector) hasOutputRisen() bool {
	return d.proven.isExceededBy(d.originals.computeMedian().packets)
}

// computeDeliveredRate returns what the link carries if the subscribers report loss.
func (d *linkDetector) computeDeliveredRate(loss float64) rate {
	return d.sent.getReportedRate().scale((1 - loss) / (1 - d.usualLoss.fraction))
}
