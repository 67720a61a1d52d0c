package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// Clients need up to reportedSilence to report their owner. A standby notices sooner that a busy owner is cut off from all of
// them: its heartbeats tell that its media port is silent, its replies that it hears no client, and yet this node hears one.
// That excludes a failure on the clients' side.

const (
	// cutOffWatchDuration exceeds the time between two NodeLate.
	cutOffWatchDuration = 250 * time.Millisecond
	// pathDelayMargin is how much a client's paths to two nodes may differ in their delay.
	pathDelayMargin = 80 * time.Millisecond
	// maxCutOffSilence ends a watch. After a longer failure of their own, clients may reach the standby before the owner.
	maxCutOffSilence = time.Second
)

// cutOffWatch is the state of that check for one owner.
type cutOffWatch struct {
	watchedUntil time.Duration
	// awaitedAt is the replica.AwaitClient.ID of the current silence, and heardAt the time of the first answer. Both may be 0.
	awaitedAt, heardAt time.Duration
}

func (t *takeovers) startCutOffWatch(owner store.Node) {
	t.getSuspect(owner).cutOff.watchedUntil = t.uptime + cutOffWatchDuration
}

// recordHeardClient takes a replica.Report.HeardID of the room name.
func (t *takeovers) recordHeardClient(name string, id int64) {
	if owner := t.suspects[t.directory.getOwner(name).Owner.Incarnation]; owner != nil && id != 0 && id == int64(owner.cutOff.awaitedAt) {
		owner.cutOff.heardAt = cmp.Or(owner.cutOff.heardAt, t.uptime)
	}
}

// advanceCutOffWatch takes the reply of owner to a probe, which is nil in the previous release.
func (t *takeovers) advanceCutOffWatch(owner *suspect, reply *reachability.Reply) {
	watch := &owner.cutOff
	if t.uptime >= watch.watchedUntil || reply == nil || reply.NodeSilence >= maxCutOffSilence {
		*watch = cutOffWatch{}
		return
	}
	if reply.NodeSilence < pathDelayMargin || owner.silentSince > watch.awaitedAt {
		watch.awaitedAt, watch.heardAt = 0, 0
	}
	if reply.NodeSilence < pathDelayMargin || watch.heardAt != 0 && owner.probedAt-watch.heardAt < pathDelayMargin {
		return
	}
	watch.awaitedAt = cmp.Or(watch.awaitedAt, t.uptime)
	names := slices.Sorted(maps.Keys(t.directory.roomsByOwner[owner.node.Incarnation]))
	earlyMoves := t.listEarlyMoves(names, true) // A stalled owner would not reply.
	for _, name := range names {
		local, entry := t.replicas[name], t.directory.getOwner(name)
		switch {
		case local == nil || !local.canActivate():
		case watch.heardAt == 0:
			t.emit(SendToRoom{Room: name, Input: replica.AwaitClient{ID: int64(watch.awaitedAt)}})
		case reply.NodeSilence+TickInterval < t.getSilenceTimeout(entry) && !slices.Contains(earlyMoves, local):
			// The next probe is early enough. The two waits for pathDelayMargin have exceeded health.EarlySilenceTimeout.
		case !t.degraded && t.tryOptionalClaim(name):
			t.host.activateStandby(local, store.ClaimUnreachable)
		}
	}
}
