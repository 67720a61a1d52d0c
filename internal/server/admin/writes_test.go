package admin_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestCommandThatChangesNothingIsStillSent(t *testing.T) {
	f := newFixture(t, "algebra")
	require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: store.Node{Node: protocol.Node{Name: "first", Incarnation: "first-1"}}}))
	require.Equal(t, http.StatusOK, f.sendRequest("DELETE", "/v1/nodes/first/drain", "").Code)
	require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "first"}`).Code)
	revision := f.store.ListRecords().Revision
	require.Equal(t, []admin.Command{
		{Draining: new(false), Incarnation: "first-1", Revision: revision, FirstRevision: revision, HasPrecondition: true},
		{Room: "algebra", Move: &admin.MoveRequest{Node: "first"}, Revision: revision, HasPrecondition: true},
	}, f.commands)
}

func TestIgnoredInputIsRefused(t *testing.T) {
	f := newFixture(t, "algebra")
	for _, request := range [][3]string{
		{"PUT", "/algebra/bans/alice", `{"duration": 60}`},
		{"DELETE", "/algebra/participants/alice", `{"duration": 60}`},
		{"POST", "/algebra/close", `{"duration": 60}`},
		{"POST", "/algebra/force-delete", `{"duration": 60}`},
		{"PUT", "/algebra/bans/alice?duration=60"},
		{"GET", "?duration=60"},
	} {
		response := f.sendRequest(request[0], "/v1/rooms"+request[1], request[2])
		require.Equal(t, http.StatusBadRequest, response.Code, request)
		require.Contains(t, response.Body.String(), "duration")
	}
	require.Empty(t, f.commands)
	require.Equal(t, http.StatusOK, f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "{}").Code)
}

func TestNodesWithOneNameAreListedAndAddressedByIncarnation(t *testing.T) {
	f := newFixture(t)
	for index, incarnation := range []string{"first", "second"} {
		node := store.Node{Node: protocol.Node{Name: "clone", Incarnation: incarnation, URL: "ws://" + incarnation}}
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node, DrainingRoomCount: int64(index)}))
	}
	nodes, err := admin.ListAll[admin.Node](t.Context(), f.startClient(), "nodes")
	require.NoError(t, err)
	require.Len(t, nodes, 2)
	require.Equal(t, http.StatusConflict, f.sendRequest("PUT", "/v1/nodes/clone/drain", "").Code)
	f.claimRoom("algebra", "other")
	require.Contains(t, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "clone"}`).Body.String(), admin.CodeAmbiguousNode)
	require.Empty(t, f.commands)
	require.Contains(t, f.sendRequest("GET", "/v1/nodes/second", "").Body.String(), `"room_count":1`)
}

func TestPageAfterANodeNameOmitsThatNode(t *testing.T) {
	f, first, second := newFixture(t), storetest.NewNode("first"), storetest.NewNode("second")
	for _, node := range []store.Node{first, second} {
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node}))
	}
	page := f.sendRequest("GET", "/v1/nodes?after="+first.Name, "").Body.String()
	require.NotContains(t, page, first.Name)
	require.Contains(t, page, second.Name)
}

// renewingStore renews a lease just before its removal.
type renewingStore struct{ *memstore.Store }

func (s renewingStore) RemoveNode(ctx context.Context, lapse store.Lapse) error {
	_, err := s.RenewLease(ctx, lapse.Incarnation)
	return errors.Join(err, s.Store.RemoveNode(ctx, lapse))
}

func TestRemovalOfANodeSucceedsOnlyIfItsRecordIsDeleted(t *testing.T) {
	f, node := newFixture(t), storetest.NewNode("first")
	f.storeSweptNode(node)
	f.createServer(renewingStore{f.store})
	require.Equal(t, http.StatusNotFound, f.sendRequest("DELETE", "/v1/nodes/"+node.Name, "").Code)

	f.createServer(f.store)
	require.Equal(t, http.StatusOK, f.sendRequest("DELETE", "/v1/nodes/"+node.Name, "").Code)
	require.Empty(t, f.store.ListRecords().Nodes)
}

func TestNodeWithTheSameNameAndURLHidesOnlyOneOnItsMachine(t *testing.T) {
	f := newFixture(t)
	for _, incarnation := range []string{"a1", "b1", "b2"} {
		node, machine := store.Node{Node: protocol.Node{Name: "clone", Incarnation: incarnation, URL: "ws://clone"}}, incarnation[:1]
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node, PeerSocket: socketid.ID{Machine: machine, Boot: machine}}))
	}
	for name, expectedStatus := range map[string]int{"clone": 409, "a1": 200, "b1": 404, "b2": 200} {
		f.handleCommand = func(target store.Node) error {
			require.Equal(t, name, target.Incarnation)
			return nil
		}
		require.Equal(t, expectedStatus, f.sendRequest("DELETE", "/v1/nodes/"+name+"/drain", "").Code, name)
	}
}
