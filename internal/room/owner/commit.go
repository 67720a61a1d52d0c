package owner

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
)

// write is the commit of a batch, a release or, with neither, the deletion of the room. It is repeated
// unchanged until the store has saved or refused it.
type write struct {
	commit   store.Commit
	batch    *room.BatchBuilder
	commands []command
	release  *store.Release

	startedAt, stallReportedAt time.Duration
	failed                     bool
	failedAt                   time.Duration
}

func (w *write) endsSession(hash room.SecretHash) bool {
	_, live := w.batch.State.FindSession(hash)
	return !live
}

// startWrite commits whatever has accumulated while the previous write was in flight.
func (o *Owner) startWrite() {
	if o.write != nil || o.incoming.phase == protocol.HandoverPrepare {
		return
	}
	commit := store.Commit{Fence: store.Fence{Room: o.config.Room, Epoch: o.config.Epoch, NextIndex: o.log.lastIndex + 1}}
	if !o.incoming.holdsChanges && o.startIdleWrite(commit.Fence) {
		return
	}

	batch := o.state.BeginBatch(o.config.Epoch, o.now)
	commands := o.decideCommands(batch)
	if !o.incoming.holdsChanges {
		o.decideSessionChanges(batch)
	}
	o.appendWebhooks(batch)
	o.saveDeliveryCursor(batch)
	if len(batch.Batch.Records) == 0 {
		o.answerCommands(commands)
		return
	}
	commit.Data = batch.Batch.Encode()
	if o.log.isSnapshotDue() {
		commit.Snapshot = batch.State.EncodeSnapshot()
		commit.TrimBelow = o.log.findTrimIndex(o.getTrimmableSequence(batch.State))
	}
	o.write = &write{commit: commit, batch: batch, commands: commands, startedAt: o.uptime}
	o.emitWrite()
}

// getTrimmableSequence returns the last event that neither the outbox nor a session that stays live in
// next still needs.
func (o *Owner) getTrimmableSequence(next room.State) uint64 {
	sequence := o.state.Sequence
	if len(o.outbox.pending) > 0 {
		sequence = o.outbox.pending[0].Sequence - 1
	}
	for _, session := range o.sessions {
		if _, live := next.FindSession(session.hash); live {
			sequence = min(sequence, session.appliedSequence)
		}
	}
	return sequence
}

func (o *Owner) emitWrite() {
	switch {
	case o.write.batch != nil:
		o.effects.Commit = &o.write.commit
	case o.write.release != nil:
		o.effects.Release = o.write.release
	default:
		o.effects.Delete = &o.write.commit.Fence
	}
}

func (o *Owner) handleWriteResult(err error) {
	resolved := o.write
	if err != nil && !errors.Is(err, store.ErrFenced) && !store.IsPermanent(err) {
		resolved.failed, resolved.failedAt = true, o.uptime
		return
	}
	o.write = nil
	switch {
	case err != nil:
		if store.IsPermanent(err) {
			o.effects.Failure = err
		} else if resolved.batch != nil {
			o.addTransition(Transition{Kind: TransitionStaleWriteRefused})
		}
		// Stopping answers the refused commands together with the queued ones.
		o.queue = append(o.queue, resolved.commands...)
		o.stop(protocol.ServerMessage{Error: errStopped})
	case resolved.release != nil:
		o.stopIdleRoom(TransitionRoomReleased)
	case resolved.batch == nil:
		o.stopIdleRoom(TransitionRoomDeleted)
	case o.finalMessage == nil:
		o.publishCommit(resolved)
	case o.isTableFrozen():
		o.updateFrozenTable(resolved.batch.State)
	}
}

// publishCommit makes a saved batch visible: events first, then outcomes, then ends and joins.
func (o *Owner) publishCommit(saved *write) {
	events := saved.batch.Batch.Events()
	o.state, o.hasUrgentMessages = saved.batch.State, true
	o.log.appendCommit(saved.commit, events)
	o.outbox.pending = append(o.outbox.pending, saved.batch.Batch.Webhooks()...)
	for _, session := range o.sessions {
		visibleCount := uint64(len(events))
		if ended, hasEnded := o.state.FindEndedSession(session.hash); hasEnded {
			visibleCount -= o.state.Sequence - ended.LastSequence
		}
		o.sendEvents(session, events[:visibleCount])
	}
	for _, command := range saved.commands {
		if command.outcome != nil {
			o.sendOutcome(o.findSession(command.hash), *command.outcome)
		}
	}
	o.removeEndedSessions()
	o.addNewSessions(o.state.Sequence - uint64(len(events)))
	o.refreshMedia(events)
	o.answerCommands(saved.commands)
}

func (o *Owner) isWriteStalled() bool {
	return o.write != nil && o.uptime-o.write.startedAt >= stallTimeout
}

// retryWrite repeats a write whose outcome is unknown, and tells the clients that wait behind it.
func (o *Owner) retryWrite() {
	if o.write != nil && o.write.failed && o.uptime-o.write.failedAt >= writeRetryDelay {
		o.write.failed = false
		o.emitWrite()
	}
	if o.finalMessage != nil || !o.isWriteStalled() || o.uptime-o.write.stallReportedAt < stallTimeout {
		return
	}
	o.write.stallReportedAt = o.uptime
	retry := protocol.Errorf(protocol.CodeRetry, "the store has not confirmed a write for %s", stallTimeout)
	for _, join := range o.takeWaitingJoins() {
		o.sendError(join.Connection, retry)
	}
	o.abandonModerations(retry)
	for _, command := range slices.Concat(o.write.commands, o.queue) {
		if command.request != nil {
			o.sendOutcome(o.findSession(command.hash), protocol.Outcome{RequestID: command.request.ID, Error: retry})
		}
	}
}
