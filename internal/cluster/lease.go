package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/store"
)

// The age of another node's lease is measured on the store clock, which runs only while this node's own renewals
// commit. A stall of the store, or a pause of this node, therefore ages no lease.
const (
	renewInterval = 100 * time.Millisecond
	// maxRenewalGap is the longest time between two confirmed renewals that the store clock counts in full.
	maxRenewalGap = 300 * time.Millisecond

	// leaseTimeout is the age from which a client can have a room taken from an owner that shows no sign of running.
	// It is below the client's silence timeout, so a held Hello need not wait for it.
	leaseTimeout = 400 * time.Millisecond
	// liveLeaseTimeout is the age from which the standbys take the rooms of a running owner, within the budget.
	liveLeaseTimeout = 2 * time.Second
	// maxIsolationDuration is the age from which they need no budget. It precedes the sweep, whose claims would make
	// every client resume.
	maxIsolationDuration = orphanTimeout - sweepInterval
	// orphanTimeout is the age from which the sweep takes the remaining rooms.
	orphanTimeout = 5 * time.Second
	// renewalRetention also covers the duration of a read of the leases.
	renewalRetention = 2 * orphanTimeout

	// degradedTimeout is how long the node's own renewals may fail before the node counts as degraded.
	degradedTimeout = 600 * time.Millisecond
)

// ownLease is the recent history of the node's own renewals. It converts a store revision into an age, so that
// no two nodes' clocks are ever compared.
type ownLease struct {
	nextRenewalAt time.Duration
	renewals      []renewal // oldest first
	// lastConfirmedTime is not on the run clock, so that the node's own pause counts as a gap.
	lastConfirmedTime time.Time
	stableSince       time.Duration
	// storeTime is the store clock at lastConfirmedTime.
	storeTime time.Duration
}

type renewal struct {
	requestedAt time.Time
	// confirmedAt is on the run clock, and storeTime is the same instant on the store clock.
	confirmedAt, storeTime time.Duration
	revision               int64
	latency                time.Duration
}

func (a *Agent) renewLease() {
	if a.uptime >= a.lease.nextRenewalAt {
		a.lease.nextRenewalAt = max(a.lease.nextRenewalAt, a.uptime-TickInterval/2) + renewInterval
		a.emit(RenewLease{Incarnation: a.self.Incarnation, RequestedAt: a.now})
	}
}

func (l *ownLease) recordRenewal(now time.Time, uptime time.Duration, result RenewLeaseResult) {
	if len(l.renewals) > 0 && result.Revision <= l.renewals[len(l.renewals)-1].revision {
		return
	}
	gap := now.Sub(l.lastConfirmedTime)
	if gap > maxRenewalGap {
		gap, l.stableSince = renewInterval, uptime
	}
	l.lastConfirmedTime, l.storeTime = now, l.storeTime+gap
	l.renewals = append(l.renewals, renewal{requestedAt: result.RequestedAt, confirmedAt: uptime, storeTime: l.storeTime, revision: result.Revision, latency: now.Sub(result.RequestedAt)})
	for l.storeTime-l.renewals[0].storeTime > renewalRetention {
		l.renewals = l.renewals[1:]
	}
}

// getRoundTrip returns the lowest latency of the recent renewals, which a busy store does not raise, or 0.
func (l *ownLease) getRoundTrip() (lowest time.Duration) {
	const sampleCount = 20
	for _, renewal := range l.renewals[max(len(l.renewals)-sampleCount, 0):] {
		lowest = min(cmp.Or(lowest, renewal.latency), renewal.latency)
	}
	return lowest
}

// countRenewalsUpTo returns the number of retained renewals at or below revision.
func (l *ownLease) countRenewalsUpTo(revision int64) int {
	index, isFound := slices.BinarySearchFunc(l.renewals, revision, func(r renewal, revision int64) int { return cmp.Compare(r.revision, revision) })
	if isFound {
		index++
	}
	return index
}

// getLastRequestTime returns when the last renewal at or below revision was requested, or the zero time.
func (l *ownLease) getLastRequestTime(revision int64) time.Time {
	if count := l.countRenewalsUpTo(revision); count > 0 {
		return l.renewals[count-1].requestedAt
	}
	return time.Time{}
}

// getAge returns a lower bound of the age that revision had at storeTime.
func (l *ownLease) getAge(revision int64, storeTime time.Duration) time.Duration {
	if count := l.countRenewalsUpTo(revision); count < len(l.renewals) {
		return max(storeTime-l.renewals[count].storeTime, 0)
	}
	return 0
}

// readStoreClock returns the store clock at the time now.
func (l *ownLease) readStoreClock(now time.Time) time.Duration {
	return l.storeTime + min(now.Sub(l.lastConfirmedTime), renewInterval)
}

