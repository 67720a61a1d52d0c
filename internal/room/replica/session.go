package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// heartbeatIdle is half a tick below the heartbeat interval of 200 ms, so that timer jitter
	// cannot delay a heartbeat by a whole tick.
	heartbeatIdle = 200*time.Millisecond - TickInterval/2
	// unresponsiveTimeout is the silence after which a client counts as unable to reach this node.
	unresponsiveTimeout = 2 * protocol.PingInterval
	// silenceTimeout closes a connection to the owner whose client has missed six pings, unless its media
	// still arrives, as that of a blocked page does. passiveSilenceTimeout closes any other one, and then its transport.
	silenceTimeout        = 3 * time.Second
	passiveSilenceTimeout = 5 * protocol.PassiveInterval
)

// session is the volatile state of a live session. Its durations are on the replica's run clock.
type session struct {
	hash     room.SecretHash
	identity string
	isHidden bool
	joinedAt time.Time
	// knownSince is when this Replica learned of the session. Unlike joinedAt, it is on this node's monotonic clock.
	knownSince time.Time
	// number is unique among the sessions that this Replica has had.
	number uint32
	// generation is the highest one attached to this Replica, or 0.
	generation  uint64
	connection  *connection
	transport   *transport
	preferences table.Preferences
	// appliedSequence is the last event that the client has reported as applied.
	appliedSequence uint64
	detachedAt      time.Duration
	// closedThrough is messages.History.ClosedThrough at the join.
	closedThrough uint64
	lossyBudget   messages.LinkBudget
	// signaledAt is the arrival of the previous connection's last message, and mediaReceivedAt that of the last MediaReceived.
	signaledAt, mediaReceivedAt time.Duration
	relaySearch                 relaySearch
	ownerState
}

// ownerState is the part of a session that starts anew with each writer.
type ownerState struct {
	// isInherited tells that the session is older than the writer.
	isInherited bool
	// hasResponded tells that the client has sent a message to this writer.
	hasResponded bool
	// lastQueuedID is the last request that is queued, in flight or committed.
	lastQueuedID uint64
	// laggingFor is how long the session has kept the log above its limits.
	laggingFor time.Duration
	// absentFor is the used part of the resume window.
	absentFor time.Duration
	// mediaSilentFor is how long the client has been responsive since the last packet on any of its transports.
	mediaSilentFor time.Duration
	// downlinkSilentFor is how long the client has sent protocol.Ping.MediaSilent while its own packets arrived.
	downlinkSilentFor time.Duration
	// waitsElsewhereUntil is the uptime at which the last Waiting expires.
	waitsElsewhereUntil time.Duration
	rejected            rejectedTracks
}

type connection struct {
	id                 ConnectionID
	receivedAt, sentAt time.Duration
	lastPing           protocol.Ping
	// repliedOfferID is the last offer of the client whose reply was sent on this connection.
	repliedOfferID uint64
	// keepsLinks tells that the client has protocol.CapabilityLinks.
	keepsLinks bool
	// hasRelays tells that Attach.Relays was not empty.
	hasRelays bool
	// relayURL is Attach.Tunnel.URL.
	relayURL string
	// isPromoted tells that the connection is older than the writer.
	isPromoted bool
	// takesMessages tells that the client has protocol.CapabilityMessages.
	takesMessages bool
	// takesSpeakers tells that the client has protocol.CapabilitySpeakers.
	takesSpeakers bool
	sentSpeakers  []string
	// takesPacketTime tells that the client has protocol.CapabilityPacketTime.
	takesPacketTime bool
	sentPacketTime  protocol.PacketTime
	// quality is nil unless the client has protocol.CapabilityQuality.
	quality *qualitySubscription
	history historyQueries
}

func (r *Replica) findSession(hash room.SecretHash) *session {
	for _, session := range r.sessions {
		if session.hash == hash {
			return session
		}
	}
	return nil
}

