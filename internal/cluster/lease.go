package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	renewInterval = 100 * time.Millisecond
	// leaseTimeout is how long a lease may go without a renewal before a client can have its rooms
	// taken over. It is below the client's silence timeout, so a held Hello need not wait for it.
	leaseTimeout = 400 * time.Millisecond
	// orphanTimeout is the same for rooms that no client asks for.
	orphanTimeout = 5 * time.Second
	// degradedTimeout is how long the node's own renewals may fail before it tells its clients.
	degradedTimeout = 600 * time.Millisecond
	// A node judges other leases only after its own renewals have committed with no gap above
	// maxRenewalGap for stablePeriod. A store stall stops all leases, and must not move any room.
	maxRenewalGap = 300 * time.Millisecond
	stablePeriod  = 2 * time.Second
)

// ownLease is the recent history of the node's own renewals. It converts an age into a store
// revision, so that no two clocks are ever compared.
type ownLease struct {
	nextRenewalAt time.Duration
	renewals      []renewal // oldest first, back to orphanTimeout
	// lastConfirmedTime is not on the run clock, so that the node's own pause counts as a gap.
	lastConfirmedTime time.Time
	stableSince       time.Duration
}

type renewal struct {
	requestedAt time.Time
	confirmedAt time.Duration
	revision    int64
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
	if now.Sub(l.lastConfirmedTime) > maxRenewalGap {
		l.stableSince = uptime
	}
	l.lastConfirmedTime = now
	l.renewals = append(l.renewals, renewal{requestedAt: result.RequestedAt, confirmedAt: uptime, revision: result.Revision})
	for len(l.renewals) > 1 && uptime-l.renewals[1].confirmedAt >= orphanTimeout {
		l.renewals = l.renewals[1:]
	}
}

// getLastRequestTime returns when the last renewal at or below revision was requested, or the zero time.
func (l *ownLease) getLastRequestTime(revision int64) time.Time {
	for _, renewal := range slices.Backward(l.renewals) {
		if renewal.revision <= revision {
			return renewal.requestedAt
		}
	}
	return time.Time{}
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

// getLapseRevision returns a revision that is at least age old: a lease below it has not been renewed
// for that long, although this node's was. It returns 0, below which no lease is, if the node cannot tell.
func (a *Agent) getLapseRevision(age time.Duration) int64 {
	if !a.lease.hasBeenStable(a.now, a.uptime, stablePeriod) {
		return 0
	}
	return a.lease.getRevisionAt(a.uptime - age)
}

// leaseList is the last read of all leases.
type leaseList struct {
	read poll
	// requestedLimits were computed when the read in flight was requested, and limits when that of
	// revisions was. A limit from after the read would make a healthy lease look lapsed.
	requestedLimits, limits lapseLimits
	revisions               map[string]int64
}

// lapseLimits are the revisions below which a lease counts as lapsed.
type lapseLimits struct {
	// lease and orphan are the results of getLapseRevision for leaseTimeout and orphanTimeout.
	lease, orphan int64
	// silent is for an owner that does not answer probes either. It is leaseTimeout old, also after a store stall.
	silent int64
}

// readLeases requests the lease list, unless it was requested less than renewInterval ago.
func (a *Agent) readLeases() {
	if a.leases.read.tryStart(a.uptime, renewInterval) {
		a.leases.requestedLimits = lapseLimits{
			lease: a.getLapseRevision(leaseTimeout), orphan: a.getLapseRevision(orphanTimeout),
			silent: a.lease.getRevisionAt(a.uptime - leaseTimeout),
		}
		a.emit(ListLeases{})
	}
}

func (a *Agent) handleListLeasesResult(result ListLeasesResult) {
	a.leases.read.finish()
	if result.Err != nil {
		a.leases.limits = lapseLimits{}
		return
	}
	a.leases.revisions, a.leases.limits = result.Leases, a.leases.requestedLimits
	hasChanged := false
	for incarnation, node := range a.directory.nodes {
		renewedAt := a.lease.getLastRequestTime(result.Leases[incarnation])
		if node.refusal.recordRenewal(renewedAt); !renewedAt.IsZero() {
			node.renewedAt = renewedAt
		}
		if hasLapsed := a.leases.findLapse(incarnation, a.leases.limits.lease) != nil; hasLapsed != node.hasLapsed {
			node.hasLapsed, hasChanged = hasLapsed, true
		}
	}
	if hasChanged {
		a.handleNodesChange()
	}
}

// findLapse returns the condition under which to act against an incarnation whose lease was below
// limit, or nil if it was not. The store evaluates the condition again.
func (l *leaseList) findLapse(incarnation string, limit int64) *store.Lapse {
	if l.revisions[incarnation] >= limit {
		return nil
	}
	return &store.Lapse{Incarnation: incarnation, Revision: limit}
}
