package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// The other checks accept an outage that the SDK reports. Those of this file apply to lossless links, and accept
// only the time around an injected fault or a move, so that the system cannot justify its own gaps.

// addRecoveryTime extends a fault to the packets in transit at its start, and to the recovery from it.
func addRecoveryTime(start, end history.Time) interval {
	return interval{start - observationMargin, end + settleTimeout}
}

// findFaultPeriods returns the faults that match, each with its recovery time.
func (m *faultModel) findFaultPeriods(matches func(history.Fault) bool) intervalSet {
	var periods []interval
	for _, fault := range m.room.faults {
		if matches(fault) {
			periods = append(periods, addRecoveryTime(fault.Start, fault.End))
		}
	}
	return mergeIntervals(periods...)
}

// findClientFaultPeriods returns when c had a fault or was closed.
func (m *faultModel) findClientFaultPeriods(c *client) intervalSet {
	periods := m.findFaultPeriods(func(fault history.Fault) bool { return fault.Client == c.number })
	return mergeIntervals(append(periods, interval{getTime(c.closed) - observationMargin, never})...)
}

// findExplainedOutages returns when an injected fault exempts the media and the negotiation of c. A store fault counts only
// together with a fault of a node, because the room cannot move then, or of c, which may have missed a move.
func (m *faultModel) findExplainedOutages(c *client) intervalSet {
	storeFaults := m.findFaultPeriods(func(fault history.Fault) bool { return fault.StoreMember != "" })
	outages := append(m.findClientFaultPeriods(c), m.findFaultPeriods(func(fault history.Fault) bool {
		return fault.Node != "" && (m.mayHaveBeenOwner(fault) || storeFaults.overlaps(addRecoveryTime(fault.Start, fault.End)))
	})...)
	outages = append(outages, m.findReturnsFromRelays(c)...)
	for i := range outages {
		for _, storeFault := range storeFaults {
			if storeFault.overlaps(outages[i]) {
				outages[i].end = max(outages[i].end, storeFault.end)
			}
		}
	}
	return mergeIntervals(outages...)
}

// findReturnsFromRelays returns when c, which a fault has cut from a node, replaced its relayed transport.
func (m *faultModel) findReturnsFromRelays(c *client) (periods []interval) {
	if !slices.ContainsFunc(m.room.faults, func(fault history.Fault) bool {
		return fault.Client == c.number && fault.Action == history.BlockNode || isClientPartition(fault)
	}) {
		return nil
	}
	for i := 1; i < len(c.attachments); i++ {
		if next := c.attachments[i]; c.attachments[i-1].getWelcome().RelayURL != "" && next.getWelcome().RelayURL == "" {
			periods = append(periods, interval{next.attached.Time, next.attached.Time}.expand(observationMargin))
		}
	}
	return periods
}

// mayHaveBeenOwner reports whether the node of fault may have owned the room during it.
func (m *faultModel) mayHaveBeenOwner(fault history.Fault) bool {
	return slices.ContainsFunc(m.room.epochRises, func(rise *history.Record) bool {
		epoch := getShownEpoch(rise)
		owner := m.epochOwners[epoch]
		return epoch != 0 && (owner == nil || owner.getNode().Name == fault.Node) &&
			addRecoveryTime(rise.Time, getTime(m.room.findLaterEpoch(epoch))).overlaps(interval{fault.Start, fault.End})
	})
}

// findMoves returns the changes of owner, each with its recovery time.
func (m *faultModel) findMoves() (moves intervalSet) {
	for i := 1; i < len(m.room.epochRises); i++ {
		if getShownEpoch(m.room.epochRises[i-1]) != 0 {
			moves = append(moves, addRecoveryTime(m.room.epochRises[i].Time, m.room.epochRises[i].Time))
		}
	}
	return mergeIntervals(moves...)
}

// exceedsSettleTimeout reports whether the parts of period outside the explained outages of c add up to more than settleTimeout.
func (c *client) exceedsSettleTimeout(period interval) bool {
	return !c.Lossy && period.subtract(c.explainedOutages).sumDurations() > settleTimeout
}
