package clientstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// receiveOwnEvent delivers event as the next one, about the client's own identity.
func (f *fixture) receiveOwnEvent(event protocol.Event) {
	event.Sequence, event.Identity = f.client.Roster().Sequence+1, "alice"
	f.receiveFromOwner(protocol.ServerMessage{Events: []protocol.Event{event}})
}

func TestResentUnmuteKeepsTheSequenceAtWhichItWasRequested(t *testing.T) {
	f := newFixture(t)
	unmute := clientstate.Submit{Request: protocol.Request{Action: protocol.ActionUnmute, TrackID: microphone.ID}}
	f.stepClient(unmute)
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventModeratorMuted, Kinds: []protocol.TrackKind{protocol.KindAudio}})
	f.stepClient(unmute, clientstate.Closed{Generation: joinGeneration})
	requests := f.completeDial(ownerURL).Resume.Requests
	require.Equal(t, []uint64{1, 2}, []uint64{requests[0].Sequence, requests[1].Sequence})
}

func TestModeratorMuteHoldsForOldAndNewTracksUntilTheyAreUnmuted(t *testing.T) {
	f := newFixture(t)
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventModeratorMuted, Kinds: []protocol.TrackKind{protocol.KindVideo}})
	for index, track := range []protocol.Track{{ID: "camera", Kind: protocol.KindVideo}, {ID: "screen", Kind: protocol.KindScreen, Muted: true}} {
		f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: new(track)}})
		track.Muted = true
		f.receiveOwnEvent(protocol.Event{Type: protocol.EventPublished, RequestID: uint64(index + 1), Track: &track})
	}
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventModeratorMuted, Kinds: []protocol.TrackKind{protocol.KindAudio}})
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventUnmuted, TrackID: "camera"})
	require.Equal(t, []clientstate.ModeratorMuteChanged{{TrackID: "camera", Muted: true}, {TrackID: microphone.ID, Muted: true}, {TrackID: "camera"}},
		filterEffects[clientstate.ModeratorMuteChanged](f))
}

func TestTrackWithoutAGrantIsNoLongerOffered(t *testing.T) {
	f := newFixture(t)
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventGrantsChanged, Grants: &protocol.Grants{}})
	require.Equal(t, microphone.ID, filterEffects[clientstate.TrackRejected](f)[0].TrackID)
	require.Empty(t, f.getLastMessage(joinGeneration).Negotiation.Offer.Tracks)
}

func TestTrackThatTheServerUnpublishedIsReportedUnlessAnUnpublishIsPending(t *testing.T) {
	event := protocol.Event{Type: protocol.EventUnpublished, TrackID: microphone.ID, Reason: protocol.CodeTrackRejected}
	f := newFixture(t)
	f.receiveOwnEvent(event)
	require.Len(t, filterEffects[clientstate.TrackRejected](f), 1)
	require.Empty(t, f.getLastMessage(joinGeneration).Negotiation.Offer.Tracks)

	f = newFixture(t)
	f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionUnpublish, TrackID: microphone.ID}})
	f.receiveOwnEvent(event)
	require.Empty(t, filterEffects[clientstate.TrackRejected](f))
}

func TestTrackThatTheServerUnpublishedLeavesTheOthers(t *testing.T) {
	f := newFixture(t)
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventPublished, Track: &protocol.Track{ID: "camera", Kind: protocol.KindVideo}})
	f.receiveOwnEvent(protocol.Event{Type: protocol.EventUnpublished, TrackID: "camera", Reason: protocol.CodeTrackRejected})
	rejected := filterEffects[clientstate.TrackRejected](f)
	require.Len(t, rejected, 1)
	require.Equal(t, "camera", rejected[0].TrackID)
}
