package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// Speakers is the Input that names the table.Transport of each participant who speaks.
type Speakers struct{ TransportIDs []uint64 }

func (input Speakers) applyTo(r *Replica) {
	r.speakers = nil
	for _, session := range r.sessions {
		if session.transport != nil && slices.Contains(input.TransportIDs, uint64(session.transport.connection)) {
			r.speakers = append(r.speakers, session.identity)
		}
	}
	slices.Sort(r.speakers)
	for _, session := range r.sessions {
		r.sendSpeakers(session)
	}
}

// sendSpeakers names only those whom the grants and the group of session let it hear.
func (r *Replica) sendSpeakers(session *session) {
	if session.connection == nil || !session.connection.takesSpeakers {
		return
	}
	speakers := r.speakers
	if stored, isLive := r.state.FindSession(session.hash); !isLive || !stored.Grants.Subscribe {
		speakers = nil
	} else if len(r.state.Room.Groups) > 0 {
		speakers = slices.DeleteFunc(slices.Clone(speakers), func(speaker string) bool { return !r.isInAudience(session, speaker) })
	}
	if speakers = r.limitSpeakers(session, speakers); !slices.Equal(speakers, session.connection.sentSpeakers) {
		session.connection.sentSpeakers = speakers
		r.sendToSession(session, protocol.ServerMessage{Speakers: &protocol.Speakers{Identities: speakers}})
	}
}
