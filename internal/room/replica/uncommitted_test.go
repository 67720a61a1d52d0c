package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestNegotiatedUplinkIsMutedUntilItsCommit(t *testing.T) {
	f := newFixture(t)
	alice := f.openConnection("alice", protocol.Hello{Join: &protocol.Join{}, Generation: 1, Offer: buildVideoOffer(1, "camera", "VP8")})
	f.writesBlocked = true
	f.stepOwner(alice.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionPublish, Track: &protocol.Track{ID: "camera", Kind: protocol.KindVideo}}))
	require.Len(t, f.table.Transports[0].Uplinks, 1)
	require.True(t, f.table.Transports[0].Uplinks[0].Muted)

	f.unblockWrites()
	require.Len(t, f.table.Transports[0].Uplinks, 1)
	require.False(t, f.table.Transports[0].Uplinks[0].Muted)
}
