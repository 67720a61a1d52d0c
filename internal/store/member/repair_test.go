package member

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store/checksum"
)

func addChecksum(key, fields string) []byte {
	return append(checksum.EncodeField([]byte(key), []byte(fields)), fields...)
}

func saveDamagedSnapshot(t *testing.T, database backend.Backend, original, replacement string) string {
	var content bytes.Buffer
	snapshot := database.Snapshot()
	_, err := snapshot.WriteTo(&content)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())
	path := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content.Bytes(), []byte(original), []byte(replacement)), 0o600))
	return path
}

func TestRepairHidesNoDamageThatDecidesTransactions(t *testing.T) {
	keyStore, database := openKeyStore(t)
	keyStore.Put([]byte("owner"), addChecksum("owner", "node"), lease.NoLease)
	keyStore.Put([]byte(generationKey), addChecksum(generationKey, "fields"), lease.NoLease)
	// The key is followed by create_revision and mod_revision.
	for original, replacement := range map[string]string{"fields": "FIELDS", "owner\x10\x02\x18\x02": "owner\x10\x02\x18\x03"} {
		path := saveDamagedSnapshot(t, database, original, replacement)
		_, err := repairSnapshot(path, database)
		require.NoError(t, err)
		damaged, err := readDamagedRecords(path)
		require.NoError(t, err)
		require.Len(t, damaged, 1)
	}
}

func TestRepairReplacesOnlyTheRecordsThatTheReceiverHas(t *testing.T) {
	sender, senderDatabase := openKeyStore(t)
	receiver, receiverDatabase := openKeyStore(t)
	for _, key := range []string{"shared", "diverged-a", "later"} {
		sender.Put([]byte(key), addChecksum(key, "fields"), lease.NoLease)
	}
	for _, key := range []string{"shared", "diverged-b"} {
		receiver.Put([]byte(key), addChecksum(key, "fields"), lease.NoLease)
	}
	path := saveDamagedSnapshot(t, senderDatabase, "fields", "FIELDS")

	repairedCount, err := repairSnapshot(path, receiverDatabase)
	require.NoError(t, err)
	require.Equal(t, 1, repairedCount)
	damaged, err := readDamagedRecords(path)
	require.NoError(t, err)
	require.Len(t, damaged, 2)
	for _, record := range damaged {
		require.NotContains(t, string(record), "shared")
	}
}

func TestOriginalIsRecognizedAfterEachInvertedBit(t *testing.T) {
	original, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("key"), Value: addChecksum("key", "fields"), CreateRevision: 7, ModRevision: 7, Version: 1})
	require.NoError(t, err)
	for bit := range 8 * len(original) {
		damaged := bytes.Clone(original)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.True(t, isOriginal(encodeRevision(7), original, damaged), "bit %d", bit)
	}
}

// The damage may have changed the results of transactions, which a repair of the record does not undo.
func TestRepairedCopyYieldsToDatabaseThatWasNeverDamaged(t *testing.T) {
	damaged := databaseReport{Name: "a", databaseSummary: databaseSummary{HasRevision: true, Digest: 1, DamagedCount: 1}}
	repaired := databaseReport{Name: "b", databaseSummary: databaseSummary{HasRevision: true, Digest: 2}, IsCopy: true, IsRepaired: true}
	intact := databaseReport{Name: "c", databaseSummary: databaseSummary{HasRevision: true, Digest: 3}}
	c := comparison{reports: []databaseReport{damaged, repaired}, memberCount: 3}
	require.Equal(t, []databaseReport{repaired}, c.listSources(damaged))
	c.reports = append(c.reports, intact)
	require.Equal(t, []databaseReport{intact}, c.listSources(damaged))
	require.Equal(t, []databaseReport{intact}, c.listSources(repaired))
	require.Empty(t, c.listSources(intact))
}

func TestDamagedMemberIsTheOnlySourceOnlyIfAllOthersLackItsCommit(t *testing.T) {
	self, lagging := newStatus("a", PhaseVoter, 9000), newStatus("b", PhaseVoter, 10)
	checkBeside := func(peers ...Status) error { return view{self, append(peers, lagging), 3}.checkOnlySource(8000) }
	require.ErrorContains(t, checkBeside(), "1 of the 2 other members answered")
	require.ErrorContains(t, checkBeside(newStatus("c", PhaseWaiting, 8000)), `"c" also has`)
	require.NoError(t, checkBeside(newStatus("c", PhaseWaiting, 20)))
	require.NoError(t, checkBeside(newStatus("c", PhaseEmpty, 0)))
	foreign := newStatus("c", PhaseWaiting, 8000)
	foreign.ClusterID = 7
	require.NoError(t, checkBeside(foreign))
	lagging.Forced = true
	require.NoError(t, checkBeside())
}

func TestDamagedLeaderYieldsToARunningVoterThatHasItsCommit(t *testing.T) {
	lagging, current, withholding := newStatus("b", PhaseVoter, 10), newStatus("c", PhaseVoter, 8000), newStatus("d", PhaseVoter, 8000)
	lagging.MemberID, current.MemberID, withholding.MemberID, withholding.WithholdsSnapshot = 2, 3, 4, true
	v := view{newStatus("a", PhaseVoter, 9000), []Status{lagging, current, withholding, newStatus("e", PhaseWaiting, 8000)}, 5}
	require.Equal(t, []databaseReport{{MemberID: 3}}, v.listSuccessors(8000))
}

// receiveSnapshot admits the file at path from a sender that answers with source, and returns the receiver's disk.
func receiveSnapshot(t *testing.T, source snapshotSource, path string, database backend.Backend) *disk {
	storage, err := attemptSnapshot(t, source, path, database)
	require.NoError(t, err)
	return storage
}

