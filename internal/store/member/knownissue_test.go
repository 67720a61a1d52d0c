package member

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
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

// The raised revision is still in order, and beyond the range of the scan.
func TestKnownIssueRaisedRevisionOfTheLastRecordIsNotDetected(t *testing.T) {
	leader, database := openKeyStore(t)
	revision := leader.Put([]byte("key"), addChecksum("key", "value"), lease.NoLease)
	path := saveDamagedSnapshot(t, database, string(encodeRevision(revision)), string(encodeRevision(revision|1<<32)))
	_, err := repairSnapshot(path, database)
	require.NoError(t, err, "the receiver accepts the snapshot")

	damaged := backend.NewDefaultBackend(zap.NewNop(), path)
	summary, _ := summarizeRecords(damaged, revision, revision)
	require.NoError(t, damaged.Close())
	require.Equal(t, databaseSummary{HasRevision: true}, summary, "the scan finds neither the record nor damage")
}

// The next batch starts at the raised revision, which is beyond its successors.
func TestKnownIssueRaisedRevisionAtTheEndOfABatchIsNotCounted(t *testing.T) {
	reader := bufferedReader{file: [][]byte{encodeRevision(0), encodeRevision(1), encodeRevision(2), encodeRevision(3 | 1<<32), encodeRevision(4)}}
	require.True(t, hasUnorderedRevisions(reader, 5))
	require.False(t, hasUnorderedRevisions(reader, 4))
}

// A tombstone has no value, and so no checksum that covers its key.
func TestKnownIssueDamagedKeyOfATombstoneIsNotDetected(t *testing.T) {
	leader, database := openKeyStore(t)
	leader.Put([]byte("deleted"), addChecksum("deleted", "value"), lease.NoLease)
	_, revision := leader.DeleteRange([]byte("deleted"), nil)
	// The file has the revision, its tombstone mark, and then the record, whose only field is the key.
	tombstone := string(encodeRevision(revision)) + "t\x0a\x07"
	path := saveDamagedSnapshot(t, database, tombstone+"deleted", tombstone+"damaged")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), tombstone+"damaged")
	damagedRecords, err := readDamagedRecords(path)
	require.NoError(t, err)
	require.Empty(t, damagedRecords)
}
