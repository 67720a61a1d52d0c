package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// The history builder uses roster too, so these tests compare it with literal states.

func newTestRoster() roster {
	return newRoster([]protocol.Participant{
		{Identity: "tutor", Tracks: []protocol.Track{{ID: "camera"}, {ID: "screen"}}},
		{Identity: "automatic", AutoSubscribe: true},
		{Identity: "manual"},
	})
}

func TestRosterAppliesEvents(t *testing.T) {
	state := newTestRoster()
	for _, event := range []protocol.Event{
		{Type: protocol.EventPublished, Identity: "tutor", Track: &protocol.Track{ID: "voice"}},
		{Type: protocol.EventMuted, Identity: "tutor", TrackID: "voice"},
		{Type: protocol.EventUnsubscribed, Identity: "automatic", TrackID: "camera"},
		{Type: protocol.EventUnsubscribed, Identity: "automatic", TrackID: "camera"},
		{Type: protocol.EventUnsubscribed, Identity: "automatic", TrackID: "voice"},
		{Type: protocol.EventSubscribed, Identity: "automatic", TrackID: "voice"},
		{Type: protocol.EventSubscribed, Identity: "manual", TrackID: "screen"},
		{Type: protocol.EventSubscribed, Identity: "manual", TrackID: "camera"},
		{Type: protocol.EventUnpublished, Identity: "tutor", TrackID: "screen"},
	} {
		require.NoError(t, state.applyEvent(&event))
	}
	assert.Equal(t, roster{
		"tutor":     {Identity: "tutor", Tracks: []protocol.Track{{ID: "camera"}, {ID: "voice", Muted: true}}},
		"automatic": {Identity: "automatic", AutoSubscribe: true, Exceptions: []string{"camera"}},
		"manual":    {Identity: "manual", Exceptions: []string{"camera"}},
	}, state)
	assert.Equal(t, [sideCount][]string{{"camera", "voice"}, nil}, state.listTracks("tutor", nil))
	assert.Equal(t, [sideCount][]string{nil, {"voice"}}, state.listTracks("automatic", nil))
	assert.Equal(t, [sideCount][]string{nil, {"camera"}}, state.listTracks("manual", nil))

	require.NoError(t, state.applyEvent(&protocol.Event{Type: protocol.EventLeft, Identity: "tutor"}))
	assert.NotContains(t, state, "tutor")
	assert.Empty(t, state["manual"].Exceptions)
}

func TestRosterRejectsImpossibleEvents(t *testing.T) {
	for expected, event := range map[string]protocol.Event{
		"not in the room":        {Type: protocol.EventPresence, Identity: "nobody"},
		"already exists":         {Type: protocol.EventPublished, Identity: "manual", Track: &protocol.Track{ID: "camera"}},
		"does not exist":         {Type: protocol.EventSubscribed, Identity: "manual", TrackID: "voice"},
		`belongs to "tutor"`:     {Type: protocol.EventMuted, Identity: "manual", TrackID: "camera"},
		"no session to replace":  {Type: protocol.EventReplaced, Identity: "nobody", Participant: &protocol.Participant{Identity: "nobody"}},
		"participant is missing": {Type: protocol.EventJoined, Identity: "nobody"},
		"type is unknown":        {Type: "renamed", Identity: "tutor", TrackID: "camera"},
	} {
		assert.ErrorContains(t, newTestRoster().applyEvent(&event), expected)
	}
}
