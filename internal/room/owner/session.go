package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// heartbeatIdle is half a tick below the heartbeat interval of 200 ms, so that timer jitter
	// cannot delay a heartbeat by a whole tick.
	heartbeatIdle = 200*time.Millisecond - TickInterval/2
	// silenceTimeout closes a connection whose client has missed six pings.
	silenceTimeout = 3 * time.Second
	// claimGrace is how long after a claim a session may be unattached and still be shown as connected.
	claimGrace = time.Second
	// reconnectAllowance extends the resume window by the time that the reconnect itself may take.
	reconnectAllowance = 3 * time.Second
)

// session is the volatile state of a live session. Its durations are on the owner's run clock.
type session struct {
	hash     room.SecretHash
	identity string
	joinedAt time.Time
	// number is unique among the sessions that this Owner has had.
	number uint32
	// generation is the highest one attached under this epoch, or 0.
	generation uint64
	connection *connection
	transport  *transport
	// appliedSequence is the last event that the client has reported as applied.
	appliedSequence uint64
	// lastQueuedID is the last request that is queued, in flight or committed.
	lastQueuedID uint64
	// laggingFor is how long the session has kept the log above its limits.
	laggingFor time.Duration
	// absentFor is the used part of the resume window.
	absentFor  time.Duration
	detachedAt time.Duration
	waiting    *waitingPeriod
	// signaledAt is the arrival of the previous connection's last message, and mediaReceivedAt that of the last MediaReceived.
	signaledAt, mediaReceivedAt time.Duration
}

type connection struct {
	id                 ConnectionID
	receivedAt, sentAt time.Duration
	lastPing           protocol.Ping
}

func (o *Owner) findSession(hash room.SecretHash) *session {
	for _, session := range o.sessions {
		if session.hash == hash {
			return session
		}
	}
	return nil
}

// addNewSessions creates the volatile state of each stored session that has none. Such a session needs
// no event up to appliedSequence.
func (o *Owner) addNewSessions(appliedSequence uint64) {
	if len(o.sessions) == len(o.state.Sessions()) {
		return
	}
	for _, stored := range o.state.Sessions() {
		if o.findSession(stored.SecretHash) == nil {
			o.lastSessionNumber++
			o.sessions = append(o.sessions, &session{
				hash: stored.SecretHash, identity: stored.Identity, lastQueuedID: stored.LastRequestID(), appliedSequence: appliedSequence,
				joinedAt: stored.JoinedAt, number: o.lastSessionNumber,
			})
		}
	}
}

// removeEndedSessions tells each session that is no longer stored why it ended.
func (o *Owner) removeEndedSessions() {
	o.sessions = slices.DeleteFunc(o.sessions, func(session *session) bool {
		ended, hasEnded := o.state.FindEndedSession(session.hash)
		if hasEnded {
			o.sendToSession(session, protocol.ServerMessage{Error: &ended.Reason})
			o.detachSession(session)
			o.addSessionTransition(session, TransitionSessionEnded, string(ended.Reason.Code), "")
			o.queue = slices.DeleteFunc(o.queue, func(queued command) bool { return queued.request != nil && queued.hash == session.hash })
			o.tableChanged = true
		}
		return hasEnded
	})
}

func (o *Owner) handleMessage(id ConnectionID, message protocol.ClientMessage) {
	session := o.attached[id]
	if session == nil {
		return
	}
	if !o.isResponsive(session) {
		// The answer may be queued behind this message.
		session.transport.offeredAt = o.uptime
	}
	session.connection.receivedAt, session.waiting = o.uptime, nil
	switch {
	case message.Request != nil:
		o.handleRequest(session, *message.Request)
	case message.Negotiation != nil:
		o.handleNegotiation(session, *message.Negotiation)
	case message.Ping != nil:
		session.appliedSequence = max(session.appliedSequence, min(message.Ping.Sequence, o.state.Sequence))
		session.connection.lastPing = *message.Ping
	case message.Withdraw:
		// It crossed the Welcome, which the client answers by closing the connection.
	case message.Hello.Resume != nil && message.Hello.Generation == session.generation:
		// On a standby connection, a second resume crossed the Welcome of a withdrawn one. The client
		// takes that Welcome as the reply, and only the requests differ.
		for _, request := range message.Hello.Resume.Requests {
			o.handleRequest(session, request)
		}
	default:
		o.closeConnection(session, protocol.Errorf(protocol.CodeInvalidMessage, "connection is already attached"))
	}
}

func (o *Owner) handleStatus(status Status) {
	o.status = status
	for _, session := range o.sessions {
		o.sendHeartbeat(session, protocol.Heartbeat{FallbackURLs: status.FallbackURLs, Standby: o.nameStandby(session)})
	}
}

// advanceSessions runs the timers of every session.
func (o *Owner) advanceSessions(elapsed time.Duration) {
	canCommit := !o.status.Degraded && !o.isWriteStalled()
	for _, session := range o.sessions {
		if !o.log.retainsExcess(session.appliedSequence) {
			session.laggingFor = 0
		} else if canCommit {
			session.laggingFor += elapsed
		}
		switch {
		case session.connection == nil:
			if canCommit && !o.isWaitingElsewhere(session) {
				session.absentFor += min(elapsed, o.uptime-session.detachedAt)
			}
		case o.uptime-session.connection.receivedAt >= silenceTimeout:
			o.closeConnectionForReason(session, reasonSilenceTimeout, protocol.Errorf(protocol.CodeRetry, "no message for %s", silenceTimeout))
		default:
			o.advanceNegotiation(session)
			if session.connection != nil && o.uptime-session.connection.sentAt >= heartbeatIdle {
				o.sendHeartbeat(session, protocol.Heartbeat{})
			}
		}
	}
}

// decideSessionChanges adds the events that reconcile stored sessions with actual attachment.
func (o *Owner) decideSessionChanges(batch *room.BatchBuilder) {
	for _, session := range o.sessions {
		switch {
		case session.absentFor >= o.config.ResumeWindow+reconnectAllowance:
			batch.EndSession(session.hash, protocol.CodeSessionExpired)
		case o.isLagging(session):
			batch.EndSession(session.hash, protocol.CodeSessionLagging)
		case o.isTooOld(session):
			batch.EndSession(session.hash, protocol.CodeSessionTooOld)
		case session.connection != nil || o.hasOnlyMedia(session):
			o.decidePresence(batch, session, protocol.PresenceConnected)
		case o.outgoing.isPlanned && o.isHandoverImminent():
			// The client may have left for the new owner.
		case session.generation != 0 || o.uptime >= claimGrace:
			o.decidePresence(batch, session, protocol.PresenceReconnecting)
		}
	}
}

// isLagging gives a session a whole resume window to release the log's excess, so that the changes of others
// cannot end one that is only away.
func (o *Owner) isLagging(session *session) bool {
	return session.laggingFor >= o.config.ResumeWindow+reconnectAllowance ||
		session.generation != 0 && len(o.log.getEventsAfter(session.appliedSequence)) > maxEventLag
}

func (o *Owner) isTooOld(session *session) bool {
	return o.config.MaxSessionAge > 0 && !session.joinedAt.IsZero() && o.now.Sub(session.joinedAt) >= o.config.MaxSessionAge
}

func (o *Owner) decidePresence(batch *room.BatchBuilder, session *session, presence protocol.Presence) {
	if !o.limiter.isExhausted(session.identity, o.uptime) && batch.SetPresence(session.hash, presence) {
		o.limiter.chargeCost(session.identity, presenceCost, o.uptime)
	}
}
