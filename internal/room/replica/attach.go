package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

func (r *Replica) handleAttach(attach Attach) {
	hash := room.HashSecret(attach.Hello.Secret)
	switch session := r.findSession(hash); {
	case r.writer == nil && (session == nil || r.isStopped || attach.Hello.Join != nil || !attach.Hello.HasCapability(protocol.CapabilityLinks)):
		// This replica may lag, so only the owner gives a final answer.
		r.sendError(attach.Connection, errNotOwner)
	case session == nil:
		r.writer.handleUnknownSession(attach, hash)
	default:
		if err := r.checkAttach(session, attach.Hello); err != nil {
			r.sendError(attach.Connection, err)
		} else {
			r.attachSession(session, attach)
		}
	}
}

func (w *writer) handleUnknownSession(attach Attach, hash room.SecretHash) {
	switch ended, hasEnded := w.replica.state.FindEndedSession(hash); {
	case hasEnded:
		w.refuseHello(attach, hash, &ended.Reason)
	case attach.Hello.Join != nil:
		w.queue = append(w.queue, command{
			hash: hash, identity: attach.Claims.Identity, join: &attach, queuedAt: w.replica.uptime, heartbeatAt: w.replica.uptime,
		})
	case w.write != nil && w.write.batch != nil && !w.write.endsSession(hash):
		// The write creates the session. Its client has canceled that join, and resumes in order to leave.
		w.replica.sendError(attach.Connection, protocol.Errorf(protocol.CodeRetry, "the commit of the join is unresolved"))
	default:
		// This needs no commit: a join that committed under this epoch or an earlier one is part of the state.
		w.withdrawQueuedJoins(hash)
		w.refuseHello(attach, hash, protocol.Errorf(protocol.CodeSessionNotFound, "room has no session with this secret"))
	}
}

func (w *writer) refuseHello(attach Attach, hash room.SecretHash, err *protocol.Error) {
	w.replica.sendError(attach.Connection, err)
	w.replica.addTransition(Transition{
		Kind: TransitionSessionRefused, Identity: attach.Claims.Identity, SessionID: hash.DeriveSessionID(),
		Reason: string(err.Code), Detail: err.Message,
	})
}

func (r *Replica) checkAttach(session *session, hello protocol.Hello) *protocol.Error {
	switch w := r.writer; {
	case hello.Generation <= session.generation:
		return protocol.Errorf(protocol.CodeRetry, "generation %d is not above %d", hello.Generation, session.generation)
	case session.connection != nil && slices.Contains(hello.PendingGenerations, session.generation):
		return protocol.Errorf(protocol.CodeRetry, "pending generation %d has been welcomed", session.generation)
	case w != nil && w.write != nil && w.write.batch != nil && w.write.endsSession(session.hash):
		return protocol.Errorf(protocol.CodeRetry, "a commit that ends the session is unresolved")
	case w != nil && hello.Epoch > r.position.Epoch:
		return errNotOwner
	case w != nil && hello.Resume != nil && hello.Resume.Sequence > r.state.Sequence:
		return protocol.Errorf(protocol.CodeInvalidMessage, "sequence %d is beyond the last event, %d", hello.Resume.Sequence, r.state.Sequence)
	default:
		return nil
	}
}

func (r *Replica) attachSession(session *session, attach Attach) {
	id, hello := attach.Connection, attach.Hello
	r.closeConnectionForReason(session, reasonDisplaced, protocol.Errorf(protocol.CodeRetry, "displaced by generation %d", hello.Generation))
	isFirstAttach, resume, keepsTransport := session.generation == 0, hello.Resume, r.mayKeepTransport(session, attach)
	session.generation, session.absentFor, r.attached[id] = hello.Generation, 0, session
	session.connection = &connection{id: id, receivedAt: r.uptime, keepsLinks: hello.HasCapability(protocol.CapabilityLinks)}
	session.connection.takesPacketTime = hello.HasCapability(protocol.CapabilityPacketTime)
	session.connection.takesSpeakers = hello.HasCapability(protocol.CapabilitySpeakers)
	if hello.HasCapability(protocol.CapabilityQuality) {
		session.connection.quality = &qualitySubscription{}
	}
	session.connection.takesMessages = hello.HasCapability(protocol.CapabilityMessages)
	if !keepsTransport {
		r.replaceTransport(session, attach, isFirstAttach && resume != nil && r.isActive())
		session.transport.usesAudioCopies = hello.HasCapability(protocol.CapabilityAudioCopies)
	}
	session.transport.move.welcomesReplaced = resume != nil && resume.TransportID == session.transport.move.replacedGeneration
	session.connection.hasRelays, session.connection.relayURL, session.transport.awaitedAt = len(attach.Relays) > 0, attach.Tunnel.URL, r.uptime
	if resume != nil {
		r.recordAppliedSequence(session, resume.Sequence)
	}
	if r.writer != nil {
		r.writer.welcomeSession(session, attach)
	} else {
		r.sendToSession(session, protocol.ServerMessage{Welcome: r.buildWelcome(session)})
	}
	r.startNegotiation(session, keepsTransport, hello.Offer)
}

