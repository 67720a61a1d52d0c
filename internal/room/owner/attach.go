package owner

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

func (o *Owner) handleAttach(attach Attach) {
	if o.finalMessage != nil {
		o.sendFinalMessage(attach.Connection)
		return
	}
	if o.attached[attach.Connection] != nil {
		o.handleMessage(attach.Connection, protocol.ClientMessage{Hello: &attach.Hello})
		return
	}
	hash := room.HashSecret(attach.Hello.Secret)
	session := o.findSession(hash)
	ended, hasEnded := o.state.FindEndedSession(hash)
	switch {
	case session != nil:
		if err := o.checkAttach(session, attach.Hello); err != nil {
			o.sendError(attach.Connection, err)
			return
		}
		o.attachSession(session, attach.Connection, attach.Hello)
	case hasEnded:
		o.refuseHello(attach, hash, &ended.Reason)
	case attach.Hello.Join != nil:
		o.queue = append(o.queue, command{hash: hash, identity: attach.Claims.Identity, join: &attach, heartbeatAt: o.uptime})
	case o.write != nil && o.write.batch != nil && !o.write.endsSession(hash):
		// The write creates the session. Its client has canceled that join, and resumes in order to leave.
		o.sendError(attach.Connection, protocol.Errorf(protocol.CodeRetry, "the commit of the join is unresolved"))
	default:
		// This needs no commit: a join that committed under this epoch or an earlier one is part of the state.
		o.refuseHello(attach, hash, protocol.Errorf(protocol.CodeSessionNotFound, "room has no session with this secret"))
	}
}

func (o *Owner) refuseHello(attach Attach, hash room.SecretHash, err *protocol.Error) {
	o.sendError(attach.Connection, err)
	o.addTransition(Transition{
		Kind: TransitionSessionRefused, Identity: attach.Claims.Identity, SessionID: hash.DeriveSessionID(),
		Reason: string(err.Code), Detail: err.Message,
	})
}

func (o *Owner) checkAttach(session *session, hello protocol.Hello) *protocol.Error {
	switch {
	case hello.Generation <= session.generation:
		return protocol.Errorf(protocol.CodeRetry, "generation %d is not above %d", hello.Generation, session.generation)
	case session.connection != nil && slices.Contains(hello.PendingGenerations, session.generation):
		return protocol.Errorf(protocol.CodeRetry, "pending generation %d has been welcomed", session.generation)
	case o.write != nil && o.write.endsSession(session.hash):
		return protocol.Errorf(protocol.CodeRetry, "a commit that ends the session is unresolved")
	case hello.Resume != nil && hello.Resume.Sequence > o.state.Sequence:
		return protocol.Errorf(protocol.CodeInvalidMessage, "sequence %d is beyond the last event, %d", hello.Resume.Sequence, o.state.Sequence)
	default:
		return nil
	}
}

func (o *Owner) attachSession(session *session, id ConnectionID, hello protocol.Hello) {
	o.closeConnectionForReason(session, reasonDisplaced, protocol.Errorf(protocol.CodeRetry, "displaced by generation %d", hello.Generation))
	isFirstAttach := session.generation == 0
	session.generation, session.absentFor, session.waiting = hello.Generation, 0, nil
	session.connection = &connection{id: id, receivedAt: o.uptime}
	o.attached[id] = session
	reason := reasonResumed
	if hello.Join != nil {
		reason = reasonJoined
	}
	o.addSessionTransition(session, TransitionSessionAttached, reason, "")

	resume := hello.Resume
	keepsTransport := resume != nil && session.transport != nil && session.transport.generation == resume.TransportID
	if !keepsTransport {
		o.replaceTransport(session, isFirstAttach && resume != nil)
	}
	o.sendToSession(session, protocol.ServerMessage{Welcome: o.buildWelcome(session, hello)})
	if o.status.Degraded {
		o.sendHeartbeat(session, protocol.Heartbeat{})
	}
	if resume != nil {
		session.appliedSequence = max(session.appliedSequence, resume.Sequence)
		o.sendEvents(session, o.log.getEventsAfter(resume.Sequence))
		for _, request := range resume.Requests {
			o.handleRequest(session, request)
		}
	}
	o.startNegotiation(session, keepsTransport, hello.Offer)
}

func (o *Owner) buildWelcome(session *session, hello protocol.Hello) *protocol.Welcome {
	participant, _ := o.state.FindParticipant(session.identity)
	stored, _ := o.state.FindSession(session.hash)
	welcome := &protocol.Welcome{
		Room:         o.config.Room,
		RoomInstance: o.state.Instance,
		Identity:     session.identity,
		SessionID:    participant.SessionID,
		Grants:       stored.Grants,
		TransportID:  session.transport.generation,
		Node:         o.config.Node,
		FallbackURLs: o.status.FallbackURLs,
		Standby:      o.nameStandby(session),
		Handover:     o.incoming.phase,
		Sequence:     o.state.Sequence,
	}
	if hello.Join != nil {
		welcome.Participants = o.state.Participants()
	}
	return welcome
}

func (o *Owner) handleDetach(id ConnectionID) {
	if session := o.attached[id]; session != nil {
		o.detachSession(session)
		o.addSessionTransition(session, TransitionSessionDetached, reasonSocketClosed, "")
		return
	}
	o.takeCommands(func(command command) bool { return command.join != nil && command.join.Connection == id })
}

// closeConnection ends the session's connection, if it has one, with err.
func (o *Owner) closeConnection(session *session, err *protocol.Error) {
	o.closeConnectionForReason(session, string(err.Code), err)
}

// closeConnectionForReason is closeConnection for an err whose code does not tell operators the cause.
func (o *Owner) closeConnectionForReason(session *session, reason string, err *protocol.Error) {
	if session.connection != nil {
		o.sendError(session.connection.id, err)
		o.detachSession(session)
		o.addSessionTransition(session, TransitionSessionDetached, reason, err.Message)
	}
}

func (o *Owner) detachSession(session *session) {
	if session.connection != nil {
		delete(o.attached, session.connection.id)
		session.signaledAt = session.connection.receivedAt
		session.connection, session.detachedAt = nil, o.uptime
	}
}
