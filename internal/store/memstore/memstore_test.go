package memstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

func TestContract(t *testing.T) {
	storetest.RunContract(t, memstore.New())
}

func TestReadUpdatesKeepsLastChangeOfEachNode(t *testing.T) {
	s := memstore.New()
	storetest.ClaimRoom(t, s, "earlier", 0)
	revision := s.ListRecords().Revision
	require.Equal(t, store.Update{Revision: revision}, s.ReadUpdates(revision))

	for _, incarnation := range []string{"removed", "restored"} {
		require.NoError(t, s.PutNode(t.Context(), store.NodeRecord{Node: storetest.NewNode(incarnation)}))
		require.NoError(t, s.RemoveNode(t.Context(), store.Lapse{Incarnation: incarnation}))
	}
	restored := store.NodeRecord{Node: storetest.NewNode("restored"), Load: 1}
	require.NoError(t, s.PutNode(t.Context(), restored))
	require.Equal(t,
		store.Update{Revision: revision + 5, Nodes: []store.NodeRecord{restored}, RemovedNodes: []string{"removed"}},
		s.ReadUpdates(revision))
}
