package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

const orphanCount = 20

// createOrphans gives orphanCount rooms to peerA, which then stops renewing its lease.
func (f *fixture) createOrphans(renewingPeers ...store.Node) {
	for index := range orphanCount {
		_, err := f.store.Claim(f.t.Context(), store.Claim{Room: fmt.Sprint("orphan-", index), Owner: peerA, Reason: store.ClaimCreate})
		require.NoError(f.t, err)
	}
	f.renewingPeers = renewingPeers
}

func TestShareOfAStallingPeerIsSwept(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB, Quorum: 2, Stalling: true})
	f.createOrphans(peerB)
	f.advanceTime(8 * time.Second)
	require.Len(t, filterEffects[cluster.RoomClaimed](f), orphanCount)
	require.NotEmpty(t, filterEffects[cluster.SweepNode](f))
}

func TestNodeWithRepeatedRenewalGapsSweeps(t *testing.T) {
	f := newFixture(t, peerA)
	f.createOrphans()
	for range 8 {
		f.renewalsFail = true
		f.advanceTime(300 * time.Millisecond)
		f.renewalsFail = false
		f.advanceTime(time.Second)
	}
	require.Len(t, filterEffects[cluster.RoomClaimed](f), orphanCount)
}
