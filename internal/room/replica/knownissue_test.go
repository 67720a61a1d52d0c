package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

func TestKnownIssueBlockedPageExpiresOnANodeWithoutItsTransport(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	alice.silent = true
	packet := replica.MediaReceived{TransportID: uint64(alice.id)}
	f.repeatInputs(time.Minute, packet)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)

	f.startOwner(replica.Config{})
	f.repeatInputs(expiryTimeout, packet)
	require.Empty(t, f.readStoredRoom().State.Sessions())
}
