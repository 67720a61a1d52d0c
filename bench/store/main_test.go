package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestBenchmarkRuns(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), options{
		Duration: time.Second, Nodes: 2, RoomsPerNode: 3, LeasesPerNode: 1, CommitRate: 200, RoomRate: 3, ClosedRooms: 20,
		Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), MemberRTT: 2 * time.Millisecond,
	}, &output))
	require.Contains(t, output.String(), "220 offered")
	require.Contains(t, output.String(), "verified 6 room logs and 2 watches")
	require.Contains(t, output.String(), "verified 20 closed rooms")
}

func TestVerificationDetectsDifferences(t *testing.T) {
	config := etcdstore.Config{Endpoints: clustertest.StartStore(t, 1).StoreEndpoints()}
	load, err := startWorkload(t.Context(), options{Nodes: 1, RoomsPerNode: 1}, config)
	require.NoError(t, err)
	defer load.close()
	r := load.rooms[0]
	for range snapshotInterval + 1 {
		require.NoError(t, r.commit(t.Context()))
	}
	require.NoError(t, load.verify(t.Context()))

	commit := store.Commit{Fence: r.fence, Data: []byte("other data")}
	r.fence.NextIndex++
	require.ErrorContains(t, load.verify(t.Context()), "differs", "the last batch is missing")
	require.NoError(t, r.node.store.Commit(t.Context(), commit))
	require.ErrorContains(t, load.verify(t.Context()), "differs", "the last batch has other data")
	r.fence.Epoch++
	require.ErrorContains(t, r.node.checkWatch(load.rooms), "the watch of node-0")
}
