package etcdstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

func TestSweptNodeOfThePreviousReleasePreventsFinalizationUntilItIsRemoved(t *testing.T) {
	s := startSingleMember(t)
	putRecord(t, s, identityKey, &recordpb.Identity{Format: mergedSnapshotFormat, StoreId: s.ID()})
	putRecord(t, s, nodePrefix+"old-1", &recordpb.Node{Format: baseFormat, MaxFormat: mergedSnapshotFormat, Incarnation: &recordpb.Incarnation{Name: "old", Id: "old-1"}})
	upgrade, err := s.FinalizeUpgrade(t.Context())
	require.NoError(t, err)
	require.Equal(t, store.Upgrade{OldNodes: []string{"old"}}, upgrade)

	require.NoError(t, s.SweepNode(t.Context(), store.Lapse{Incarnation: "old-1"}))
	upgrade, err = s.FinalizeUpgrade(t.Context())
	require.NoError(t, err)
	require.Equal(t, store.Upgrade{OldNodes: []string{"old"}}, upgrade)

	require.NoError(t, s.RemoveNode(t.Context(), store.Lapse{Incarnation: "old-1"}))
	upgrade, err = s.FinalizeUpgrade(t.Context())
	require.NoError(t, err)
	require.Equal(t, store.Upgrade{Finalized: true}, upgrade)
}

func TestNodeLearnsOfTheFinalizationAtItsNextRenewal(t *testing.T) {
	first := startSingleMember(t)
	require.True(t, first.IsFinalized(), "a new store is finalized")
	for _, format := range []uint32{baseFormat, mergedSnapshotFormat} {
		putRecord(t, first, identityKey, &recordpb.Identity{Format: format, StoreId: first.ID()})
		s := openStore(t, first.pool.endpoints...)
		_, err := s.RenewLease(t.Context(), "node")
		require.NoError(t, err)
		require.False(t, s.IsFinalized())

		_, err = first.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		_, err = s.RenewLease(t.Context(), "node")
		require.NoError(t, err)
		require.True(t, s.IsFinalized())
	}
}
