package owner

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// IdleTimeout is how long an empty room runs before it is released. Its log can matter for 48 hours, and
// without an owner it costs only storage.
const IdleTimeout = 3 * time.Minute

// isIdle is false for a new room until the Hello or the command for which it was claimed has had time to arrive.
func (o *Owner) isIdle() bool {
	return len(o.sessions) == 0 && len(o.queue) == 0 && len(o.outbox.pending) == 0 && o.uptime >= claimGrace
}

// startIdleWrite deletes an idle room that has nothing to remember. After IdleTimeout it reduces any other
// one's log to a snapshot, and then releases it. A closed room need not wait that long.
func (o *Owner) startIdleWrite(fence store.Fence) (started bool) {
	if !o.isIdle() {
		o.busyAt = o.uptime
		return false
	}
	switch {
	case o.state.IsExpired(o.now):
		o.write = &write{commit: store.Commit{Fence: fence}}
	case o.uptime-o.busyAt < IdleTimeout && !o.state.HasOnlyClosure(o.now):
		return false
	case o.log.snapshotIndex != o.log.lastIndex:
		batch := o.state.BeginBatch(o.config.Epoch, o.now)
		commit := store.Commit{Fence: fence, Data: batch.Batch.Encode(), Snapshot: batch.State.EncodeSnapshot(), TrimBelow: fence.NextIndex}
		o.write = &write{commit: commit, batch: batch}
	default:
		o.write = &write{release: &store.Release{Fence: fence, ExpiresAt: o.state.GetExpiry()}}
	}
	o.write.startedAt = o.uptime
	o.emitWrite()
	return true
}

// stopIdleRoom follows a saved deletion or release.
func (o *Owner) stopIdleRoom(kind TransitionKind) {
	o.addTransition(Transition{Kind: kind})
	o.stop(protocol.ServerMessage{Error: errStopped})
}