// reconcileSessions makes the volatile sessions those of the state. A new one needs no event up to appliedSequence.
func (r *Replica) reconcileSessions(appliedSequence uint64) {
	defer r.followGroups()
	r.sessions = slices.DeleteFunc(r.sessions, func(session *session) bool {
		_, isLive := r.state.FindSession(session.hash)
		if !isLive {
			r.closeConnection(session, errNotOwner) // A writer has already sent the reason.
			r.tableChanged = true
		}
		return !isLive
	})
	if len(r.sessions) == len(r.state.Sessions()) {
		return
	}
	for _, stored := range r.state.Sessions() {
		if r.findSession(stored.SecretHash) == nil {
			r.lastSessionNumber++
			participant, _ := r.state.FindParticipant(stored.Identity)
			r.sessions = append(r.sessions, &session{
				hash: stored.SecretHash, identity: stored.Identity, joinedAt: stored.JoinedAt, knownSince: r.now, number: r.lastSessionNumber,
				appliedSequence: appliedSequence, closedThrough: r.state.History.ClosedThrough, ownerState: ownerState{lastQueuedID: stored.LastRequestID()},
				isHidden: participant.Kind.IsHidden(),
			})
		}
	}
}

func (r *Replica) isResponsive(session *session) bool {
	return session.connection != nil && r.uptime-session.connection.receivedAt < unresponsiveTimeout
}

func (r *Replica) handleMessage(id ConnectionID, message protocol.ClientMessage) {
	session := r.attached[id]
	if session == nil {
		return
	}
	if !r.isResponsive(session) {
		// The answer may be queued behind this message.
		session.transport.offeredAt = r.uptime
	}
	if r.writer != nil && !r.writer.hasSignaling(session) {
		session.absentFor = 0 // The end of the silence counts as a resume.
	}
	session.connection.receivedAt, session.hasResponded, session.waitsElsewhereUntil = r.uptime, true, 0
	switch {
	case (message.Request != nil || message.History != nil || message.Lossy != nil) && r.writer == nil:
		// The client sends a request or a query again after the next owner's Welcome.
	case message.Lossy != nil:
		r.writer.messenger.relayLossy(session, *message.Lossy)
	case message.History != nil:
		session.connection.history.waiting = message.History
	case message.Request != nil:
		r.writer.handleRequest(session, *message.Request)
	case message.Negotiation != nil:
		r.handleNegotiation(session, *message.Negotiation)
	case message.Moved != nil:
		r.handleMoved(session, *message.Moved)
	case message.Vote != nil:
		r.handleVote(session, *message.Vote)
	case message.Preferences != nil:
		r.handlePreferences(session, *message.Preferences)
	case message.Ping != nil:
		r.awaited.heardID = r.awaited.id
		r.recordAppliedSequence(session, message.Ping.Sequence)
		session.transport.move.movable = message.Ping.Movable
		if session.connection.lastPing = *message.Ping; message.Ping.NeedsOwner {
			r.sendHeartbeat(session, protocol.Heartbeat{})
		}
	default:
		r.closeConnection(session, protocol.Errorf(protocol.CodeInvalidMessage, "connection is already attached"))
	}
}

func (r *Replica) recordAppliedSequence(session *session, sequence uint64) {
	session.appliedSequence = max(session.appliedSequence, min(sequence, r.state.Sequence))
}

// advanceLinks runs the timers of every connection and transport.
func (r *Replica) advanceLinks() {
	timeout := passiveSilenceTimeout
	if r.writer != nil {
		timeout = silenceTimeout
	}
	for _, session := range r.sessions {
		switch r.advanceMove(session); {
		case session.connection == nil:
			// The packets of a blocked page keep its session alive if this replica becomes the owner.
			if session.transport != nil && !r.isActive() && r.uptime-max(session.detachedAt, session.mediaReceivedAt) >= passiveSilenceTimeout {
				session.transport, r.tableChanged = nil, true
			}
		case r.uptime-session.connection.receivedAt >= timeout && (r.writer == nil || !r.writer.hasOnlyMedia(session)):
			r.closeConnectionForReason(session, reasonSilenceTimeout, protocol.Errorf(protocol.CodeRetry, "no message for %s", timeout))
		default:
			if !session.transport.hasStreams {
				session.transport.awaitedAt = r.uptime
			}
			r.advanceNegotiation(session)
			r.sendQualityIfDue(session)
			r.sendHeartbeatIfDue(session)
		}
	}
}

func (r *Replica) sendHeartbeatIfDue(session *session) {
	if session.connection == nil {
		return
	}
	idleTimeout := protocol.PassiveInterval
	if r.isActive() || session.connection.lastPing.NeedsOwner {
		idleTimeout = heartbeatIdle
	}
	if r.uptime-session.connection.sentAt >= idleTimeout {
		r.sendHeartbeat(session, protocol.Heartbeat{})
	}
}
