package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxBatchRecords is the size at which a batch takes no further command. It keeps a batch and a
// snapshot together below the store's request size.
const maxBatchRecords = 128

// command is a join, a request or a moderation that has not committed.
type command struct {
	// hash and identity are those of a join or a request. The backend's data has backendIdentity.
	hash     room.SecretHash
	identity string

	join       *Attach
	request    *protocol.Request
	moderation *Moderate

	// queuedAt is when the command arrived, and heartbeatAt when a join arrived or was last sent a heartbeat.
	queuedAt, heartbeatAt time.Duration
	// outcome is set once the request is decided, and result once the moderation is.
	outcome *protocol.Outcome
	result  room.ModerationResult
}

func (c command) changesTracks() bool {
	return c.join != nil || c.request != nil && (c.request.Action == protocol.ActionPublish || c.request.Action == protocol.ActionUnpublish)
}

func (c command) changesGroups() bool {
	return c.request != nil && c.request.Action == protocol.ActionEnterGroup || c.moderation != nil && c.moderation.Command.Action.ChangesGroups()
}

// addsStream reports whether c may start a stream if it is applied to state.
func (c command) addsStream(state room.State) bool {
	if c.moderation != nil {
		return state.WouldSubscribe(c.moderation.Command) || c.changesGroups() && !state.HasReceipt(c.moderation.Command.IdempotencyKey)
	}
	return c.changesGroups() || c.request != nil && (c.request.Action == protocol.ActionPublish || c.request.Action == protocol.ActionSubscribe)
}

func (w *writer) handleRequest(session *session, request protocol.Request) {
	stored, _ := w.replica.state.FindSession(session.hash)
	switch {
	case session.connection == nil:
		// An earlier request of the same Hello was invalid.
	case request.ID <= session.lastQueuedID:
		// Without a stored outcome the request is uncommitted, or a copy so old that the client
		// has had the outcome.
		if outcome, found := stored.FindOutcome(request.ID); found {
			w.replica.sendOutcome(session, outcome)
		}
	case request.ID != session.lastQueuedID+1 && session.connection.isPromoted:
		// An earlier writer dropped the requests before it. The client sends them all again after the Welcome.
	case request.ID != session.lastQueuedID+1:
		w.replica.closeConnection(session, protocol.Errorf(protocol.CodeInvalidMessage,
			"request id is %d, expected %d", request.ID, session.lastQueuedID+1))
	case request.ID > stored.LastRequestID()+protocol.MaxPendingRequests:
		w.replica.closeConnection(session, protocol.Errorf(protocol.CodeInvalidMessage,
			"more than %d requests are without an outcome", protocol.MaxPendingRequests))
	default:
		session.lastQueuedID = request.ID
		w.queue = append(w.queue, command{hash: session.hash, identity: session.identity, request: &request, queuedAt: w.replica.uptime})
	}
}

// decideCommands moves commands from the queue into batch. Those of an identity that has exceeded
// its rate or its share of the outbox stay queued, in their order, as do joins and new streams just before a handover.
// Moderations have no identity here, so they all keep their order.
func (w *writer) decideCommands(batch *room.BatchBuilder) (decided []command) {
	blockedIdentities := map[string]bool{}
	w.queue = slices.DeleteFunc(w.queue, func(command command) bool {
		if len(batch.Batch.Records) >= maxBatchRecords || blockedIdentities[command.identity] || command.needsLaterBatch(batch) ||
			w.limiter.isExhausted(command.identity, w.replica.uptime) || w.isHeldForHandover(batch.State, command) ||
			w.outbox.IsThrottled(command.identity, w.replica.now) {
			blockedIdentities[command.identity] = true
			return false
		}
		w.decideCommand(batch, &command)
		w.appendWebhooks(batch)
		decided = append(decided, command)
		return true
	})
	return decided
}

func (w *writer) decideCommand(batch *room.BatchBuilder, command *command) {
	switch {
	case command.carriesData():
		// Accepted data has its own rate. A rejection costs a commit, like that of any request.
		if w.messenger.decideData(batch, command); command.outcome != nil && command.outcome.Error != nil {
			w.limiter.chargeCost(command.identity, minimumCost, w.replica.uptime)
		}
	case command.moderation != nil:
		command.result = batch.Moderate(command.moderation.Command)
	case command.join != nil:
		w.decideJoin(batch, command)
	default:
		if outcome, decided := w.decideRequest(batch, command); decided {
			command.outcome = &outcome
			w.limiter.chargeCost(command.identity, getRequestCost(command.request.Action, outcome), w.replica.uptime)
		}
	}
}

// decideJoin answers a refusal above the identity's rate with retry, because a final answer needs a commit.
func (w *writer) decideJoin(batch *room.BatchBuilder, command *command) {
	claims, join := command.join.Claims, *command.join.Hello.Join
	if batch.WouldRefuseJoin(command.hash, claims, join) {
		if w.refusalLimiter.isExhausted(command.identity, w.replica.uptime) {
			w.replica.sendError(command.join.Connection, errTooManyRefusals)
			command.join = nil
			return
		}
		w.refusalLimiter.chargeCost(command.identity, joinCost, w.replica.uptime)
	} else if w.mayReplaceLaterSession(batch.State, command) {
		w.replica.sendError(command.join.Connection, errOutdatedJoin)
		command.join = nil
		return
	}
	if batch.Join(command.hash, claims, join) {
		w.limiter.chargeCost(command.identity, joinCost, w.replica.uptime)
	}
}

func (w *writer) decideRequest(batch *room.BatchBuilder, command *command) (outcome protocol.Outcome, decided bool) {
	if command.request.Action == protocol.ActionPublish && w.limiter.rejectsPublish(command.identity, w.replica.uptime) {
		return batch.RejectRequest(command.hash, command.request.ID, errRateLimited)
	}
	return batch.Request(command.hash, *command.request)
}

// sendJoinHeartbeats keeps the clients whose joins wait from timing out.
func (w *writer) sendJoinHeartbeats() {
	send := func(commands []command) {
		for index, command := range commands {
			if command.join != nil && w.replica.uptime-command.heartbeatAt >= protocol.HelloHeartbeatInterval {
				commands[index].heartbeatAt = w.replica.uptime
				w.replica.sendMessage(command.join.Connection, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
			}
		}
	}
	send(w.queue)
	if w.write != nil {
		send(w.write.commands)
	}
}

// answerCommands answers the joins and moderations among commands, whose results are now in the state.
func (w *writer) answerCommands(commands []command) {
	for _, command := range commands {
		if command.join != nil {
			w.replica.handleAttach(*command.join)
		} else if command.moderation != nil {
			w.replyToModeration(command.moderation, command.result)
		}
	}
}

// takeWaitingJoins returns the joins whose connections have not been answered, and leaves answering
// them to the caller. Those in flight may still commit, and a retry then finds the session.
func (w *writer) takeWaitingJoins() (joins []*Attach) {
	for _, command := range w.takeCommands(func(command command) bool { return command.join != nil }) {
		joins = append(joins, command.join)
	}
	return joins
}

// takeCommands removes and returns the commands that match, whether in flight or queued.
func (w *writer) takeCommands(matches func(command) bool) (taken []command) {
	take := func(command command) bool {
		if !matches(command) {
			return false
		}
		taken = append(taken, command)
		return true
	}
	if w.write != nil {
		w.write.commands = slices.DeleteFunc(w.write.commands, take)
	}
	w.queue = slices.DeleteFunc(w.queue, take)
	return taken
}
