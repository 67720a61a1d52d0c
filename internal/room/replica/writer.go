package replica

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/outbox"
	"github.com/wovenleaf/rsfu/protocol"
)

// writer is the part of a replica that exists for one epoch of ownership: the request queue, commits, presence,
// expiry, webhooks and the handover.
type writer struct {
	// replica has the committed state, the sessions and the effects, which outlive the writer.
	replica *Replica

	status    Status
	startedAt time.Duration
	// busyAt is the last uptime at which the room was not idle.
	busyAt time.Duration
	// awaitsFirstCommit is Promote.IsOpened until this writer has committed.
	awaitsFirstCommit bool

	log     eventLog
	queue   []command // not yet decided
	write   *write    // the one store write in flight
	limiter changeLimiter
	// refusalLimiter is separate from limiter, so that an expired token cannot delay its identity's session.
	refusalLimiter changeLimiter
	outbox         *outbox.Outbox
	messenger      messenger
	historyServer  historyServer
	handover       handover
	// usualWriteDuration is a decaying maximum of the durations of the saved writes.
	usualWriteDuration time.Duration
	// reclaimAt is when the writer reverses the activation that its clients report, or 0.
	reclaimAt time.Duration
	// splitStartedAt is the last uptime at which the clients were not split between this degraded node and the standby.
	splitStartedAt time.Duration
	// size is that of the state at sizeSequence.
	size         Size
	sizeSequence uint64
}

func newWriter(r *Replica, restored *room.Restored, promote Promote) *writer {
	isReclaim := promote.PreviousEpoch != 0 && promote.PreviousEpoch == r.ownedEpoch
	for _, session := range r.sessions {
		stored, _ := r.state.FindSession(session.hash)
		previous := session.ownerState
		session.ownerState = ownerState{isInherited: true, lastQueuedID: stored.LastRequestID()}
		if isReclaim {
			// No other node has owned the room in between, so no client has had to move.
			session.absentFor, session.laggingFor, session.mediaSilentFor = previous.absentFor, previous.laggingFor, previous.mediaSilentFor
		}
		session.appliedSequence = min(session.appliedSequence, r.state.Sequence)
	}
	return &writer{
		replica: r, startedAt: r.uptime, splitStartedAt: r.uptime, busyAt: r.uptime,
		log: newEventLog(restored), outbox: outbox.New(restored, r.config.Random, r.uptime),
		limiter: newChangeLimiter(r.config.ChangeRate), refusalLimiter: newChangeLimiter(r.config.ChangeRate), awaitsFirstCommit: promote.IsOpened,
		messenger: newMessenger(r), historyServer: newHistoryServer(r),
	}
}

// getWriter returns the writer of epoch, or nil if that has ended.
func (r *Replica) getWriter(epoch int64) *writer {
	if r.position.Epoch != epoch {
		return nil
	}
	return r.writer
}

func (w *writer) advance(elapsed time.Duration) {
	elapsed = min(elapsed, w.replica.uptime-w.startedAt)
	w.advanceExpiry(elapsed)
	w.replaceSilentTransports(elapsed)
	w.sendJoinHeartbeats()
	w.advanceHandover()
	w.reverseActivationIfDue()
	w.advanceOutbox()
	w.messenger.flushLossyIfDue()
	w.historyServer.startReads()
	w.startWrite()
	w.retryWrite()
}

// welcomeLinks attaches the sessions that had a link here before the claim. They need no Hello and no SDP.
func (w *writer) welcomeLinks() {
	for _, session := range w.replica.sessions {
		if session.connection == nil {
			continue
		}
		// The client has been sending pings at the passive interval.
		session.connection.receivedAt, session.transport.offeredAt = w.replica.uptime, w.replica.uptime
		session.connection.lastPing, session.connection.isPromoted = protocol.Ping{}, true
		w.replica.addSessionTransition(session, TransitionSessionAttached, reasonResumed, "")
		w.replica.sendToSession(session, protocol.ServerMessage{Welcome: w.replica.buildWelcome(session)})
		w.replica.sendEvents(session, w.log.getEventsAfter(session.appliedSequence))
		if session.transport.hasPauses() {
			w.replica.sendPaused(session)
		}
	}
}

// abandonClients runs once the replica has dropped w. Nothing is acknowledged any more, although a write in
// flight may be saved. newOwner may be nil.
func (w *writer) abandonClients(newOwner *protocol.Redirect) {
	lastMessage := protocol.ServerMessage{Error: errNotOwner}
	if newOwner != nil {
		lastMessage = protocol.ServerMessage{Redirect: newOwner}
		w.replica.addTransition(Transition{Kind: TransitionRoomMoved, Detail: "claimed by " + newOwner.Node.Name})
	}
	for _, session := range w.replica.sessions {
		if session.connection == nil {
			continue
		}
		w.replica.addSessionTransition(session, TransitionSessionDetached, reasonRoomMoved, "")
		if !session.connection.keepsLinks {
			w.replica.sendToSession(session, lastMessage)
			w.replica.detachSession(session)
		}
	}
	for _, join := range w.takeWaitingJoins() {
		w.replica.sendMessage(join.Connection, lastMessage)
	}
	w.abandonModerations(errNotOwner)
}

func (w *writer) handleStatus(status Status) {
	w.status = status
	for _, session := range w.replica.sessions {
		w.replica.sendHeartbeat(session, protocol.Heartbeat{FallbackURLs: status.FallbackURLs, RecoveryURL: status.RecoveryURL, Link: w.nameStandby(session)})
	}
}

// nameStandby returns where the session's client is to keep its second link, or nil if it keeps none.
func (w *writer) nameStandby(session *session) *protocol.Link {
	if session.connection == nil || !session.connection.keepsLinks {
		return nil
	}
	return &protocol.Link{URL: w.status.StandbyURL, Urgent: w.handover.target != nil && w.handover.target.URL == w.status.StandbyURL}
}
