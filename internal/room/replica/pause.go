package replica

import "github.com/wovenleaf/rsfu/protocol"

func (r *Replica) handlePaused(paused Paused) {
	for _, session := range r.sessions {
		if transport := session.transport; transport != nil && uint64(transport.connection) == paused.TransportID {
			transport.pausedTrackIDs = paused.TrackIDs
			r.sendPaused(session)
		}
	}
}

func (r *Replica) sendPaused(session *session) {
	trackIDs := append([]string{}, session.transport.pausedTrackIDs...) // An empty set is [], not null.
	r.sendToSession(session, protocol.ServerMessage{Paused: &protocol.Paused{TrackIDs: trackIDs}})
}
