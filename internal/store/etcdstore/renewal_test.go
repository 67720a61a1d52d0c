package etcdstore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestRemovedNodeDistinguishesARollbackFromARestart(t *testing.T) {
	t.Parallel()
	member := clustertest.StartStore(t, 1).Members[0]
	nodes := map[string]*Store{"in the backup": openStore(t, member.Address), "after the backup": openStore(t, member.Address)}
	newRenewal := func(incarnation string) func() error {
		return func() error {
			_, err := nodes[incarnation].RenewLease(t.Context(), incarnation)
			return err
		}
	}
	removeNodes := func(sweeper *Store) {
		for incarnation := range nodes {
			require.NoError(t, sweeper.RemoveNode(t.Context(), store.Lapse{Incarnation: incarnation, Revision: math.MaxInt64}))
		}
	}
	require.NoError(t, newRenewal("in the backup")())
	restoreDisk := clustertest.BackUpDisk(t, member) // It restarts the member.
	sweeper := openStore(t, member.Address)
	removeNodes(sweeper)
	for incarnation := range nodes {
		waitForSuccess(t, newRenewal(incarnation))
	}
	lostRevision := advanceRevision(t, sweeper)

	restoreDisk()
	require.NoError(t, member.Start(t.Context()))
	sweeper = openStore(t, member.Address)
	removeNodes(sweeper)
	for advanceRevision(t, sweeper) < lostRevision {
		continue
	}
	for incarnation := range nodes {
		waitForError(t, store.ErrStoreLost, newRenewal(incarnation))
	}
}
