package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// rejectedTrackTimeout is how long a client has to unpublish a rejected track, as the SDKs do, or to negotiate it.
	rejectedTrackTimeout = protocol.NegotiationTimeout
	// maxRejectedTracks bounds the memory of a client whose offers name tracks that it has not published.
	maxRejectedTracks = 2 * protocol.MaxTracksPerParticipant
)

// rejectedTracks are the tracks of one session whose last offer was rejected. Without media they must not stay published.
type rejectedTracks []rejectedTrack

type rejectedTrack struct {
	id         string
	rejectedAt time.Duration
}

// recordNegotiation applies the output with which negotiator has answered a message of the client.
func (t *rejectedTracks) recordNegotiation(now time.Duration, negotiator *negotiation.Negotiator, output negotiation.Output) {
	if output.Message == nil || output.Message.Reply == nil {
		return
	}
	for _, id := range output.Message.Reply.TrackIDs {
		isKnown := slices.ContainsFunc(*t, func(track rejectedTrack) bool { return track.id == id })
		if !isKnown && len(*t) < maxRejectedTracks {
			*t = append(*t, rejectedTrack{id, now})
		}
	}
	for _, stream := range negotiator.Receiving() {
		*t = slices.DeleteFunc(*t, func(track rejectedTrack) bool { return track.id == stream.TrackID })
	}
}

// unpublishExpired adds an event to batch for each track that identity still publishes after rejectedTrackTimeout.
func (t *rejectedTracks) unpublishExpired(now time.Duration, batch *room.BatchBuilder, identity string) {
	for ; len(*t) > 0 && now-(*t)[0].rejectedAt >= rejectedTrackTimeout; *t = (*t)[1:] {
		batch.EndTrack(identity, (*t)[0].id, protocol.CodeTrackRejected)
	}
}
