package etcdstore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// putOldBatch stores the first batch of room as release 0.1.0 did.
func putOldBatch(t *testing.T, s *Store, room, data string) {
	value, err := proto.Marshal(&recordpb.Batch{Format: baseFormat, Index: 1, Epoch: 1, Data: []byte(data)})
	require.NoError(t, err)
	putValue(t, s, newRoomKeys(room).formatBatchKey(1), string(value))
}

func countOldRecords(t *testing.T, s *Store) (oldCount, totalCount int) {
	entries, _, err := s.readPrefix(t.Context(), logPrefix, bulkTimeout)
	require.NoError(t, err)
	for _, entry := range entries {
		if lacksChecksum(entry) {
			oldCount++
		}
	}
	return oldCount, len(entries)
}

func TestFinalizationAddsChecksumsAndKeepsExpiries(t *testing.T) {
	const roomCount = checksumPageSize + 1
	s := startSingleMember(t)
	for index := range roomCount {
		room := fmt.Sprint("élève/", index)
		putOldBatch(t, s, room, "ban")
		putValue(t, s, logExpiries.formatPrefix(time.Now().Add(time.Hour))+room, "")
	}
	_, err := s.FinalizeUpgrade(t.Context())
	require.NoError(t, err)
	oldCount, _ := countOldRecords(t, s)
	require.Less(t, oldCount, roomCount)
	require.NoError(t, checksumMigration{s}.addChecksums(t.Context(), time.Minute))
	oldCount, _ = countOldRecords(t, s)
	require.Zero(t, oldCount)
	log, err := s.ReadLog(t.Context(), "élève/0")
	require.NoError(t, err)
	require.Equal(t, []store.Batch{{Index: 1, Epoch: 1, Data: []byte("ban")}}, log.Batches)

	for delay, expectedCount := range []int{roomCount, 0} {
		require.NoError(t, s.deleteExpiredData(t.Context(), logExpiries, time.Now().Add(time.Duration(47+2*delay)*time.Hour)))
		_, totalCount := countOldRecords(t, s)
		require.Equal(t, expectedCount, totalCount)
	}
}

func TestDamageOfOneMemberGetsNoChecksum(t *testing.T) {
	cluster := clustertest.StartStore(t, 3, "--history-retention", "1h")
	s, damaged := openStore(t, cluster.StoreEndpoints()...), cluster.Members[0]
	putOldBatch(t, s, "algebra", "banned-student")
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{damaged.Address}})
	require.NoError(t, err)
	defer client.Close()
	damagedView := openStore(t, damaged.Address)
	waitForSuccess(t, func() error {
		// A defragmentation commits the database, and the write then discards the cached read buffer.
		_, _ = client.Defragment(t.Context(), damaged.Address)
		damageFile(t, filepath.Join(damaged.DataDirectory, "rsfu-etcd/member/snap/db"), "banned-student")
		advanceRevision(t, damagedView)
		log, err := damagedView.ReadLog(t.Context(), "algebra")
		if err == nil && string(log.Batches[0].Data) == "banned-student" {
			return fmt.Errorf("member %s serves the intact value", damaged.Name)
		}
		return err
	})

	require.NoError(t, checksumMigration{s}.addChecksums(t.Context(), time.Minute))
	log, err := damagedView.ReadLog(t.Context(), "algebra")
	require.NoError(t, err)
	require.Equal(t, "banned-student", string(log.Batches[0].Data))
}

// damageFile inverts one bit of the first copy of text, in place.
func damageFile(t *testing.T, path, text string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if offset := bytes.Index(content, []byte(text)); offset >= 0 {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(offset))
		require.NoError(t, err)
	}
}

func TestReceiptHasAChecksumOnceFinalized(t *testing.T) {
	s := startSingleMember(t)
	putValue(t, s, receiptPrefix+"old", "{}")
	require.NoError(t, s.PutReceipt(t.Context(), store.Receipt{ID: "new", Value: "{}"}))
	for _, id := range []string{"old", "new"} {
		value, err := s.GetReceipt(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, "{}", value)
	}
	stored, err := s.executeOperations(t.Context(), requestTimeout, clientv3.OpGet(receiptPrefix+"new"))
	require.NoError(t, err)
	putValue(t, s, receiptPrefix+"new", stored.getValue(0)+" ")
	_, err = s.GetReceipt(t.Context(), "new")
	require.ErrorIs(t, err, store.ErrUnreadableRecord)
}
