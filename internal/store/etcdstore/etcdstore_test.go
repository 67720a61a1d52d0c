package etcdstore

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func openStore(t *testing.T, endpoints ...string) *Store {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	s, err := Open(ctx, Config{Endpoints: endpoints})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// startSingleMember opens a store of one member that does not compact by itself during a test.
func startSingleMember(t *testing.T) *Store {
	t.Helper()
	return openStore(t, clustertest.StartStore(t, 1, "--history-retention", "1h").StoreEndpoints()...)
}

func TestContract(t *testing.T) {
	storetest.RunContract(t, startSingleMember(t))
}

func TestOpenRejectsInvalidEndpoints(t *testing.T) {
	for expected, endpoints := range map[string][]string{
		"is empty":                      nil,
		`"127.0.0.1" must be HOST:PORT`: {"127.0.0.1"},
		`"127.0.0.1:99999" must be`:     {"127.0.0.1:99999"},
		`" 127.0.0.1:2" must be`:        {" 127.0.0.1:2", "127.0.0.1"},
	} {
		_, err := Open(t.Context(), Config{Endpoints: endpoints})
		require.ErrorContains(t, err, expected)
	}
}

func TestShuffleEndpointsVariesTheFirstMember(t *testing.T) {
	config := Config{ShuffleEndpoints: true}
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		config.Endpoints = append(config.Endpoints, listener.Addr().String())
	}
	firstTargets := make(map[string]bool)
	for range 40 {
		members, err := newPool(config)
		require.NoError(t, err)
		firstTargets[members.connections[0].Target()] = true
		require.NoError(t, members.close())
	}
	require.Len(t, firstTargets, 2)
}

func putValue(t *testing.T, s *Store, key, value string) {
	t.Helper()
	_, err := s.pool.newKVClient(0).Put(t.Context(), key, value)
	require.NoError(t, err)
}

func putRecord(t *testing.T, s *Store, key string, record versionedRecord) {
	t.Helper()
	value, err := encodeRecord(key, record)
	require.NoError(t, err)
	putValue(t, s, key, value)
}

func TestNewerFormatIsAnError(t *testing.T) {
	endpoints := clustertest.StartStore(t, 1).StoreEndpoints()
	s := openStore(t, endpoints...)
	putRecord(t, s, newRoomKeys("room").owner, &recordpb.Owner{Format: finalizedFormat + 1})
	_, err := s.GetOwnership(t.Context(), "room")
	require.ErrorIs(t, err, store.ErrUnreadableRecord)
	records := storetest.StartObserver(t, s).WaitForEpoch(storetest.ClaimRoom(t, s, "other", 0))
	require.NotContains(t, records.Ownerships, "room")

	putRecord(t, s, identityKey, &recordpb.Identity{Format: finalizedFormat + 1})
	_, err = Open(t.Context(), Config{Endpoints: endpoints})
	require.ErrorIs(t, err, store.ErrUnreadableRecord)
}

func TestLargeLog(t *testing.T) {
	s := startSingleMember(t)
	fence := storetest.ClaimRoom(t, s, "room", 0)
	require.ErrorIs(t, s.Commit(t.Context(), store.Commit{Fence: fence, Data: make([]byte, 1600<<10)}), store.ErrInvalidCommit)
	// The log exceeds gRPC's default limit of 4 MiB for a response.
	const batchCount = 5
	for ; fence.NextIndex <= batchCount; fence.NextIndex++ {
		waitForSuccess(t, func() error { return s.Commit(t.Context(), store.Commit{Fence: fence, Data: make([]byte, 1<<20)}) })
	}
	require.Equal(t, fence.NextIndex, storetest.ClaimRoom(t, s, "room", fence.Epoch).NextIndex)
}

// duplicatingProxy executes every transaction twice and answers with the second result, as if a hedge
// had answered before its original.
type duplicatingProxy struct {
	etcdserverpb.UnimplementedKVServer
	member   etcdserverpb.KVClient
	requests chan *etcdserverpb.TxnRequest
}

func (p *duplicatingProxy) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	p.requests <- request
	if _, err := p.member.Txn(ctx, request); err != nil {
		return nil, err
	}
	return p.member.Txn(ctx, request)
}

