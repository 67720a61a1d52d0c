package clientstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSelectionPausesTheOtherUnmutedSubscriptionsOfItsMedia(t *testing.T) {
	welcome := &protocol.Welcome{Identity: "alice"}
	current := roster.New(1, []protocol.Participant{
		{Identity: "alice", AutoSubscribe: true, Exceptions: []string{"declined"}, Tracks: []protocol.Track{{ID: "own", Kind: protocol.KindAudio}}},
		{Identity: "bob", Tracks: []protocol.Track{
			{ID: "selected", Kind: protocol.KindAudio}, {ID: "excluded", Kind: protocol.KindAudio}, {ID: "declined", Kind: protocol.KindAudio},
			{ID: "muted", Kind: protocol.KindAudio, Muted: true}, {ID: "camera", Kind: protocol.KindVideo}, {ID: "screen", Kind: protocol.KindScreen},
		}},
	})
	announced := &protocol.Paused{TrackIDs: []string{"screen"}, Selection: protocol.Selection{Audio: []string{"selected"}}}
	var pauses pauseSet
	require.True(t, pauses.update(announced, current, welcome))
	require.Equal(t, []string{"excluded", "screen"}, pauses.trackIDs)
	require.False(t, pauses.update(announced, current, welcome))

	current, err := current.Apply(protocol.Event{Sequence: 2, Type: protocol.EventUnmuted, Identity: "bob", TrackID: "muted"})
	require.NoError(t, err)
	require.True(t, pauses.update(announced, current, welcome))
	require.Equal(t, []string{"excluded", "muted", "screen"}, pauses.trackIDs)
	require.True(t, pauses.update(nil, current, welcome))
	require.Empty(t, pauses.trackIDs)
}
