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
	r.sendToSession(session, protocol.ServerMessage{Paused: &protocol.Paused{TrackIDs: trackIDs, Selection: session.transport.selection.announced}})
	session.transport.needsAnnouncement = false
}

// hasPauses reports whether a Welcome, which clears the client's pauses, must be followed by sendPaused.
func (t *transport) hasPauses() bool {
	return len(t.pausedTrackIDs) > 0 || !t.selection.announced.IsZero()
}
