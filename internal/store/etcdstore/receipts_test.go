package etcdstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

func TestOnlyReceiptsWithMaxReceiptCountNewerOnesAreDeleted(t *testing.T) {
	s := startSingleMember(t)
	// The order of these ids differs from that of their writes.
	oldIDs := []string{"z", "a"}
	for _, id := range oldIDs {
		require.NoError(t, s.PutReceipt(t.Context(), store.Receipt{ID: id, Value: id}))
	}
	var writes []clientv3.Op
	for remainingCount := store.MaxReceiptCount - 2; remainingCount > 0; remainingCount-- {
		if writes = append(writes, clientv3.OpPut(fmt.Sprint(receiptPrefix, "m", remainingCount), "value")); remainingCount%100 == 1 {
			_, err := s.executeOperations(t.Context(), bulkTimeout, writes...)
			require.NoError(t, err)
			writes = nil
		}
	}
	readOldValues := func() (values string) {
		for _, id := range oldIDs {
			value, err := s.GetReceipt(t.Context(), id)
			require.NoError(t, err)
			values += value
		}
		return values
	}
	require.NoError(t, s.PutReceipt(t.Context(), store.Receipt{ID: "first", Value: "value"}))
	require.Equal(t, "za", readOldValues())
	require.NoError(t, s.PutReceipt(t.Context(), store.Receipt{ID: "second", Value: "value"}))
	require.Equal(t, "a", readOldValues())
	require.NoError(t, s.ForceDeleteRoom(t.Context(), "algebra", store.Receipt{ID: "third", Value: "value"}))
	require.Empty(t, readOldValues())
}

func TestForcedDeletionOmitsAnOptionalReceiptInAFullStore(t *testing.T) {
	s := startSingleMember(t)
	storetest.ClaimRoom(t, s, "algebra", 0)
	request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE}
	_, err := etcdserverpb.NewMaintenanceClient(s.pool.connections[0]).Alarm(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, s.ForceDeleteRoom(t.Context(), "algebra", store.Receipt{ID: "generated", Value: "value", IsOptional: true}))
	ownership, err := s.GetOwnership(t.Context(), "algebra")
	require.NoError(t, err)
	require.Zero(t, ownership.Epoch)
}

func TestForcedDeletionIgnoresNoCommitUnderAnOwnerRecordWithoutAVersionKey(t *testing.T) {
	s := startSingleMember(t)
	fence := storetest.ClaimRoom(t, s, "room", 0)
	// A claim of 0.2.0 wrote only the owner record.
	claim, err := s.pool.newKVClient(0).Put(t.Context(), newRoomKeys("room").owner, "", clientv3.WithIgnoreValue())
	require.NoError(t, err)
	fence.Epoch = claim.Header.Revision
	storetest.AppendBatches(t, s, &fence, 1)
	deletion := store.Receipt{Condition: &store.RoomUnchanged{Room: "room", Revision: fence.Epoch, IgnoresCommits: true}}
	require.ErrorIs(t, s.ForceDeleteRoom(t.Context(), "room", deletion), store.ErrFenced)
}
