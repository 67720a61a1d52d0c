package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// checkPresence checks that the room sees c as reconnecting while it is absent, and only then.
func (r *room) checkPresence(c *client) {
	var shown []interval // when the room saw c as reconnecting or ended
	cleared := never
	for _, entry := range slices.Backward(c.lifecycle) {
		switch entry.Presence {
		case protocol.PresenceConnected:
			cleared = entry.seen.Time
		case protocol.PresenceReconnecting:
			period := interval{entry.seen.Time, cleared}
			shown = append(shown, period)
			r.checkPresenceCleared(c, entry, period)
			r.checkPresenceCause(c, entry)
		}
	}
	if end := c.findEndEvent(); end != nil {
		shown = append(shown, interval{end.seen.Time, never})
	}
	for _, absence := range r.findAbsences(c) {
		stable, found := absence.subtract(r.unstable).findLasting(settleTimeout)
		witnessed, due := stable, interval{absence.start, stable.end}
		// A new owner, or a store that has returned, needs its recovery time first.
		if recovered, isRecovered := stable.subtract(r.unstable.expand(settleTimeout)).findLasting(settleTimeout); isRecovered {
			witnessed = interval{recovered.start, recovered.start + settleTimeout}
			due = interval{witnessed.end, witnessed.end}
		}
		// The witness must be in the room from before the absence, or the event may be missing from the log.
		if !found || !c.hasWitnessSince(c.findOutageStart(absence.start), witnessed) {
			if absence.duration() >= settleTimeout {
				r.countExemption(exemptPresence)
			}
			continue
		}
		r.countCase(checkPresence)
		if !mergeIntervals(shown...).overlaps(interval{due.start, due.end + observationMargin + c.RTT}) {
			r.reportViolation(checkPresence, c, evidence{c.getLastAttachment().welcome, c.closed},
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
// join proves that the owner could commit in the end, so no fault excuses a period without an end.
func (r *room) checkPresenceCleared(c *client, entry *logEntry, period interval) {
	r.countCase(checkPresence)
	unstable := r.unstable
	if period.end == never {
		unstable = nil
	}
	if connected, found := period.intersect(c.getLifetime()).subtract(c.outages, unstable).findLasting(settleTimeout); found {
		r.reportViolation(checkPresence, c, evidence{entry.seen, c.getLastAttachment().welcome},
			"it was shown as reconnecting while it was connected from %v to %v", connected.start, connected.end)
	}
}
