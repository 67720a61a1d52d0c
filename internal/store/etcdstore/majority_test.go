package etcdstore

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

// faultyMember is a proxy that alters the replies of a member, and never answers a watch.
type faultyMember struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	target *Store
	alter  func(*etcdserverpb.TxnResponse)
}

func (m *faultyMember) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	response, err := etcdserverpb.NewKVClient(m.target.pool.connections[0]).Txn(ctx, request)
	if err == nil && m.alter != nil {
		m.alter(response)
	}
	return response, err
}

func (*faultyMember) Watch(stream etcdserverpb.Watch_WatchServer) error {
	<-stream.Context().Done()
	return nil
}

func (m *faultyMember) startServer(t *testing.T) (endpoint string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterKVServer(server, m)
	etcdserverpb.RegisterWatchServer(server, m)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// flipBit corrupts the last byte of each occurrence of text in response.
func flipBit(response *etcdserverpb.TxnResponse, text string) {
	corrupt := []byte(text)
	corrupt[len(corrupt)-1] ^= 1
	encoded, _ := proto.Marshal(response)
	_ = proto.Unmarshal(bytes.ReplaceAll(encoded, []byte(text), corrupt), response)
}

func TestOneFaultyMemberIsOutvoted(t *testing.T) {
	intact := startSingleMember(t)
	for name, faulty := range map[string]*faultyMember{
		"foreign cluster":  {target: startSingleMember(t)},
		"stale revision":   {target: intact, alter: func(response *etcdserverpb.TxnResponse) { response.Header.Revision = 1 }},
		"flipped bit":      {target: intact, alter: func(response *etcdserverpb.TxnResponse) { flipBit(response, "banned") }},
		"corrupt store id": {target: intact, alter: func(response *etcdserverpb.TxnResponse) { flipBit(response, intact.ID()) }},
		"corrupt generation": {target: intact, alter: func(response *etcdserverpb.TxnResponse) {
			flipBit(response, string(intact.Generation()))
			response.Succeeded = false // Every request but those of Open compares the generation.
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := openStore(t, faulty.startServer(t), (&faultyMember{target: intact}).startServer(t), intact.pool.endpoints[0])
			require.Equal(t, intact.ID(), s.ID())
			s.recordRevision(advanceRevision(t, intact))
			observer := storetest.StartObserver(t, s)
			fence := storetest.ClaimRoom(t, intact, name, 0)
			require.NoError(t, intact.Commit(t.Context(), store.Commit{Fence: fence, Data: []byte("banned")}))
			fence.NextIndex++
			storetest.AppendBatches(t, intact, &fence, claimPageSize)

			s.pool.hedger.recordAnswer(time.Now(), attempt{memberIndex: 0, sentAt: time.Now()})
			result, err := s.Claim(t.Context(), store.Claim{Room: name, PreviousEpoch: fence.Epoch})
			require.NoError(t, err)
			storetest.RequireLog(t, intact, name, result.Log)
			observer.WaitForEpoch(storetest.GetNextFence(result))
		})
	}
}

func TestStoreIDThatIsCorruptOnAMajorityIsNeitherAdoptedNorReplaced(t *testing.T) {
	intact := startSingleMember(t)
	corrupt := &faultyMember{target: intact, alter: func(response *etcdserverpb.TxnResponse) { flipBit(response, intact.ID()) }}
	_, err := Open(t.Context(), Config{Endpoints: []string{corrupt.startServer(t), corrupt.startServer(t), intact.pool.endpoints[0]}})
	require.ErrorIs(t, err, store.ErrUnreadableRecord)
	require.Equal(t, intact.ID(), openStore(t, intact.pool.endpoints...).ID())
}

func TestRollbackRenamesInstancesAndIsReportedOnce(t *testing.T) {
	lost := startSingleMember(t)
	var reportCount atomic.Int64
	require.Zero(t, countLossReports(t, lost))
	var nodes sync.WaitGroup
	for range 3 {
		s, err := Open(t.Context(), Config{Endpoints: lost.pool.endpoints, LostGeneration: lost.Generation()})
		require.NoError(t, err)
		defer s.Close()
		require.Greater(t, s.InstanceOffset(), lost.InstanceOffset()+advanceRevision(t, s))
		nodes.Go(func() {
			s.ReportLoss(t.Context(), requestTimeout, func(context.Context) error { reportCount.Add(1); return nil })
		})
	}
	nodes.Wait()
	require.EqualValues(t, 1, reportCount.Load())
	_, err := lost.readRevision(t.Context())
	require.ErrorIs(t, err, store.ErrStoreLost)
}

func TestRollbackChangesTheStoreIDAndKeepsTheFormat(t *testing.T) {
	lost := startSingleMember(t)
	putRecord(t, lost, identityKey, &recordpb.Identity{Format: baseFormat, StoreId: lost.ID()})
	s, err := Open(t.Context(), Config{Endpoints: lost.pool.endpoints, LostGeneration: lost.Generation()})
	require.NoError(t, err)
	defer s.Close()
	require.NotEqual(t, lost.ID(), s.ID())
	require.Equal(t, s.ID(), openStore(t, lost.pool.endpoints...).ID())
	upgrade, err := s.ReadUpgrade(t.Context())
	require.NoError(t, err)
	require.False(t, upgrade.Finalized)
}
