package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// presenceChecker checks what the others see of a client's outages.
type presenceChecker struct {
	findings   *findings
	faultModel *faultModel
}

// checkPresence checks that the room sees c as reconnecting while it is absent, and only then.
func (k *presenceChecker) checkPresence(c *client) {
	var shown []interval // when the room saw c as reconnecting or ended
	cleared := never
	for _, entry := range slices.Backward(c.lifecycle) {
		switch entry.Presence {
		case protocol.PresenceConnected:
			cleared = entry.seen.Time
		case protocol.PresenceReconnecting:
			period := interval{entry.seen.Time, cleared}
			shown = append(shown, period)
			k.checkPresenceCleared(c, entry, period)
			k.checkPresenceCause(c, entry)
		}
	}
	if end := c.findEndEvent(); end != nil {
		shown = append(shown, interval{end.seen.Time, never})
	}
	for _, absence := range k.faultModel.findAbsences(c) {
		stable, found := absence.subtract(k.faultModel.unstable).findLasting(settleTimeout)
		observable, due := stable, interval{absence.start, stable.end}
		// A new owner, or a store that has returned, needs its recovery time first.
		if recovered, isRecovered := stable.subtract(k.faultModel.unstable.expand(settleTimeout)).findLasting(settleTimeout); isRecovered {
			observable = interval{recovered.start, recovered.start + settleTimeout}
			due = interval{observable.end, observable.end}
		}
		// The other client must be in the room from before the absence, or the event may be missing from the log.
		if !found || !c.hasOtherClientSince(c.findOutageStart(absence.start), observable) {
			if absence.duration() >= settleTimeout {
				k.findings.countExemption(exemptPresence)
			}
			continue
		}
		k.findings.countCase(checkPresence)
		if !mergeIntervals(shown...).overlaps(interval{due.start, due.end + observationMargin + c.RTT}) {
			k.findings.reportViolation(checkPresence, c, evidence{c.getLastAttachment().welcome, c.closed},
				"nobody saw it as reconnecting during its absence from %v to %v", absence.start, absence.end)
		}
	}
}

// findOutageStart returns the start of the outage that includes the given time, or else that time,
// but nothing later than the client's end.
func (c *client) findOutageStart(at history.Time) history.Time {
	for _, outage := range c.outages {
		if outage.contains(interval{at, at}) {
			return min(outage.start, c.end)
		}
	}
	return min(at, c.end)
}

// checkPresenceCleared checks the period for which entry showed c as reconnecting. The observer's
// join proves that the owner could commit in the end, so no fault exempts a period without an end.
func (k *presenceChecker) checkPresenceCleared(c *client, entry *logEntry, period interval) {
	k.findings.countCase(checkPresence)
	unstable := k.faultModel.unstable
	if period.end == never {
		unstable = nil
	}
	if connected, found := period.intersect(c.getLifetime()).subtract(c.outages, unstable).findLasting(settleTimeout); found {
		k.findings.reportViolation(checkPresence, c, evidence{entry.seen, c.getLastAttachment().welcome},
			"it was shown as reconnecting while it was connected from %v to %v", connected.start, connected.end)
	}
}

// checkPresenceCause requires a fault that is not harmless for an event that shows c as reconnecting.
func (k *presenceChecker) checkPresenceCause(c *client, entry *logEntry) {
	if c.Lossy || getTime(c.departure) < entry.seen.Time {
		return
	}
	// The event may have committed before any outage in which the other clients could not see it.
	committed := interval{entry.seen.Time, entry.seen.Time}
	if !c.hasOtherClient(committed.expand(observationMargin)) {
		committed.start = c.findLastObservableTime(entry.seen.Time - observationMargin)
	}
	causes := k.faultModel.findFaultPeriods(func(fault history.Fault) bool {
		return fault.Client == c.number || fault.Client == 0 && !fault.IsHarmless
	})
	if !causes.overlaps(committed) {
		k.findings.reportViolation(checkPresence, c, evidence{entry.seen}, "it became reconnecting at sequence %d without a fault that explains it", entry.Sequence)
	}
}

// findLastObservableTime returns the last time until limit at which another client of the same log was connected, or 0.
func (c *client) findLastObservableTime(limit history.Time) (last history.Time) {
	for _, other := range c.log.clients {
		for _, connected := range other.getLifetime().intersect(interval{0, limit}).subtract(other.outages) {
			if other != c {
				last = max(last, connected.end)
			}
		}
	}
	return last
}