func attemptSnapshot(t *testing.T, source snapshotSource, path string, database backend.Backend) (*disk, error) {
	sender := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeResult(w, source, nil) }))
	defer sender.Close()
	storage, err := openDisk(t.TempDir())
	require.NoError(t, err)
	defer storage.lock.Close()
	require.NoError(t, os.MkdirAll(storage.walDirectory, 0o700))
	receiver := member{disk: storage, logger: slog.New(slog.DiscardHandler)}
	return storage, receiver.admitSnapshot(t.Context(), sender.URL, path, database)
}

func TestSnapshotInheritsTheRepairMarkOfItsSender(t *testing.T) {
	_, database := openKeyStore(t)
	for _, isRepaired := range []bool{false, true} {
		storage := receiveSnapshot(t, snapshotSource{IsRepaired: isRepaired}, saveDamagedSnapshot(t, database, "", ""), database)
		require.True(t, storage.isCopy())
		require.Equal(t, isRepaired, storage.isRepaired())
	}
}

func TestTransferEndsOnceItsSnapshotIsObsolete(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "snapshot"))
	require.NoError(t, err)
	defer file.Close()
	database := bytes.NewReader(make([]byte, 4*snapshotChunkSize))
	size, err := admittedBody{ReadCloser: io.NopCloser(database), envelope: new(bytes.Buffer), checkMessage: func(*raftpb.Message) error {
		if int64(database.Len()) < database.Size() {
			return errSnapshotObsolete
		}
		return nil
	}}.WriteTo(file)
	require.ErrorIs(t, err, errSnapshotObsolete)
	require.EqualValues(t, snapshotChunkSize, size)
}

func TestSnapshotThatEtcdCannotOpenIsRefused(t *testing.T) {
	sender, senderDatabase := openKeyStore(t)
	_, receiverDatabase := openKeyStore(t)
	putRevision := sender.Put([]byte("key"), nil, lease.NoLease)
	_, deletionRevision := sender.DeleteRange([]byte("key"), nil)
	// 0x0a is the tag of the key, and 0x0f has no valid wire type.
	replacements := map[string]string{"\x0a\x03key": "\x0f\x03key"}
	for _, revision := range []int64{putRevision, deletionRevision} {
		main := string(encodeRevision(revision)[:8])
		replacements[main+"_"], replacements[main+"_\x00"] = main+"^", main+"_\x80"
	}
	for original, replacement := range replacements {
		_, err := repairSnapshot(saveDamagedSnapshot(t, senderDatabase, original, replacement), receiverDatabase)
		require.ErrorContains(t, err, "cannot be decoded", "%q", replacement)
	}
}

func TestUnorderedRevisionIsDamageAndItsSnapshotIsRefused(t *testing.T) {
	sender, senderDatabase := openKeyStore(t)
	_, receiverDatabase := openKeyStore(t)
	for index := range 10 {
		sender.Put([]byte{byte(index)}, nil, lease.NoLease)
	}
	// The file must have a freelist, or bbolt would not open its damaged copy for the scan.
	path := saveDamagedSnapshot(t, senderDatabase, "", "")
	file, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, revision := range []int64{2, 7, 9, 6 | 1<<32, 6 | math.MinInt64} {
		replacement := append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_')
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, encodeRevision(6)[:9], replacement), 0o600))
		_, err := repairSnapshot(path, receiverDatabase)
		require.ErrorContains(t, err, "out of order", "revision %x", revision)

		damaged := backend.NewDefaultBackend(zap.NewNop(), path)
		summary := summarizeRecords(damaged, sender.Rev(), sender.Rev())
		require.NoError(t, damaged.Close())
		require.Positive(t, summary.DamagedCount, "revision %x", revision)
	}
}

func TestBufferedRevisionsThatRepeatTheFileAreNotUnordered(t *testing.T) {
	// Each bit of a mask selects one revision.
	listRevisions := func(mask int) (revisions [][]byte) {
		for revision := range int64(5) {
			if mask>>revision&1 == 1 {
				revisions = append(revisions, encodeRevision(revision))
			}
		}
		return revisions
	}
	for fileMask := range 32 {
		for bufferMask := range 32 {
			for batchSize := int64(2); batchSize <= 11; batchSize++ {
				reader := bufferedReader{file: listRevisions(fileMask), buffer: listRevisions(bufferMask)}
				require.False(t, hasUnorderedRevisions(reader, batchSize), "file %b, buffer %b, batch size %d", fileMask, bufferMask, batchSize)
			}
		}
	}
	unordered := append(listRevisions(0b10111), encodeRevision(3))
	require.True(t, hasUnorderedRevisions(bufferedReader{file: unordered, buffer: [][]byte{encodeRevision(9)}}, 4), "in the second batch")
}

// bufferedReader combines ranges as etcd's read transaction does: buffer uses the limit first, and follows file in the result.
type bufferedReader struct {
	backend.UnsafeReader
	file, buffer [][]byte
}

func (r bufferedReader) UnsafeRange(_ backend.Bucket, start, _ []byte, limit int64) (keys, values [][]byte) {
	selectRange := func(revisions [][]byte, count int) [][]byte {
		index, _ := slices.BinarySearchFunc(revisions, start, bytes.Compare)
		return revisions[index:min(index+count, len(revisions))]
	}
	buffered := selectRange(r.buffer, int(limit))
	keys = slices.Concat(selectRange(r.file, int(limit)-len(buffered)), buffered)
	return keys, keys
}
