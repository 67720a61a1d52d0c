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
	// maxBatchCommands keeps a batch and a snapshot together below the store's request size.
	maxBatchCommands = 128
	// writeRetryDelay separates attempts of a write whose outcome is unknown.
	writeRetryDelay = 50 * time.Millisecond
	// stallTimeout is how long a write may be unresolved before clients are told to retry. It is
	// below the time for which a client waits for the reply to a Hello.
	stallTimeout = time.Second
)

// command is a join or a request that has not committed.
type command struct {
	hash    room.SecretHash
	join    *Attach
	request *protocol.Request
	// outcome is set once the request is decided.
	outcome *protocol.Outcome
}

// write is a commit or, without a batch, the deletion of the room. It is repeated unchanged until
// the store has saved or refused it.
type write struct {
	commit   store.Commit
	batch    *room.BatchBuilder
	commands []command

	startedAt, stallReportedAt time.Duration
	failed                     bool
	failedAt                   time.Duration
}

func (w *write) endsSession(hash room.SecretHash) bool {
	_, live := w.batch.State.FindSession(hash)
	return !live
}

func (o *Owner) handleRequest(session *session, request protocol.Request) {
	stored, _ := o.state.FindSession(session.hash)
	switch {
	case session.connection == nil:
		// An earlier request of the same Hello was invalid.
	case request.ID <= session.lastQueuedID:
		// Without a stored outcome the request is uncommitted, or a copy so old that the client
		// has had the outcome.
		if outcome, found := stored.FindOutcome(request.ID); found {
			o.sendOutcome(session, outcome)
		}
	case request.ID != session.lastQueuedID+1:
		o.closeConnection(session, protocol.Errorf(protocol.CodeInvalidMessage,
			"request id is %d, expected %d", request.ID, session.lastQueuedID+1))
	case request.ID > stored.LastRequestID()+protocol.MaxPendingRequests:
		o.closeConnection(session, protocol.Errorf(protocol.CodeInvalidMessage,
			"more than %d requests are without an outcome", protocol.MaxPendingRequests))
	default:
		session.lastQueuedID = request.ID
		o.queue = append(o.queue, command{hash: session.hash, request: &request})
	}
}

// startWrite commits whatever has accumulated while the previous write was in flight.
func (o *Owner) startWrite() {
	if o.write != nil || o.incoming.holdsChanges {
		return
	}
	commit := store.Commit{Fence: store.Fence{Room: o.config.Room, Epoch: o.config.Epoch, NextIndex: o.log.lastIndex + 1}}
	// A new room is empty until the Hello for which it was claimed arrives.
	if len(o.queue) == 0 && o.uptime >= claimGrace && o.state.IsClosed(o.now) {
		o.write = &write{commit: commit, startedAt: o.uptime}
		o.emitWrite()
		return
	}

	batch := o.state.BeginBatch(o.config.Epoch, o.now)
	commands := o.decideCommands(batch)
	o.decideSessionChanges(batch)
	if len(batch.Batch.Records) == 0 {
		o.attachJoins(commands)
		return
	}
	commit.Data = batch.Batch.Encode()
	if o.log.isSnapshotDue() {
		commit.Snapshot = batch.State.EncodeSnapshot()
		commit.TrimBelow = o.log.findTrimIndex(o.getMinAppliedSequence(batch.State))
	}
	o.write = &write{commit: commit, batch: batch, commands: commands, startedAt: o.uptime}
	o.emitWrite()
}

// decideCommands moves commands from the queue into batch.
func (o *Owner) decideCommands(batch *room.BatchBuilder) []command {
	count := min(len(o.queue), maxBatchCommands)
	commands := slices.Clone(o.queue[:count])
	o.queue = slices.Delete(o.queue, 0, count)
	for index, command := range commands {
		if command.join != nil {
			batch.Join(command.hash, command.join.Claims, *command.join.Hello.Join)
		} else if outcome, decided := batch.Request(command.hash, *command.request); decided {
			commands[index].outcome = &outcome
		}
	}
	return commands
}

// getMinAppliedSequence returns the last event that all sessions that stay live in next have applied.
func (o *Owner) getMinAppliedSequence(next room.State) uint64 {
	sequence := o.state.Sequence
	for _, session := range o.sessions {
		if _, live := next.FindSession(session.hash); live {
			sequence = min(sequence, session.appliedSequence)
		}
	}
	return sequence
}

func (o *Owner) emitWrite() {
	if o.write.batch == nil {
		o.effects.Delete = &o.write.commit.Fence
	} else {
		o.effects.Commit = &o.write.commit
	}
}

func (o *Owner) handleWriteResult(err error) {
	resolved := o.write
	if err != nil && !errors.Is(err, store.ErrFenced) {
		resolved.failed, resolved.failedAt = true, o.uptime
		return
	}
	o.write = nil
	switch {
	case err != nil:
		if resolved.batch != nil {
			o.addNotice(Notice{Kind: NoticeStaleWriteRefused})
		}
		o.stop(protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeRetry, "node no longer owns the room")})
	case resolved.batch == nil:
		o.addNotice(Notice{Kind: NoticeRoomDeleted})
		o.stop(protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeRetry, "room was deleted")})
	case o.finalMessage == nil:
		o.publishCommit(resolved)
	}
}

// publishCommit makes a saved batch visible: events first, then outcomes, then ends and joins.
func (o *Owner) publishCommit(saved *write) {
	events := saved.batch.Batch.Events()
	o.state = saved.batch.State
	o.log.appendCommit(saved.commit, events)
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
	o.attachJoins(saved.commands)
}

// attachJoins answers the joins among commands, whose sessions or refusals are now in the state.
func (o *Owner) attachJoins(commands []command) {
	for _, command := range commands {
		if command.join != nil {
			o.handleAttach(*command.join)
		}
	}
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
	for _, command := range slices.Concat(o.write.commands, o.queue) {
		if command.request != nil {
			o.sendOutcome(o.findSession(command.hash), protocol.Outcome{RequestID: command.request.ID, Error: retry})
		}
	}
}

// takeWaitingJoins returns the joins whose connections have not been answered, and leaves answering
// them to the caller. Those in flight may still commit, and a retry then finds the session.
func (o *Owner) takeWaitingJoins() []*Attach {
	return o.takeJoins(func(*Attach) bool { return true })
}

func (o *Owner) takeJoins(matches func(*Attach) bool) []*Attach {
	var joins []*Attach
	take := func(command command) bool {
		if command.join == nil || !matches(command.join) {
			return false
		}
		joins = append(joins, command.join)
		return true
	}
	if o.write != nil {
		o.write.commands = slices.DeleteFunc(o.write.commands, take)
	}
	o.queue = slices.DeleteFunc(o.queue, take)
	return joins
}
