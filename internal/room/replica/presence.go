package replica

import "time"

const (
	// mediaPresenceTimeout exceeds the 6 s between the connectivity checks of a Firefox that sends no media.
	mediaPresenceTimeout = 7 * time.Second
	// trailingMediaDuration is how long after its last signaling message a vanished client's packets may be reported.
	trailingMediaDuration = 2 * time.Second
)

// MediaReceived is the Input that reports an authenticated packet on a table.Transport. A driver repeats it at
// least once a second while packets arrive.
type MediaReceived struct {
	TransportID uint64
	// RelayURL is the node through which the transport's selected path leads, or empty.
	RelayURL string
}

// applyTo restarts the resume window. A browser keeps sending media while its page is blocked and cannot signal.
func (input MediaReceived) applyTo(r *Replica) {
	for _, session := range r.sessions {
		r.recordPathCheck(session, input.TransportID)
		if session.transport != nil && uint64(session.transport.connection) == input.TransportID {
			session.mediaReceivedAt, session.absentFor, session.mediaSilentFor = r.uptime, 0, 0
			r.awaited.heardID = r.awaited.id
			session.transport.hasConnected, session.transport.relayURL = true, input.RelayURL
			session.relaySearch.isActive = session.relaySearch.isActive && input.RelayURL != ""
			r.reportIfMediaOnly(session)
			if r.hasOutlastedSignaling(session) && r.writer != nil {
				r.effects.SilentSenders = append(r.effects.SilentSenders, session.hash)
			}
		}
	}
}

// hasSignaling reports whether the session has a connection whose client has sent a message within silenceTimeout.
func (w *writer) hasSignaling(session *session) bool {
	return session.connection != nil && w.replica.uptime-session.connection.receivedAt < silenceTimeout
}

// hasOnlyMedia reports whether the session's connection is closed or silent while its transport still delivers packets.
func (w *writer) hasOnlyMedia(session *session) bool {
	return !w.hasSignaling(session) && session.mediaReceivedAt-session.getSignalingTime() >= trailingMediaDuration && w.replica.hasRecentMedia(session)
}

// getSignalingTime returns the arrival of the last message on any connection.
func (s *session) getSignalingTime() time.Duration {
	if s.connection != nil {
		return s.connection.receivedAt
	}
	return s.signaledAt
}

func (r *Replica) hasRecentMedia(session *session) bool {
	return session.mediaReceivedAt != 0 && r.uptime-session.mediaReceivedAt < mediaPresenceTimeout
}

// hasOnlySignaling reports whether the session has a connection and media to carry, but its transports deliver no packet.
func (w *writer) hasOnlySignaling(session *session) bool {
	if session.connection == nil || session.mediaSilentFor < mediaPresenceTimeout {
		return false
	}
	participant, _ := w.replica.state.FindParticipant(session.identity)
	return len(participant.Tracks) > 0 || w.replica.state.CountSubscriptions(session.identity) > 0
}
