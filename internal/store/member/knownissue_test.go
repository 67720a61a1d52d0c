package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// Member c answers, and its disk keeps it from being elected. The logs of a and b are intact, which neither can know.
func TestKnownIssueHungDiskWithTheLongestLogBlocksARestart(t *testing.T) {
	peer, hung := newStatus("b", PhaseVoter, 10), newStatus("c", PhaseVoter, 11)
	peer.MemberID, hung.MemberID = 2, 3
	v := view{newStatus("a", PhaseVoter, 10), []Status{peer, hung}, 3}
	requiredEntry, err := v.findRequiredEntry()
	require.NoError(t, err)
	require.Equal(t, []Status{hung}, v.selectSafePeers(requiredEntry))
}

// The leader has skipped a write because of a damaged record, which was replaced before any scan.
func TestKnownIssueDivergenceWithoutADamagedRecordSpreadsBySnapshot(t *testing.T) {
	leader, database := openKeyStore(t)
	leader.Put([]byte("owner"), addChecksum("other", "node"), lease.NoLease)
	require.Equal(t, 1, requireSummary(t, leader, database, leader.Rev()).DamagedCount)
	diverged := requireSummary(t, leader, database, leader.Put([]byte("owner"), addChecksum("owner", "node"), lease.NoLease))
	require.Zero(t, diverged.DamagedCount, "checkSnapshotSource passes")

	intact := databaseSummary{HasRevision: true, Digest: diverged.Digest + 1}
	c := comparison{memberCount: 3, reports: []databaseReport{{databaseSummary: diverged}, {databaseSummary: diverged, IsCopy: true}, {databaseSummary: intact}}}
	require.ErrorContains(t, c.checkAgreement(c.reports[2]), "no majority of independent databases agrees")
}

func TestKnownIssueReplacementAtANewAddressDoesNotReleaseAWithheldSnapshot(t *testing.T) {
	replacement := newStatus("c", PhaseEmpty, 0)
	replacement.Members["c"] = "new:1"
	v := view{newStatus("a", PhaseVoter, 9000), []Status{newStatus("b", PhaseVoter, 10), replacement}, 3}
	require.ErrorContains(t, v.checkOnlySource(8000), "1 of the 2 other members answered")
}

// etcd builds its index from the damaged file, and writes a tombstone without a value that could hold a checksum.
func TestKnownIssueDeletionOfAnotherKeyIsNotDetectedAfterARestart(t *testing.T) {
	keyStore, database := openKeyStore(t)
	for _, key := range []string{"batch-1", "batch-3"} {
		keyStore.Put([]byte(key), addChecksum(key, "value"), lease.NoLease)
	}
	tombstone := deleteKey(keyStore, "batch-1")
	damaged := openDamagedCopy(t, database, tombstone+"batch-1", tombstone+"batch-3")
	restarted := mvcc.NewStore(zap.NewNop(), damaged, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer restarted.Close()
	require.Zero(t, requireSummary(t, restarted, damaged, restarted.Rev()).DamagedCount)
}
