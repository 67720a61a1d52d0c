package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

// A planned move drops no packet, so a frame that the previous node delivers late is numbered after newer ones.
func TestKnownIssueLateFrameOfAPlannedMoveIsOutOfOrder(t *testing.T) {
	d := driver{session: &Session{}}
	d.executeMediaEffect(clientstate.MovePlanned{})
	timestamps := spliceBacklog(t, &d.session.remoteTracks)
	require.Len(t, timestamps, 6)
	require.Less(t, timestamps[3], timestamps[2])
}
