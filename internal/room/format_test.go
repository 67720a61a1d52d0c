package room

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func requireFormat(t *testing.T, expected uint32, builder *BatchBuilder) {
	t.Helper()
	var batch roompb.Batch
	var snapshot roompb.Snapshot
	require.NoError(t, unmarshalMessage(builder.Batch.Encode(), &batch))
	require.NoError(t, unmarshalMessage(builder.State.EncodeSnapshot(), &snapshot))
	require.Equal(t, []uint32{expected, expected}, []uint32{batch.FormatVersion, snapshot.FormatVersion})
}

func TestRoomKeepsFormat3OnceItIsFinalized(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	builder := State{}.BeginBatch(1, now)
	requireFormat(t, 1, builder)
	require.Equal(t, protocol.CodeNotFinalized, builder.State.CheckFinalized().Code)

	builder.MarkFinalized()
	requireFormat(t, 3, builder)
	for _, log := range []store.Log{
		{Batches: []store.Batch{{Index: 1, Epoch: 1, Data: builder.Batch.Encode()}}},
		{SnapshotIndex: 1, Snapshot: builder.State.EncodeSnapshot()},
	} {
		restored, err := Restore(log)
		require.NoError(t, err)
		require.Nil(t, restored.State.CheckFinalized())
		requireFormat(t, 3, restored.State.BeginBatch(2, now))
	}
}
