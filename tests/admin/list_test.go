package admin_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

const storedRoomCount, storedParticipantCount = 6000, 5

// storeRoom writes a room whose participants have joined with a microphone, in one batch each.
func storeRoom(b *testing.B, etcd store.Store, name string) error {
	claim, err := etcd.Claim(b.Context(), store.Claim{Room: name, Reason: store.ClaimCreate})
	var state room.State
	for index := uint64(1); index <= storedParticipantCount && err == nil; index++ {
		identity, batch := fmt.Sprint("student-", index), state.BeginBatch(claim.Ownership.Epoch, time.Now())
		batch.Join(room.HashSecret(identity), auth.Claims{Identity: identity, Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(time.Hour)},
			protocol.Join{Tracks: []protocol.Track{{ID: identity, Kind: protocol.KindAudio}}})
		state = batch.State
		err = etcd.Commit(b.Context(), store.Commit{Fence: store.Fence{Room: name, Epoch: claim.Ownership.Epoch, NextIndex: index}, Data: batch.Batch.Encode()})
	}
	return err
}

// startFilledServer returns a client of an API server whose store has storedRoomCount rooms.
func startFilledServer(b *testing.B) admin.Client {
	cluster := clustertest.StartStore(b, 1)
	etcd, err := etcdstore.Open(b.Context(), etcdstore.Config{Endpoints: cluster.StoreEndpoints()})
	require.NoError(b, err)
	b.Cleanup(func() { etcd.Close() })
	var group errgroup.Group
	group.SetLimit(16)
	for index := range storedRoomCount {
		group.Go(func() error { return storeRoom(b, etcd, fmt.Sprint("room-", index)) })
	}
	require.NoError(b, group.Wait())
	server, err := admin.NewServer(cluster.Key, etcd, nil, nil)
	require.NoError(b, err)
	token, err := admin.DeriveToken(cluster.Key)
	require.NoError(b, err)
	listener := httptest.NewServer(server)
	b.Cleanup(listener.Close)
	return admin.Client{URL: listener.URL, Token: token, HTTP: listener.Client()}
}

func BenchmarkLists(b *testing.B) {
	client := startFilledServer(b)
	for _, call := range []admin.Call{
		{Path: []string{"rooms"}},
		{Path: []string{"rooms"}, Query: url.Values{"limit": {"1000"}}},
		{Path: []string{"nodes"}},
		{Path: []string{"rooms", "room-1", "participants"}},
	} {
		call.Method = http.MethodGet
		b.Run(fmt.Sprint(call.Path, call.Query.Encode()), func(b *testing.B) {
			for b.Loop() {
				_, err := admin.SendCall[admin.Page[any]](b.Context(), client, call)
				require.NoError(b, err)
			}
		})
	}
}