func TestDuplicatesAreHarmless(t *testing.T) {
	direct := startSingleMember(t)
	proxy := &duplicatingProxy{
		member:   etcdserverpb.NewKVClient(direct.pool.connections[0]),
		requests: make(chan *etcdserverpb.TxnRequest, 1000),
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterKVServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	s := openStore(t, listener.Addr().String())

	fence := storetest.ClaimRoom(t, s, "room", 0)
	storetest.AppendBatches(t, s, &fence, 2)
	fence = storetest.ClaimRoom(t, s, "room", fence.Epoch)
	require.EqualValues(t, 3, fence.NextIndex)
	require.NoError(t, s.DeleteRoom(t.Context(), fence))
	fence = storetest.ClaimRoom(t, s, "room", 0)
	batches := storetest.AppendBatches(t, s, &fence, 1)
	record := store.NodeRecord{Node: storetest.NewNode("node")}
	require.NoError(t, s.PutNode(t.Context(), record))
	earlierRequestCount := len(proxy.requests)
	record.Draining = true
	require.NoError(t, s.PutNode(t.Context(), record))

	for range earlierRequestCount {
		_, err := proxy.member.Txn(t.Context(), <-proxy.requests)
		require.NoError(t, err)
	}
	storetest.RequireLog(t, direct, "room", store.Log{Batches: batches})
	records := storetest.StartObserver(t, direct).GetRecords()
	require.Equal(t, fence.Epoch, records.Ownerships["room"].Epoch)
	require.Equal(t, record, records.Nodes["node"])
}

// advanceRevision makes a write and returns its revision.
func advanceRevision(t *testing.T, s *Store) int64 {
	t.Helper()
	revision, err := s.RenewLease(t.Context(), "node")
	require.NoError(t, err)
	return revision
}

func readAtRevision(t *testing.T, s *Store, revision int64) error {
	_, err := s.pool.newKVClient(0).Get(t.Context(), identityKey, clientv3.WithRev(revision))
	return err
}

// startCompactableMember is startSingleMember with the longest retention beside which nodes compact.
func startCompactableMember(t *testing.T) *Store {
	t.Helper()
	return openStore(t, clustertest.StartStore(t, 1, "--history-retention", compactionInterval.String()).StoreEndpoints()...)
}

func TestNodeCompactsDespiteALongerRetentionOnlyAtHalfOfTheQuota(t *testing.T) {
	s := openStore(t, clustertest.StartStore(t, 1, "--history-retention", "1h", "--quota-mib", "16").StoreEndpoints()...)
	first, second := advanceRevision(t, s), advanceRevision(t, s)
	_, err := s.newCompactor().RunRound(t.Context(), second)
	require.NoError(t, err)
	require.NoError(t, readAtRevision(t, s, first))

	for range 9 {
		_, err := s.pool.newKVClient(0).Put(t.Context(), "filler", strings.Repeat("x", 1<<20))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		_, err := s.newCompactor().RunRound(t.Context(), second)
		return err == nil && errors.Is(readAtRevision(t, s, first), rpctypes.ErrCompacted)
	}, storetest.Timeout, storetest.PollInterval)
}

func TestOneNodeCompactsInEachInterval(t *testing.T) {
	s := startCompactableMember(t)
	first, second, third := advanceRevision(t, s), advanceRevision(t, s), advanceRevision(t, s)
	_, err := s.newCompactor().RunRound(t.Context(), second)
	require.NoError(t, err)
	require.ErrorIs(t, readAtRevision(t, s, first), rpctypes.ErrCompacted)

	// This is another node, whose interval began before that compaction.
	next, err := s.newCompactor().RunRound(t.Context(), third)
	require.NoError(t, err)
	require.NoError(t, readAtRevision(t, s, second))
	next, err = s.newCompactor().RunRound(t.Context(), next)
	require.NoError(t, err)
	require.ErrorIs(t, readAtRevision(t, s, third), rpctypes.ErrCompacted)

	_, err = s.pool.newKVClient(0).Compact(t.Context(), advanceRevision(t, s))
	require.NoError(t, err)
	_, err = s.newCompactor().RunRound(t.Context(), next)
	require.NoError(t, err, "a member that compacted further is not a failure")
}

func TestMemberCompactsByItself(t *testing.T) {
	s := openStore(t, clustertest.StartStore(t, 1, "--history-retention", "1s").StoreEndpoints()...)
	revision := advanceRevision(t, s)
	advanceRevision(t, s)
	waitForError(t, rpctypes.ErrCompacted, func() error { return readAtRevision(t, s, revision) })
}

func TestWatchResetsAfterCompaction(t *testing.T) {
	s := startCompactableMember(t)
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	var updates []store.Update
	err := s.Watch(ctx, func(update store.Update) {
		if updates = append(updates, update); len(updates) > 1 {
			cancel()
			return
		}
		storetest.ClaimRoom(t, s, "room", 0)
		_, err := s.newCompactor().RunRound(ctx, advanceRevision(t, s))
		require.NoError(t, err)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, updates[1].Reset)
	require.Len(t, updates[1].Ownerships, 1)
}

func TestOpenSucceedsDuringANoSpaceAlarm(t *testing.T) {
	endpoints := clustertest.StartStore(t, 1).StoreEndpoints()
	first := openStore(t, endpoints...)
	changeAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		request := &etcdserverpb.AlarmRequest{Action: action, Alarm: etcdserverpb.AlarmType_NOSPACE}
		_, err := etcdserverpb.NewMaintenanceClient(first.pool.connections[0]).Alarm(t.Context(), request)
		require.NoError(t, err)
	}
	changeAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	second := openStore(t, endpoints...)
	require.Equal(t, first.ID(), second.ID())
	_, err := second.RenewLease(t.Context(), "node")
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)

	changeAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	_, err = second.RenewLease(t.Context(), "node")
	require.NoError(t, err)
}
