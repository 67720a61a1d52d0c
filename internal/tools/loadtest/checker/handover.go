package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// findLosslessHandovers returns the periods of the planned restarts that must lose no packet. Only
// the scenario can exempt one, never its own duration.
func (m *faultModel) findLosslessHandovers(countExemption func(Exemption)) (handovers []interval) {
	for index, fault := range m.room.faults {
		if !history.IsPlannedRestart(fault.Action) {
			continue
		}
		period, found := m.findHandover(fault)
		if !found {
			continue
		}
		paddedPeriod := period.expand(observationMargin)
		present := slices.DeleteFunc(slices.Clone(m.room.clients), func(c *client) bool { return !paddedPeriod.overlaps(interval{c.joinCall.Time, c.end}) })
		isTransient := func(c *client) bool {
			_, hasMoved := c.findRecovery(fault)
			return !hasMoved || !c.getLifetime().contains(paddedPeriod)
		}
		switch {
		case slices.ContainsFunc(present, func(c *client) bool { return c.Lossy }):
			countExemption(exemptHandoverLink)
		case slices.ContainsFunc(present, isTransient) || !m.isIsolated(period, index):
			countExemption(exemptHandoverDisturbed)
		default:
			handovers = append(handovers, period)
		}
	}
	return handovers
}

// findHandover returns the period from fault until the clients that moved to another node had negotiated with it.
func (m *faultModel) findHandover(fault history.Fault) (period interval, found bool) {
	period.start = fault.Start
	for _, c := range m.room.clients {
		if recovered, hasMoved := c.findRecovery(fault); hasMoved && recovered.attachment != nil && recovered.attachment.getNode().Name != fault.Node {
			following := interval{max(recovered.attachment.welcome.Time, fault.Start), recovered.attached + observationMargin}
			period.end, found = max(period.end, following.end, min(c.signaling.findLastReply(following), c.end)), true
		}
	}
	return period, found
}

// findLastReply returns when every offer sent within period on the transport that was primary at its end had its reply, or never.
func (s *signaling) findLastReply(period interval) (replied history.Time) {
	for _, o := range s.offers {
		if period.contains(interval{o.sent.Time, o.sent.Time}) && o.transport.primaryPeriods.overlaps(interval{period.end, period.end}) {
			replied = max(replied, getTime(o.reply))
		}
	}
	return replied
}

// isIsolated reports whether r.faults[faultIndex] is the only fault near period, and every outage near
// period lies within it.
func (m *faultModel) isIsolated(period interval, faultIndex int) bool {
	paddedPeriod := period.expand(observationMargin)
	for index, fault := range m.room.faults {
		if index != faultIndex && paddedPeriod.overlaps(interval{fault.Start, fault.End}) {
			return false
		}
	}
	return !slices.ContainsFunc(m.room.clients, func(c *client) bool {
		return slices.ContainsFunc(c.outages.intersect(paddedPeriod), func(outage interval) bool { return !period.contains(outage) })
	})
}

// isUninterrupted reports whether the stream was negotiated, was not paused and had no outage at either end
// throughout period, apart from lossless handovers. It must have been so before and after those too.
func (m *faultModel) isUninterrupted(s *stream, period interval) bool {
	if s.pauses.overlaps(period) {
		return false
	}
	var handovers intervalSet
	for _, handover := range m.losslessHandovers {
		if handover.overlaps(period) {
			// Intervals include their ends, and an outage starts exactly with the handover.
			handovers = append(handovers, handover.expand(1))
			period = mergeIntervals(period, handover.expand(2))[0]
		}
	}
	return !slices.ContainsFunc(period.subtract(handovers), func(part interval) bool {
		return !s.findConnectedPeriods(part).contains(part) || !s.subscriber.signaling.isReceiving(s.track.id, part)
	})
}
