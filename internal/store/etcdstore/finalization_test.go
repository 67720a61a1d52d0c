package etcdstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

func TestSweptNodeOfThePreviousReleasePreventsFinalizationUntilItIsRemoved(t *testing.T) {
	s := startSingleMember(t)
	putRecord(t, s, identityKey, &recordpb.Identity{Format: baseFormat, StoreId: s.ID()})
	putRecord(t, s, nodePrefix+"old-1", &recordpb.Node{Format: baseFormat, Incarnation: &recordpb.Incarnation{Name: "old", Id: "old-1"}})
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
