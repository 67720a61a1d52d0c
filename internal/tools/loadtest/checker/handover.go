package checker

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// handoverNegotiationTimeout runs from the claim until the new owner stops waiting for the clients.
	handoverNegotiationTimeout = time.Second
	// maxHandoverRTT is the slowest link on which the round trips of a handover fit that timeout.
	maxHandoverRTT = 350 * time.Millisecond
	// handoverSchedulingMargin allows for the new owner's timer starting before any client sees the claim.
	handoverSchedulingMargin = 250 * time.Millisecond
)

// findLosslessHandovers returns the periods of the planned restarts that must lose no packet. Only
// the scenario can exempt one, never its own duration.
func (r *room) findLosslessHandovers() (handovers []interval) {
	for index, fault := range r.faults {
		if !history.IsPlannedRestart(fault.Action) {
			continue
		}
		period, found := r.findHandover(fault)
		if !found {
			continue
		}
		vicinity := period.expand(observationMargin)
		present := slices.DeleteFunc(slices.Clone(r.clients), func(c *client) bool { return !vicinity.overlaps(interval{c.joinCall.Time, c.end}) })
		isTransient := func(c *client) bool {
			_, hasMoved := c.findRecovery(fault)
			return !hasMoved || !c.getLifetime().contains(vicinity)
		}
		switch {
		case slices.ContainsFunc(present, func(c *client) bool { return c.Lossy || c.RTT > maxHandoverRTT }):
			r.countExemption(exemptHandoverLink)
		case slices.ContainsFunc(present, isTransient) || !r.isIsolated(period, index):
			r.countExemption(exemptHandoverDisturbed)
		default:
			handovers = append(handovers, period)
		}
	}
	return handovers
}

// findHandover returns the period from fault until the clients that moved to another node had negotiated with it.
func (r *room) findHandover(fault history.Fault) (period interval, found bool) {
	period.start = fault.Start
	for _, c := range r.clients {
		if recovered, hasMoved := c.findRecovery(fault); hasMoved && recovered.attachment.getWelcome().Node.Name != fault.Node {
			deadline := max(r.findClaim(recovered.attachment)+handoverNegotiationTimeout, recovered.resumed+handoverSchedulingMargin)
			period.end, found = max(period.end, deadline, min(c.signaling.findLastReply(interval{recovered.resumed, deadline}), c.end)), true
		}
	}
	return period, found
}

// isLateInHandover reports whether c explains a gap: an exempt handover timed out within tolerance of it while
// the first offer on the new transport of c had no reply, and the gap ended with that negotiation.
func (r *room) isLateInHandover(c *client, missing gap, tolerance time.Duration) bool {
	vicinity := missing.dropped.expand(tolerance)
	if slices.ContainsFunc(r.losslessHandovers, vicinity.overlaps) {
		return false
	}
	return slices.ContainsFunc(c.attachments, func(attachment *connection) bool {
		deadline := r.findClaim(attachment) + handoverNegotiationTimeout
		if attachment.getWelcome().Handover == protocol.HandoverNone || !vicinity.contains(interval{deadline, deadline}) {
			return false
		}
		attached := attachment.attached.Time
		replied := c.signaling.findLastReply(interval{attached, attached + handoverSchedulingMargin})
		// The tracks of a collided or outdated first offer are in the next one.
		settled := c.signaling.findLastReply(interval{attached, replied + handoverSchedulingMargin})
		return replied > deadline && missing.sent.end <= settled+tolerance
	})
}

// findLastReply returns when every offer sent within period had its reply, or never.
func (s *signaling) findLastReply(period interval) (replied history.Time) {
	for _, o := range s.offers {
		if period.contains(interval{o.sent.Time, o.sent.Time}) {
			replied = max(replied, getTime(o.reply))
		}
	}
	return replied
}

// isIsolated reports whether r.faults[faultIndex] is the only fault near period, and every outage near
// period lies within it.
func (r *room) isIsolated(period interval, faultIndex int) bool {
	vicinity := period.expand(observationMargin)
	for index, fault := range r.faults {
		if index != faultIndex && vicinity.overlaps(interval{fault.Start, fault.End}) {
			return false
		}
	}
	return !slices.ContainsFunc(r.clients, func(c *client) bool {
		return slices.ContainsFunc(c.outages.intersect(vicinity), func(outage interval) bool { return !period.contains(outage) })
	})
}

// isUninterrupted reports whether the stream was negotiated, was not paused and had no outage at either end
// throughout period, apart from lossless handovers. It must have been so before and after those too.
func (r *room) isUninterrupted(s *stream, period interval) bool {
	if s.pauses.overlaps(period) {
		return false
	}
	var handovers intervalSet
	for _, handover := range r.losslessHandovers {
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
