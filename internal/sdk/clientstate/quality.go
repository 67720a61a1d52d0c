package clientstate

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// QualityChanged is the Effect that reports a participant's new connection quality. Each starts as protocol.QualityGood.
type QualityChanged struct{ Quality protocol.ParticipantQuality }

func (QualityChanged) isEffect() {}

// degradedParticipants is the content of the last protocol.Quality that the client has applied.
type degradedParticipants []protocol.ParticipantQuality

// applyPending applies the message that waits on the connection of active, which may be nil.
func (d *degradedParticipants) applyPending(active *link, emit func(Effect)) {
	if active == nil || active.connection == nil || active.connection.pendingQuality == nil {
		return
	}
	next := active.connection.pendingQuality.Participants
	for _, previous := range *d {
		if !slices.ContainsFunc(next, func(entry protocol.ParticipantQuality) bool { return entry.Identity == previous.Identity }) {
			emit(QualityChanged{protocol.ParticipantQuality{Identity: previous.Identity, Level: protocol.QualityGood}})
		}
	}
	for _, entry := range next {
		if !slices.Contains(*d, entry) {
			emit(QualityChanged{entry})
		}
	}
	*d, active.connection.pendingQuality = next, nil
}
