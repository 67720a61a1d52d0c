package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// A damaged compaction revision raises the revision at the next start. Once a snapshot has copied that, no member is replaced.
func TestKnownIssueCopiedCompactionRevisionIsNotRepaired(t *testing.T) {
	intact, intactDatabase := openKeyStore(t)
	damaged, damagedDatabase := openKeyStore(t)
	intact.Put([]byte("key"), nil, lease.NoLease)
	revision := damaged.Put([]byte("key"), nil, lease.NoLease) ^ 1<<24
	mvcc.SetScheduledCompact(damagedDatabase.BatchTx(), revision)
	damaged.Commit()
	require.NoError(t, damaged.Restore(damagedDatabase))
	require.Equal(t, revision, damaged.Rev())

	summary := requireSummary(t, damaged, damagedDatabase, revision)
	c := comparison{memberCount: 3, reports: []databaseReport{
		{databaseSummary: summary}, {databaseSummary: summary, IsCopy: true}, {databaseSummary: requireSummary(t, intact, intactDatabase, revision)},
	}}
	for _, report := range c.reports {
		require.ErrorContains(t, c.checkAgreement(report), "no majority of independent databases agrees")
	}
}
