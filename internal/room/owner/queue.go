package owner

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
	// hash and identity are those of a join or a request.
	hash     room.SecretHash
	identity string

	join       *Attach
	request    *protocol.Request
	moderation *Moderate

	// heartbeatAt is when a join arrived or was last sent a heartbeat.
	heartbeatAt time.Duration
	// outcome is set once the request is decided, and result once the moderation is.
	outcome *protocol.Outcome
	result  room.ModerationResult
}

func (c command) startsStream() bool {
	if c.request == nil {
		return c.join != nil
	}
	action := c.request.Action
	return action == protocol.ActionPublish || action == protocol.ActionUnmute || action == protocol.ActionSubscribe
}

func (c command) changesTracks() bool {
	return c.join != nil || c.request != nil && (c.request.Action == protocol.ActionPublish || c.request.Action == protocol.ActionUnpublish)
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
		o.queue = append(o.queue, command{hash: session.hash, identity: session.identity, request: &request})
	}
}

// decideCommands moves commands from the queue into batch. Those of an identity that has exceeded
// its rate stay queued, in their order, as do those that a handover holds.
func (o *Owner) decideCommands(batch *room.BatchBuilder) (decided []command) {
	blockedIdentities := map[string]bool{}
	o.queue = slices.DeleteFunc(o.queue, func(command command) bool {
		if len(batch.Batch.Records) >= maxBatchRecords || blockedIdentities[command.identity] ||
			o.limiter.isExhausted(command.identity, o.uptime) || o.holdsCommand(command, batch.State) {
			blockedIdentities[command.identity] = true
			return false
		}
		o.decideCommand(batch, &command)
		o.appendWebhooks(batch)
		decided = append(decided, command)
		return true
	})
	return decided
}

func (o *Owner) decideCommand(batch *room.BatchBuilder, command *command) {
	switch {
	case command.moderation != nil:
		command.result = batch.Moderate(command.moderation.Command)
	case command.join != nil:
		o.decideJoin(batch, command)
	default:
		if outcome, decided := o.decideRequest(batch, command); decided {
			command.outcome = &outcome
			o.limiter.chargeCost(command.identity, getRequestCost(command.request.Action, outcome), o.uptime)
		}
	}
}

// decideJoin answers a refusal above the identity's rate with retry, because a final answer needs a commit.
func (o *Owner) decideJoin(batch *room.BatchBuilder, command *command) {
	claims, join := command.join.Claims, *command.join.Hello.Join
	if batch.WouldRefuseJoin(command.hash, claims, join) {
		if o.refusalLimiter.isExhausted(command.identity, o.uptime) {
			o.sendError(command.join.Connection, errTooManyRefusals)
			command.join = nil
			return
		}
		o.refusalLimiter.chargeCost(command.identity, joinCost, o.uptime)
	}
	if batch.Join(command.hash, claims, join) {
		o.limiter.chargeCost(command.identity, joinCost, o.uptime)
	}
}

func (o *Owner) decideRequest(batch *room.BatchBuilder, command *command) (outcome protocol.Outcome, decided bool) {
	if command.request.Action == protocol.ActionPublish && o.limiter.rejectsPublish(command.identity, o.uptime) {
		return batch.RejectRequest(command.hash, command.request.ID, errRateLimited)
	}
	return batch.Request(command.hash, *command.request)
}

// sendJoinHeartbeats keeps the clients whose joins wait from timing out.
func (o *Owner) sendJoinHeartbeats() {
	send := func(commands []command) {
		for index, command := range commands {
			if command.join != nil && o.uptime-command.heartbeatAt >= protocol.HelloHeartbeatInterval {
				commands[index].heartbeatAt = o.uptime
				o.sendMessage(command.join.Connection, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
			}
		}
	}
	send(o.queue)
	if o.write != nil {
		send(o.write.commands)
	}
}

// answerCommands answers the joins and moderations among commands, whose results are now in the state.
func (o *Owner) answerCommands(commands []command) {
	for _, command := range commands {
		if command.join != nil {
			o.handleAttach(*command.join)
		} else if command.moderation != nil {
			o.replyToModeration(command.moderation, command.result)
		}
	}
}

// takeWaitingJoins returns the joins whose connections have not been answered, and leaves answering
// them to the caller. Those in flight may still commit, and a retry then finds the session.
func (o *Owner) takeWaitingJoins() (joins []*Attach) {
	for _, command := range o.takeCommands(func(command command) bool { return command.join != nil }) {
		joins = append(joins, command.join)
	}
	return joins
}

// takeCommands removes and returns the commands that match, whether in flight or queued.
func (o *Owner) takeCommands(matches func(command) bool) (taken []command) {
	take := func(command command) bool {
		if !matches(command) {
			return false
		}
		taken = append(taken, command)
		return true
	}
	if o.write != nil {
		o.write.commands = slices.DeleteFunc(o.write.commands, take)
	}
	o.queue = slices.DeleteFunc(o.queue, take)
	return taken
}
