package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// writeRetryDelay separates attempts of a write whose outcome is unknown.
	writeRetryDelay = 50 * time.Millisecond
	// stallTimeout is how long a write may be unresolved before clients are told to retry. It is
	// below the time for which a client waits for the reply to a Hello.
	stallTimeout = time.Second
	// maxUsualWriteDuration is two attempts of a write.
	maxUsualWriteDuration = 4 * time.Second
)

var errWriteStalled = protocol.Errorf(protocol.CodeRetry, "the store has not confirmed a write for %s", stallTimeout)

// write is the commit of a batch, a release or, with neither, the deletion of the room. It is repeated
// unchanged until the store has saved or refused it.
type write struct {
	commit   store.Commit
	batch    *room.BatchBuilder
	commands []command
	release  *store.Release

	startedAt, stallReportedAt, abandonedAt time.Duration
	failed                                  bool
	failedAt                                time.Duration
}

func (w *write) endsSession(hash room.SecretHash) bool {
	_, live := w.batch.State.FindSession(hash)
	return !live
}

// startWrite commits whatever has accumulated while the previous write was in flight.
func (w *writer) startWrite() {
	if w.write != nil {
		return
	}
	commit := store.Commit{Fence: store.Fence{Room: w.replica.config.Room, Epoch: w.replica.position.Epoch, NextIndex: w.log.lastIndex + 1}}
	if w.startIdleWrite(commit.Fence) {
		return
	}

	batch := w.replica.beginBatch()
	commands := w.decideCommands(batch)
	w.decideSessionChanges(batch)
	if !w.status.Degraded && !w.replica.storeStatus.IsNearlyFull {
		w.replica.qualityLog.saveIfDue(w.replica.uptime, batch)
	}
	w.appendWebhooks(batch)
	w.outbox.SaveCursor(batch, w.replica.uptime)
	if len(batch.Batch.Records) == 0 && len(batch.Batch.FinishedWebhooks) == 0 {
		w.answerCommands(commands)
		return
	}
	addHistoryChanges(&commit, batch, w.replica.state.History, false)
	batch.UpdatePendingRecording(&commit, w.replica.state)
	commit.Data, commit.ChangesVersion = batch.Batch.Encode(), batch.State.DescribeVersion() != w.replica.state.DescribeVersion()
	if w.log.isSnapshotDue() {
		commit.Snapshot = batch.State.EncodeSnapshot()
		commit.TrimBelow = w.log.findTrimIndex(w.getTrimmableSequence(batch.State))
	}
	if commit.CountBytes() > store.MaxCommitBytes {
		// The snapshot stays due, and goes with a smaller batch.
		commit.Snapshot, commit.TrimBelow = nil, 0
	}
	w.write = &write{commit: commit, batch: batch, commands: commands, startedAt: w.replica.uptime}
	w.emitWrite()
}

// getTrimmableSequence returns the last event that neither the outbox nor a session that stays live in
// next still needs.
func (w *writer) getTrimmableSequence(next room.State) uint64 {
	sequence := w.replica.state.Sequence
	if oldest, found := w.outbox.FindOldest(); found {
		sequence = oldest.Sequence - 1
	}
	for _, session := range w.replica.sessions {
		if _, live := next.FindSession(session.hash); live {
			sequence = min(sequence, session.appliedSequence)
		}
	}
	return sequence
}

func (w *writer) emitWrite() {
	switch {
	case w.write.batch != nil:
		w.replica.effects.Commit = &w.write.commit
	case w.write.release != nil:
		w.replica.effects.Release = w.write.release
	default:
		w.replica.effects.Delete = &w.write.commit.Fence
	}
}

func (w *writer) handleWriteResult(err error) {
	resolved := w.write
	switch {
	case store.IsPermanent(err):
		w.replica.fail(err)
	case errors.Is(err, store.ErrFenced):
		w.replica.endOwnership(nil)
	case err != nil:
		resolved.failed, resolved.failedAt = true, w.replica.uptime
	case resolved.release != nil:
		w.endIdleRoom(TransitionRoomReleased)
	case resolved.batch == nil:
		w.endIdleRoom(TransitionRoomDeleted)
	default:
		w.write, w.usualWriteDuration = nil, min(max(w.replica.uptime-resolved.startedAt, w.usualWriteDuration*3/4), maxUsualWriteDuration)
		w.publishCommit(resolved)
	}
}

// publishCommit makes a saved batch visible: events first, then outcomes, then ends and joins.
func (w *writer) publishCommit(saved *write) {
	w.messenger.flushLossy()
	events := saved.batch.Batch.Events()
	w.replica.state, w.replica.hasUrgentMessages = saved.batch.State, true
	w.replica.position.Index, w.awaitsFirstCommit = saved.commit.NextIndex, false
	w.replica.effects.Committed = &Committed{Position: w.replica.position, State: w.replica.state, Batch: saved.commit.Data}
	w.log.appendCommit(saved.commit, events)
	w.outbox.Append(saved.batch.Batch.Webhooks())
	for _, session := range w.replica.sessions {
		w.replica.sendEvents(session, events)
	}
	for _, command := range saved.commands {
		if command.outcome != nil {
			w.replica.sendOutcome(w.replica.findSession(command.hash), *command.outcome)
		}
	}
	w.reportEndedSessions()
	w.replica.reconcileSessions(w.replica.state.Sequence - uint64(len(events)))
	w.replica.refreshMedia(events)
	w.answerCommands(saved.commands)
}

func (w *writer) isWriteStalled() bool {
	return w.write != nil && w.replica.uptime-w.write.startedAt >= stallTimeout
}

// retryWrite repeats a write whose outcome is unknown, and tells the clients that wait behind it.
func (w *writer) retryWrite() {
	if w.write != nil && w.write.failed && w.replica.uptime-w.write.failedAt >= writeRetryDelay {
		w.write.failed = false
		w.emitWrite()
	}
	if !w.isWriteStalled() {
		return
	}
	// Unlike a request, a refused join or moderation leaves the queue. It would never commit if every write took that long.
	if w.replica.uptime-max(w.write.startedAt, w.write.abandonedAt) >= stallTimeout+w.usualWriteDuration {
		w.write.abandonedAt = w.replica.uptime
		for _, join := range w.takeWaitingJoins() {
			w.replica.sendError(join.Connection, errWriteStalled)
		}
		w.abandonModerations(errWriteStalled)
	}
	if w.replica.uptime-w.write.stallReportedAt < stallTimeout {
		return
	}
	w.write.stallReportedAt = w.replica.uptime
	for _, command := range slices.Concat(w.write.commands, w.queue) {
		if command.request != nil {
			w.replica.sendOutcome(w.replica.findSession(command.hash), protocol.Outcome{RequestID: command.request.ID, Error: errWriteStalled})
		}
	}
}