func (w *writer) welcomeSession(session *session, attach Attach) {
	hello := attach.Hello
	session.hasResponded, session.waitsElsewhereUntil = true, 0
	welcome, reason := w.replica.buildWelcome(session), reasonResumed
	if hello.Join != nil {
		welcome.Participants, welcome.RoomInfo, reason = w.replica.state.ListParticipantsFor(session.identity), w.replica.state.Room, reasonJoined
	}
	if attach.Tunnel.URL != "" {
		reason = reasonTunneled
	}
	w.replica.addSessionTransition(session, TransitionSessionAttached, reason, attach.Tunnel.URL)
	w.replica.sendToSession(session, protocol.ServerMessage{Welcome: welcome})
	if w.status.Degraded {
		w.replica.sendHeartbeat(session, protocol.Heartbeat{})
	}
	if resume := hello.Resume; resume != nil {
		w.replica.sendEvents(session, w.log.getEventsAfter(resume.Sequence))
		for _, request := range resume.Requests {
			w.handleRequest(session, request)
		}
	}
}

func (r *Replica) buildWelcome(session *session) *protocol.Welcome {
	participant, _ := r.state.FindParticipant(session.identity)
	stored, _ := r.state.FindSession(session.hash)
	welcome := &protocol.Welcome{
		Room:         r.config.Room,
		RoomInstance: r.state.Instance,
		Identity:     session.identity,
		SessionID:    participant.SessionID,
		Grants:       stored.Grants,
		TransportID:  session.transport.getWelcomedID(),
		Node:         r.config.Node,
		Sequence:     r.state.Sequence,
		Capabilities: r.listCapabilities(),
	}
	welcome.ResumeWindowMilliseconds, welcome.RelayURL = r.config.ResumeWindow.Milliseconds(), session.connection.relayURL
	if session.transport.move.MayMove {
		welcome.Capabilities = append(slices.Clip(welcome.Capabilities), protocol.CapabilityMovingTransport)
	}
	if r.writer != nil {
		welcome.FallbackURLs, welcome.RecoveryURL, welcome.Link = r.writer.status.FallbackURLs, r.writer.status.RecoveryURL, r.writer.nameStandby(session)
	} else {
		welcome.Activation = r.activation
	}
	return welcome
}

func (r *Replica) handleDetach(id ConnectionID) {
	if session := r.attached[id]; session != nil {
		r.reportDetach(session, reasonSocketClosed, "")
		r.detachSession(session)
	} else if r.writer != nil {
		r.writer.takeCommands(func(command command) bool { return command.join != nil && command.join.Connection == id })
	}
}

// closeConnection ends the session's connection, if it has one, with err.
func (r *Replica) closeConnection(session *session, err *protocol.Error) {
	r.closeConnectionForReason(session, string(err.Code), err)
}

// closeConnectionForReason is closeConnection for an err whose code does not tell operators the cause.
func (r *Replica) closeConnectionForReason(session *session, reason string, err *protocol.Error) {
	if session.connection != nil {
		r.sendError(session.connection.id, err)
		r.reportDetach(session, reason, err.Message)
		r.detachSession(session)
	}
}

// reportDetach omits the links to a standby, which are not attachments of the session.
func (r *Replica) reportDetach(session *session, reason, detail string) {
	if r.writer != nil {
		r.addSessionTransition(session, TransitionSessionDetached, reason, detail)
	}
}

func (r *Replica) detachSession(session *session) {
	if session.connection != nil {
		delete(r.attached, session.connection.id)
		session.signaledAt = session.connection.receivedAt
		session.connection, session.detachedAt = nil, r.uptime
	}
}