// getRevisionAt returns the revision of the last renewal that was confirmed by uptime, or 0.
func (l *ownLease) getRevisionAt(uptime time.Duration) int64 {
	for _, renewal := range slices.Backward(l.renewals) {
		if renewal.confirmedAt <= uptime {
			return renewal.revision
		}
	}
	return 0
}

// hasBeenStable reports whether the renewals of the last duration had no gap above maxRenewalGap.
func (l *ownLease) hasBeenStable(now time.Time, uptime, duration time.Duration) bool {
	return now.Sub(l.lastConfirmedTime) <= maxRenewalGap && uptime-l.stableSince >= duration
}

func (a *Agent) isLeaseFailing() bool {
	renewals := a.lease.renewals
	return len(renewals) == 0 || a.uptime-renewals[len(renewals)-1].confirmedAt >= degradedTimeout
}

// leaseList is the last read of all leases.
type leaseList struct {
	read poll
	// requestedAt is the store clock at the request of the read in flight. Ages refer to the request, because a
	// later time would make a healthy lease look lapsed.
	requestedAt time.Duration
	// byIncarnation is empty after a failed read. absent stands for every lease that the read did not find.
	byIncarnation map[string]otherLease
	absent        otherLease
	// isLatenessCommon tells that so many leases were late that the cause is probably in the store or the network.
	isLatenessCommon bool
}

type otherLease struct {
	revision int64
	age      time.Duration
}

// readLeases requests the lease list, unless it was requested less than renewInterval ago.
func (a *Agent) readLeases() {
	if a.leases.read.tryStart(a.uptime, renewInterval) {
		a.leases.requestedAt = a.lease.readStoreClock(a.now)
		a.emit(ListLeases{})
	}
}

func (l *leaseList) recordRead(result ListLeasesResult, own *ownLease, nodes map[string]*nodeEntry) {
	l.read.finish()
	l.byIncarnation, l.absent = make(map[string]otherLease, len(result.Leases)), otherLease{}
	if result.Err != nil {
		return
	}
	l.absent.age = own.getAge(0, l.requestedAt)
	for incarnation, revision := range result.Leases {
		l.byIncarnation[incarnation] = otherLease{revision: revision, age: own.getAge(revision, l.requestedAt)}
	}
	lateCount := l.countLapsed(nodes, leaseTimeout) - l.countLapsed(nodes, orphanTimeout)
	l.isLatenessCommon = planner.IsCommon(lateCount, len(nodes))
}

func (a *Agent) handleListLeasesResult(result ListLeasesResult) {
	if a.leases.recordRead(result, &a.lease, a.directory.nodes); result.Err != nil {
		return
	}
	hasChanged := false
	for incarnation, node := range a.directory.nodes {
		renewedAt := a.lease.getLastRequestTime(result.Leases[incarnation])
		if node.refusal.recordRenewal(renewedAt); !renewedAt.IsZero() {
			node.renewedAt = renewedAt
		}
		if hasLapsed := a.leases.getLease(incarnation).age >= node.getLapseTimeout(); hasLapsed != node.hasLapsed {
			node.hasLapsed, hasChanged = hasLapsed, true
		}
	}
	if hasChanged {
		a.handleNodesChange()
	}
	a.claimFromIsolatedOwners()
}

// getLapseTimeout returns the lease age from which the node takes no rooms. That replaces every standby on it, so a
// short gap counts only with a second sign of a failure.
func (n *nodeEntry) getLapseTimeout() time.Duration {
	switch {
	case n.isHeard:
		return maxIsolationDuration
	case n.isSuspected:
		return leaseTimeout
	default:
		return liveLeaseTimeout
	}
}

// isCurrent reports whether the lease of node was younger than leaseTimeout, or had not been written yet. Only such
// a node is a good target for a room.
func (l *leaseList) isCurrent(node *nodeEntry) bool {
	return l.byIncarnation[node.Incarnation].age < leaseTimeout
}

func (l *leaseList) getLease(incarnation string) otherLease {
	return cmp.Or(l.byIncarnation[incarnation], l.absent)
}

// findLapse returns the condition under which to act against an incarnation whose lease had at least minAge,
// or nil if it had not. The store refuses the action if the lease has been renewed since the read.
func (l *leaseList) findLapse(incarnation string, minAge time.Duration) *store.Lapse {
	if lease := l.getLease(incarnation); lease.age >= minAge {
		return &store.Lapse{Incarnation: incarnation, Revision: lease.revision + 1}
	}
	return nil
}

// countLapsed counts the nodes whose leases had at least minAge.
func (l *leaseList) countLapsed(nodes map[string]*nodeEntry, minAge time.Duration) (count int) {
	for incarnation := range nodes {
		if l.getLease(incarnation).age >= minAge {
			count++
		}
	}
	return count
}
