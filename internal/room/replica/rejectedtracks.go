package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// rejectedTrackTimeout is how long a client has to unpublish a rejected track, as the SDKs do, or to negotiate it.
	rejectedTrackTimeout = protocol.NegotiationTimeout
	// wrongCodecTimeout replaces it for a track whose offer has another codec than the stored one. After a fallback, a slow
	// phone may first have to answer large offers, and a collision may take 5 s to settle.
	wrongCodecTimeout = 15 * time.Second
	// maxRejectedTracks bounds the memory of a client whose offers name tracks that it has not published.
	maxRejectedTracks = 2 * protocol.MaxTracksPerParticipant
)

// rejectedTracks are the tracks of one session whose last offer was rejected, or has another codec than the stored one.
// Without media they must not stay published.
type rejectedTracks []rejectedTrack

type rejectedTrack struct {
	id        string
	expiresAt time.Duration
	// hasWrongCodec tells that the offer was answered.
	hasWrongCodec bool
}

// recordNegotiation applies the output with which negotiator has answered a message of the client.
func (t *rejectedTracks) recordNegotiation(now time.Duration, negotiator *negotiation.Negotiator, output negotiation.Output) {
	if output.Message == nil || output.Message.Reply == nil {
		return
	}
	for _, id := range output.Message.Reply.TrackIDs {
		t.addTrack(rejectedTrack{id: id, expiresAt: now + rejectedTrackTimeout})
	}
	for _, stream := range negotiator.Receiving() {
		*t = slices.DeleteFunc(*t, func(track rejectedTrack) bool { return track.id == stream.TrackID })
	}
}

func (t *rejectedTracks) addTrack(added rejectedTrack) {
	isKnown := slices.ContainsFunc(*t, func(track rejectedTrack) bool { return track.id == added.id })
	if !isKnown && len(*t) < maxRejectedTracks {
		*t = append(*t, added)
	}
}

// recordCodecs adds the uplinks of s whose codec is not the stored one. After a fallback that lasts until the client's next offer,
// so the timeout runs only while the client responds.
func (t *rejectedTracks) recordCodecs(now time.Duration, state room.State, s *session, isResponsive bool) {
	if !isResponsive {
		*t = slices.DeleteFunc(*t, func(track rejectedTrack) bool { return track.hasWrongCodec })
		return
	}
	participant, _ := state.FindParticipant(s.identity)
	for _, track := range participant.Tracks {
		hasWrongCodec := slices.ContainsFunc(s.transport.negotiator.Receiving(), func(stream table.Stream) bool {
			return stream.TrackID == track.ID && stream.IsVideo() && track.Kind.IsVideo() && stream.Codec != codec.GetForTrack(track)
		})
		if hasWrongCodec {
			t.addTrack(rejectedTrack{id: track.ID, expiresAt: now + wrongCodecTimeout, hasWrongCodec: true})
		}
	}
}

// unpublishExpired adds an event to batch for each track that identity still publishes after its timeout.
func (t *rejectedTracks) unpublishExpired(now time.Duration, batch *room.BatchBuilder, identity string) {
	*t = slices.DeleteFunc(*t, func(track rejectedTrack) bool {
		if now >= track.expiresAt {
			batch.EndTrack(identity, track.id, protocol.CodeTrackRejected)
		}
		return now >= track.expiresAt
	})
}
