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

// An intact member has a lower version than the damaged one that answered the last renewal.
func TestRenewalDoesNotDependOnTheVersionOfItsCounter(t *testing.T) {
	t.Parallel()
	s := startSingleMember(t)
	client, counterKey := s.pool.newKVClient(0), formatRenewalCounterKey("node")
	for range 3 {
		_, err := s.RenewLease(t.Context(), "node")
		require.NoError(t, err)
	}
	_, err := client.Delete(t.Context(), counterKey)
	require.NoError(t, err)
	_, err = client.Put(t.Context(), counterKey, "")
	require.NoError(t, err)
	_, err = s.RenewLease(t.Context(), "node")
	require.NoError(t, err)
}
