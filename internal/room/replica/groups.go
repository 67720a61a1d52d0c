package replica

import "maps"

// isInAudience reports whether the groups let session learn of the speech and the connection quality of identity.
func (r *Replica) isInAudience(session *session, identity string) bool {
	return identity == session.identity || session.isHidden || r.state.Room.Groups.Reaches(identity, session.identity)
}

// followGroups runs after each change of the state. A client keeps its last protocol.Speakers and protocol.Quality,
// so a change of the groups must replace both.
func (r *Replica) followGroups() {
	if maps.Equal(r.announcedGroups, r.state.Room.Groups) {
		return
	}
	r.announcedGroups = r.state.Room.Groups
	r.quality.version++
	for _, session := range r.sessions {
		r.sendSpeakers(session)
	}
}
