package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// never is later than every recorded time, and leaves room for adding a timeout.
const never = time.Duration(math.MaxInt64 / 2)

type intervals []history.Interval

func isOverlapping(a, b history.Interval) bool {
	return a.Start <= b.End && b.Start <= a.End
}

func (s intervals) overlaps(start, end time.Duration) bool {
	return slices.ContainsFunc(s, func(interval history.Interval) bool {
		return isOverlapping(interval, history.Interval{Start: start, End: end})
	})
}

// listGaps returns the parts of the time from start to end that s does not cover.
func (s intervals) listGaps(start, end time.Duration) (gaps intervals) {
	for _, interval := range slices.SortedFunc(slices.Values(s), func(a, b history.Interval) int { return cmp.Compare(a.Start, b.Start) }) {
		if gapEnd := min(interval.Start, end); start < gapEnd {
			gaps = append(gaps, history.Interval{Start: start, End: gapEnd})
		}
		start = max(start, interval.End)
	}
	if start < end {
		gaps = append(gaps, history.Interval{Start: start, End: end})
	}
	return gaps
}

func (s intervals) sumDurations() (total time.Duration) {
	for _, interval := range s {
		total += interval.End - interval.Start
	}
	return total
}

// addRecoveryTime extends a fault to the packets in transit at its start, and to the recovery from it.
func addRecoveryTime(fault history.Interval) history.Interval {
	return history.Interval{Start: fault.Start - transitMargin, End: fault.End + settleTimeout}
}

func (c *roomChecker) listStoreOutages() (outages intervals) {
	for _, fault := range c.run.Faults {
		if len(fault.Members) > 0 {
			outages = append(outages, addRecoveryTime(fault.Interval))
		}
	}
	return outages
}

// isOwnerDuring reports whether one of nodes may have owned the room during interval.
func (c *roomChecker) isOwnerDuring(nodes []string, interval history.Interval) bool {
	for index, current := range c.epochs {
		tenure := history.Interval{Start: current.seenAt - transitMargin, End: never}
		if index+1 < len(c.epochs) {
			tenure.End = c.epochs[index+1].seenAt + settleTimeout
		}
		if isOverlapping(tenure, interval) && (current.node.Name == "" || slices.Contains(nodes, current.node.Name)) {
			return true
		}
	}
	return false
}

// listOutages returns the times at which an injected fault excuses the media and the negotiation of
// sessions. What the SDK reports excuses nothing. A store fault counts only together with a fault
// of a node, because the room cannot move then, or of these clients, which may have missed a move.
func (c *roomChecker) listOutages(sessions ...*history.Session) intervals {
	outages, storeOutages := listClientOutages(sessions...), c.listStoreOutages()
	for _, fault := range c.run.Faults {
		outage := addRecoveryTime(fault.Interval)
		if len(fault.Nodes) > 0 && (c.isOwnerDuring(fault.Nodes, fault.Interval) || storeOutages.overlaps(outage.Start, outage.End)) {
			outages = append(outages, outage)
		}
	}
	for index := range outages {
		for _, storeOutage := range storeOutages {
			if isOverlapping(outages[index], storeOutage) {
				outages[index].End = max(outages[index].End, storeOutage.End)
			}
		}
	}
	return outages
}

func listClientOutages(sessions ...*history.Session) (outages intervals) {
	for _, session := range sessions {
		for _, fault := range session.Faults {
			outages = append(outages, addRecoveryTime(fault.Interval))
		}
		if session.ClosedAt != 0 {
			outages = append(outages, history.Interval{Start: session.ClosedAt - transitMargin, End: never})
		}
	}
	return outages
}

// listFailovers returns the times at which the standby must forward between sessions although the store is
// down. They start settleTimeout after the crash of the owner, if that was the only recent fault of a node or of them.
func (c *roomChecker) listFailovers(sessions ...*history.Session) (periods intervals) {
	for index, crash := range c.run.Faults {
		failover := crash.Failover
		if failover == nil || failover.Room != c.Name {
			continue
		}
		period := history.Interval{Start: failover.Start + settleTimeout, End: failover.End - transitMargin}
		disturbances := listClientOutages(sessions...)
		for _, next := range c.epochs[1:] {
			disturbances = append(disturbances, history.Interval{Start: next.seenAt, End: next.seenAt + transitMargin})
		}
		for otherIndex, other := range c.run.Faults {
			if otherIndex != index && len(other.Nodes) > 0 {
				disturbances = append(disturbances, history.Interval{Start: other.Start, End: other.End + transitMargin})
			}
		}
		lacksLink := func(session *history.Session) bool { return !hasStandbyLink(session, failover) }
		if !disturbances.overlaps(failover.Start, period.End) && !slices.ContainsFunc(sessions, lacksLink) {
			periods = append(periods, period)
		}
	}
	return periods
}

// hasStandbyLink reports whether the standby had welcomed session transitMargin before the crash, and not closed that link.
func hasStandbyLink(session *history.Session, failover *history.Failover) (isLinked bool) {
	for _, received := range session.Received {
		if message := received.Value; received.URL == failover.StandbyURL && received.At < failover.Start {
			isLinked = (isLinked || message.Welcome != nil && received.At < failover.Start-transitMargin) && message.Error == nil && message.Redirect == nil
		}
	}
	return isLinked
}

// listCommitOutages returns the times at which the room's owner may be unable to commit, or is new.
func (c *roomChecker) listCommitOutages() intervals {
	outages := append(c.listOutages(), c.listStoreOutages()...)
	return append(outages, c.listMoves()...)
}

func (c *roomChecker) listMoves() (moves intervals) {
	for _, next := range c.epochs[1:] {
		moves = append(moves, addRecoveryTime(history.Interval{Start: next.seenAt, End: next.seenAt}))
	}
	return moves
}
