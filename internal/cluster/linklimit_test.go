package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestHandoverCarriesTheLinkLimits(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	prepared := buildPrepared(f.requireClaim(store.ClaimCreate).Room, peerA)
	prepared.Handover.LinkLimits = replica.LinkLimits{"alice": 400e3}
	f.stepAgent(prepared)
	require.Equal(t, prepared.Handover.LinkLimits, filterEffects[cluster.SendHandover](f)[0].Handover.LinkLimits[roomName])
}
