package replica

import (
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/protocol"
)

func (r *Replica) sendMessage(id ConnectionID, message protocol.ServerMessage) {
	if r.writer != nil {
		message.Epoch = r.position.Epoch
	}
	r.effects.Sends = append(r.effects.Sends, Send{Connection: id, Message: message})
}

func (r *Replica) sendError(id ConnectionID, err *protocol.Error) {
	r.sendMessage(id, protocol.ServerMessage{Error: err})
}

// sendToSession sends message if the session has a connection. A resume recovers what is not sent.
func (r *Replica) sendToSession(session *session, message protocol.ServerMessage) {
	if session.connection != nil {
		session.connection.sentAt = r.uptime
		r.sendMessage(session.connection.id, message)
	}
}

// sendEvents takes events that end with the room's last one. It omits those after the end of session.
func (r *Replica) sendEvents(session *session, events []protocol.Event) {
	visibleCount := uint64(len(events))
	if ended, hasEnded := r.state.FindEndedSession(session.hash); hasEnded {
		visibleCount -= r.state.Sequence - ended.LastSequence
	}
	for chunk := range messages.SplitEvents(r.getReader(session).RedactEvents(events)[:visibleCount]) {
		r.sendToSession(session, protocol.ServerMessage{Events: chunk})
	}
}

func (r *Replica) sendOutcome(session *session, outcome protocol.Outcome) {
	r.sendToSession(session, protocol.ServerMessage{Outcome: &outcome})
}

func (r *Replica) sendHeartbeat(session *session, heartbeat protocol.Heartbeat) {
	if r.writer != nil {
		heartbeat.CannotCommit = r.writer.status.Degraded
		r.writer.addSearchRequest(&heartbeat)
	} else {
		heartbeat.Activation, heartbeat.Continues = r.activation, r.describeContinuation(session)
	}
	r.sendToSession(session, protocol.ServerMessage{Heartbeat: &heartbeat})
}
