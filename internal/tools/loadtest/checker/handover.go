package checker

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// A planned handover falls back to a lossy move if a client exceeds one of these.
const (
	// handoverConnectTimeout runs from the start of the restart until the claim.
	handoverConnectTimeout = 1500 * time.Millisecond
	// handoverNegotiationTimeout runs from the claim until the new owner knows that all are ready.
	handoverNegotiationTimeout = time.Second
)

// handoverSchedulingMargin allows for the new owner's timer starting before any client sees the claim.
const handoverSchedulingMargin = 250 * time.Millisecond

// findLosslessHandovers returns the periods of the planned restarts that certainly did not fall back.
func (r *room) findLosslessHandovers() (handovers []interval) {
	for index, fault := range r.faults {
		if !history.IsPlannedRestart(fault.Action) {
			continue
		}
		if period, found := r.findTimelyHandover(fault); found && r.isIsolated(period, index) {
			handovers = append(handovers, period)
		}
	}
	return handovers
}

// findTimelyHandover returns the period from fault until the negotiation deadline, if every client
// of the room moved to another node within the timeouts.
func (r *room) findTimelyHandover(fault history.Fault) (period interval, found bool) {
	longest := interval{fault.Start, fault.Start + handoverConnectTimeout + handoverNegotiationTimeout}.expand(observationMargin)
	for _, c := range r.clients {
		if !longest.overlaps(interval{c.joinCall.Time, c.end}) {
			continue
		}
		recovered, hasMoved := c.findRecovery(fault)
		if !hasMoved || c.Lossy || !c.getLifetime().contains(longest) || recovered.attachment.getWelcome().Node.Name == fault.Node {
			return interval{}, false
		}
		claimed := r.findClaim(recovered.attachment)
		period, found = interval{fault.Start, claimed + handoverNegotiationTimeout}, true
		ready := max(recovered.resumed, c.signaling.findLastReply(interval{recovered.resumed, period.end}))
		if claimed >= fault.Start+handoverConnectTimeout || ready+c.RTT+handoverSchedulingMargin > period.end {
			return interval{}, false
		}
	}
	return period, found
}

// isLateInHandover reports whether c explains a gap: a handover timed out within tolerance of it while
// the first offer on the new transport of c had no reply, and the gap ended with that negotiation.
func (r *room) isLateInHandover(c *client, missing gap, tolerance time.Duration) bool {
	vicinity := missing.dropped.expand(tolerance)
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
