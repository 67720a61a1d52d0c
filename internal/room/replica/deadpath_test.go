package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestSessionWithOnlySignalingIsReconnectingAndDoesNotExpire(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	alice.isMediaBlocked = true
	f.sendMedia(alice, 10*time.Second)
	f.advanceTime(6 * time.Second)
	require.Empty(t, alice.events)

	f.advanceTime(time.Minute)
	require.Len(t, alice.events, 1)
	require.Equal(t, protocol.PresenceReconnecting, alice.events[0].Presence)

	f.sendMedia(alice, time.Second)
	require.Len(t, alice.events, 2)
	require.Equal(t, protocol.PresenceConnected, alice.events[1].Presence)
}
