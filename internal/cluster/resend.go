package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

// A standby that continues its clients' transports resends their outage at once. It uses their second links instead
// unless it has evident capacity for that. journal/decisions/moving-transport.md has the measurements.
const (
	// resendLoadFactor is the load of a room whose transports have just moved, relative to its usual one: its media, the
	// outage's, and the copies of that on long paths.
	resendLoadFactor = 3
	// One sample with withheld packets may show only the reduction of the cameras that precedes a large takeover.
	minSheddingSampleCount = 2
	// commonFailureWindow is the time within which the failures of two nodes count as one, such as a zone's.
	commonFailureWindow = time.Second
)

// sheddingHistory counts the latest consecutive samples in which the node has withheld packets or reduced its cameras.
type sheddingHistory struct {
	shedPackets uint64
	sampleCount int
}

func (h *sheddingHistory) recordSample(shedPackets uint64) {
	if h.sampleCount++; shedPackets == h.shedPackets {
		h.sampleCount = 0
	}
	h.shedPackets = shedPackets
}

// canResendOutages reports whether the node has the spare capacity to continue the transports of those standbys that can activate.
// They have one owner.
func (l *loadTracker) canResendOutages(standbys []*localReplica) bool {
	load, owner := l.getExpectedLoad(), ""
	for _, local := range standbys {
		if local.canActivate() {
			load, owner = load+resendLoadFactor*l.predictRoomLoad(local.id.Room), l.directory.getOwner(local.id.Room).Owner.Incarnation
		}
	}
	return !l.overloaded && l.shedding.sampleCount < minSheddingSampleCount && load <= l.getCapacity() && !l.hasOtherNodeFailed(owner)
}

// hasOtherNodeFailed reports whether any node but incarnation has just become silent. A zone's survivors need all of their
// capacity for its rooms, and do not know that of their links before they exceed it.
func (v *view) hasOtherNodeFailed(incarnation string) bool {
	for _, node := range v.directory.nodes {
		isSuspected := node.isSuspected && !node.isStuttering && v.now.Sub(node.suspectedAt) < commonFailureWindow
		silence := v.uptime - node.lateSince
		if node.Incarnation != incarnation && (isSuspected || node.isLate && silence >= health.EarlySilenceTimeout && silence < commonFailureWindow) {
			return true
		}
	}
	return false
}

// mayMoveTransports reports whether a standby that activates now can expect to forward and to claim.
func (v *view) mayMoveTransports() bool { return !v.degraded && v.permit.IsValid(v.now) }

// listEarlyMoves takes rooms of one owner, and returns the standbys that wait only health.EarlySilenceTimeout for it. Unless
// isFailureLikely, those are the ones whose move usually costs no keyframe and no packet. There is none while any node stalls.
func (t *takeovers) listEarlyMoves(names []string, isFailureLikely bool) (standbys []*localReplica) {
	for _, name := range names {
		if local := t.replicas[name]; local != nil && local.canActivate() {
			standbys = append(standbys, local)
		}
	}
	if t.directory.stallingCount > 0 || t.stalls.hasRecentStall(t.now) || !t.mayMoveTransports() || !t.load.canResendOutages(standbys) {
		return nil
	}
	return slices.DeleteFunc(standbys, func(local *localReplica) bool {
		return !isFailureLikely && !local.report.ExpectsMove || local.report.HasSingleLinkClient ||
			t.getSilenceTimeout(t.directory.getOwner(local.id.Room)) != health.SilenceTimeout
	})
}
