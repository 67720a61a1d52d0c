package replica

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// IdleTimeout is how long an empty room runs before it is released. Its log can matter for 48 hours, and
// without an owner it costs only storage.
const IdleTimeout = 3 * time.Minute

// claimGrace lets the Hello or the command for which a room was claimed arrive.
const claimGrace = time.Second

// openGrace replaces claimGrace in a room that had no owner. A command needs a revision from after the claim, which
// takes several reads of the store and, with a precondition, a round trip to its sender.
const openGrace = 5 * time.Second

// segmentExpiryMargin keeps a node whose clock is ahead from deleting segments that the next owner still lists.
const segmentExpiryMargin = 5 * time.Minute

func (w *writer) isIdle() bool {
	if w.awaitsFirstCommit && w.replica.uptime-w.startedAt < openGrace {
		return false
	}
	_, hasWebhook := w.outbox.FindOldest()
	return len(w.replica.sessions) == 0 && len(w.queue) == 0 && !hasWebhook && w.replica.uptime-w.startedAt >= claimGrace
}

// startIdleWrite deletes an idle room that has nothing to remember. After IdleTimeout it reduces any other
// one's log to a snapshot, and then releases it. A closed room need not wait that long.
func (w *writer) startIdleWrite(fence store.Fence) (started bool) {
	if !w.isIdle() {
		w.busyAt = w.replica.uptime
		return false
	}
	switch {
	case w.replica.state.IsExpired(w.replica.now):
		w.write = &write{commit: store.Commit{Fence: fence}}
	case w.replica.uptime-w.busyAt < IdleTimeout && !w.replica.state.HasOnlyClosure(w.replica.now):
		return false
	case w.log.snapshotIndex != w.log.lastIndex || w.replica.state.History.HasRecentMessages():
		batch := w.replica.beginBatch()
		commit := store.Commit{Fence: fence, TrimBelow: fence.NextIndex}
		// The log outlasts the history, so its snapshot must have no message.
		addHistoryChanges(&commit, batch, w.replica.state.History, true)
		commit.Data, commit.Snapshot = batch.Batch.Encode(), batch.State.EncodeSnapshot()
		w.write = &write{commit: commit, batch: batch}
	default:
		w.write = &write{release: &store.Release{Fence: fence, ExpiresAt: w.replica.state.GetExpiry()}}
		if expiry := w.replica.state.History.GetExpiry(); !expiry.IsZero() {
			w.write.release.SegmentsExpireAt = expiry.Add(segmentExpiryMargin)
		}
	}
	w.write.startedAt = w.replica.uptime
	w.emitWrite()
	return true
}

// endIdleRoom follows a saved deletion or release.
func (w *writer) endIdleRoom(kind TransitionKind) {
	w.replica.addTransition(Transition{Kind: kind})
	w.replica.endOwnership(nil)
}
