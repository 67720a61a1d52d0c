package cluster

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
)

// maxIsolationDuration is the lease age from which the standbys take the rooms of a running owner without the budget. It precedes
// the sweep, whose claims would make every client resume.
const maxIsolationDuration = lease.OrphanTimeout - sweepInterval

// readLeases requests the lease list, unless it has just been requested.
func (v *view) readLeases() {
	if v.leases.TryStartRead(v.now, v.uptime) {
		v.emit(ListLeases{})
	}
}

func (v *view) hasCurrentLease(node *nodeEntry) bool {
	return v.leases.IsCurrent(node.Incarnation)
}

// recordLeases reports whether a node has lapsed, or has renewed a lease that had lapsed.
func (v *view) recordLeases(result ListLeasesResult) (hasChanged bool) {
	if v.leases.RecordRead(result.Leases, result.Err); result.Err != nil {
		return false
	}
	nodes := v.directory.nodes
	lateCount := v.leases.CountLapsed(maps.Keys(nodes), lease.Timeout) - v.leases.CountLapsed(maps.Keys(nodes), lease.OrphanTimeout)
	v.isLatenessCommon = planner.IsCommon(lateCount, len(nodes))
	for incarnation, node := range nodes {
		renewedAt := v.leases.GetLastRequestTime(result.Leases[incarnation])
		if node.refusal.recordRenewal(renewedAt); !renewedAt.IsZero() {
			node.renewedAt = renewedAt
		}
		if hasLapsed := v.leases.FindLapse(incarnation, node.getLapseTimeout()) != nil; hasLapsed != node.hasLapsed {
			node.hasLapsed, hasChanged = hasLapsed, true
		}
	}
	return hasChanged
}

func (input ListLeasesResult) applyTo(a *Agent) {
	if a.recordLeases(input) {
		a.handleNodesChange()
	}
	a.takeovers.claimFromIsolatedOwners()
}

// getLapseTimeout returns the lease age from which the node takes no rooms. That replaces every standby on it, so a
// short gap counts only with a second sign of a failure.
func (n *nodeEntry) getLapseTimeout() time.Duration {
	switch {
	case n.isHeard:
		return maxIsolationDuration
	case n.isSuspected:
		return lease.Timeout
	default:
		return lease.OutageTimeout
	}
}
