package owner

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// maxEventsPerMessage splits a long replay.
const maxEventsPerMessage = 256

func (o *Owner) sendFinalMessage(id ConnectionID) {
	o.effects.Sends = append(o.effects.Sends, Send{Connection: id, Message: *o.finalMessage})
}

func (o *Owner) sendMessage(id ConnectionID, message protocol.ServerMessage) {
	message.Epoch = o.config.Epoch
	o.effects.Sends = append(o.effects.Sends, Send{Connection: id, Message: message})
}

func (o *Owner) sendError(id ConnectionID, err *protocol.Error) {
	o.sendMessage(id, protocol.ServerMessage{Error: err})
}

// sendToSession sends message if the session has a connection. A resume recovers what is not sent.
func (o *Owner) sendToSession(session *session, message protocol.ServerMessage) {
	if session.connection != nil {
		session.connection.sentAt = o.uptime
		o.sendMessage(session.connection.id, message)
	}
}

func (o *Owner) sendEvents(session *session, events []protocol.Event) {
	for chunk := range slices.Chunk(events, maxEventsPerMessage) {
		o.sendToSession(session, protocol.ServerMessage{Events: chunk})
	}
}

func (o *Owner) sendOutcome(session *session, outcome protocol.Outcome) {
	o.sendToSession(session, protocol.ServerMessage{Outcome: &outcome})
}

func (o *Owner) sendHeartbeat(session *session, heartbeat protocol.Heartbeat) {
	heartbeat.Degraded, heartbeat.Handover = o.status.Degraded, o.incoming.phase
	o.sendToSession(session, protocol.ServerMessage{Heartbeat: &heartbeat})
}
