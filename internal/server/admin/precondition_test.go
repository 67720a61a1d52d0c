package admin_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

const preconditionHeader = "Rsfu-Precondition"

// RoundTrip serves a client without a socket.
func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	f.server.ServeHTTP(response, request)
	return response.Result(), nil
}

func (f *fixture) sendOrderedCall(method string, path ...string) error {
	client := admin.Client{URL: "http://node", Token: f.secret, HTTP: &http.Client{Transport: f}}
	_, err := admin.SendOrderedCall[any](f.t.Context(), client, admin.Call{Method: method, Path: path})
	return err
}

func (f *fixture) storeSweptNode(node store.Node) {
	require.NoError(f.t, f.store.PutNode(f.t.Context(), store.NodeRecord{Node: node}))
	require.NoError(f.t, f.store.SweepNode(f.t.Context(), store.Lapse{Incarnation: node.Incarnation, Revision: math.MaxInt64}))
}

func TestUnusablePreconditionSendsNoCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		for precondition, expectedStatus := range map[string]int{"0": 503, "1000000": 503, "-1": 400, "now": 400} {
			require.Equal(t, expectedStatus, f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "", preconditionHeader, precondition).Code, precondition)
		}
		require.Empty(t, f.commands)
	})
}

func TestOrderedCallStaysUnconfirmedUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, unconfirmed, startTime := newFixture(t, "algebra"), admin.NewRetryResult("node-3 may forward"), time.Now()
		unconfirmed.IsUnconfirmed = true
		f.results = []admin.CommandResult{unconfirmed}
		f.handleCommand = func(store.Node) error { return errors.New("connection refused") }
		require.ErrorContains(t, f.sendOrderedCall("PUT", "rooms", "algebra", "bans", "alice"), "node-3 may forward")
		require.Equal(t, 15*time.Second, time.Since(startTime))
	})
}

func TestOrderedCallDeletesAnUnreadableRoom(t *testing.T) {
	f := newFixture(t, "newer")
	require.NoError(t, f.sendOrderedCall("POST", "rooms", "newer", "force-delete"))
	require.Empty(t, f.store.ListRecords().Ownerships)
}

func TestLateRemovalKeepsANodeThatWasLostAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, node := newFixture(t, "algebra"), storetest.NewNode("first")
		precondition := f.sendRequest("DELETE", "/v1/nodes/"+node.Name, "", preconditionHeader, "0").Header().Get(preconditionHeader)
		f.storeSweptNode(node)
		require.Equal(t, http.StatusServiceUnavailable, f.sendRequest("DELETE", "/v1/nodes/"+node.Name, "", preconditionHeader, precondition).Code)
		require.Len(t, f.store.ListRecords().Nodes, 1)
		require.NoError(t, f.sendOrderedCall("DELETE", "nodes", node.Name))
	})
}

// lostReplyStore loses the reply to its first forced deletion, after which it calls reopenRoom.
type lostReplyStore struct {
	admin.Store
	reopenRoom func()
}

func (s *lostReplyStore) ForceDeleteRoom(ctx context.Context, roomName string, receipt store.Receipt) error {
	err := s.Store.ForceDeleteRoom(ctx, roomName, receipt)
	if s.reopenRoom != nil {
		s.reopenRoom()
		s.reopenRoom, err = nil, context.DeadlineExceeded
	}
	return err
}

func TestForcedDeletionWithoutAKeyIsNotRepeatedAfterALostReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hasPrecondition := range []bool{false, true} {
			f := newFixture(t, "algebra")
			f.createServer(&lostReplyStore{f.store, func() { f.storeReleasedRoom("algebra", time.Now()) }})
			if hasPrecondition {
				require.NoError(t, f.sendOrderedCall("POST", "rooms", "algebra", "force-delete"))
			} else {
				require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/algebra/force-delete", "").Code)
			}
			require.Contains(t, f.sendRequest("GET", "/v1/rooms/algebra/restrictions", "").Body.String(), "alice")
		}
	})
}

func TestPreconditionOfAForcedDeletionHoldsUntilTokensAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/v1/rooms/algebra/force-delete"
		for action, expectedStatus := range map[room.ModerationAction]int{
			room.ModerationMute: 200, room.ModerationBan: 503, room.ModerationRemove: 503, room.ModerationSetGrants: 503, room.ModerationClose: 503,
		} {
			f := newFixture(t)
			fence := storetest.ClaimRoom(t, f.store, "algebra", 0)
			commitModeration := func(moderation room.Moderation) {
				batch := room.State{}.BeginBatch(fence.Epoch, time.Now())
				batch.Moderate(moderation)
				require.NoError(t, f.store.Commit(t.Context(), store.Commit{Fence: fence, Data: batch.Batch.Encode()}))
				fence.NextIndex++
			}
			commitModeration(room.Moderation{Action: room.ModerationSetGrants, Identity: "bob"})
			precondition := f.sendRequest("POST", path, "", preconditionHeader, "0").Header().Get(preconditionHeader)
			commitModeration(room.Moderation{Action: action, Identity: "alice"})
			require.Equal(t, expectedStatus, f.sendRequest("POST", path, "", preconditionHeader, precondition).Code, action)
		}
	})
}
