package owner

import "github.com/wovenleaf/rsfu/protocol"

func (o *Owner) handlePaused(paused Paused) {
	for _, session := range o.sessions {
		if transport := session.transport; transport != nil && uint64(transport.connection) == paused.TransportID {
			transport.pausedTrackIDs = paused.TrackIDs
			o.sendPaused(session)
		}
	}
}

func (o *Owner) sendPaused(session *session) {
	trackIDs := append([]string{}, session.transport.pausedTrackIDs...) // An empty set is [], not null.
	o.sendToSession(session, protocol.ServerMessage{Paused: &protocol.Paused{TrackIDs: trackIDs}})
}
