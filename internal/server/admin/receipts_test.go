package admin_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestRepeatedForcedDeletionKeepsTheReopenedRoom(t *testing.T) {
	f := newFixture(t)
	client, call := f.startClient(), admin.Call{Method: "POST", Path: []string{"rooms", "algebra", "force-delete"}, IdempotencyKey: "1"}
	for expectedRoomCount := range 2 {
		f.claimRoom("algebra", "first")
		_, err := admin.SendCall[admin.DeletedRoom](t.Context(), client, call)
		require.NoError(t, err)
		require.Len(t, f.store.ListRecords().Ownerships, expectedRoomCount)
	}
}

func TestRepeatedMoveReturnsTheFirstResult(t *testing.T) {
	f := newFixture(t, "algebra")
	f.handleCommand = func(store.Node) error {
		f.claimRoom("algebra", fmt.Sprint("node-", len(f.commands)))
		return nil
	}
	client, call := f.startClient(), admin.Call{Method: "POST", Path: []string{"rooms", "algebra", "move"}, IdempotencyKey: "1"}
	for range 2 {
		moved, err := admin.SendCall[admin.Room](t.Context(), client, call)
		require.NoError(t, err)
		require.Equal(t, "node-1", moved.Node)
	}
	require.Len(t, f.commands, 1)

	call.Path[2] = "force-delete"
	_, err := admin.SendCall[admin.DeletedRoom](t.Context(), client, call)
	require.ErrorContains(t, err, string(room.CodeIdempotencyKeyReused))
	require.Len(t, f.store.ListRecords().Ownerships, 1)
}

func TestRetryOfAnUnansweredMoveDoesNotMoveAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.handleCommand = func(store.Node) error { return context.DeadlineExceeded }
		var epoch int64
		for index, expectedStatus := range []int{http.StatusServiceUnavailable, http.StatusOK} {
			claim, err := f.store.Claim(t.Context(), store.Claim{Room: "algebra", PreviousEpoch: epoch, Owner: storetest.NewNode(fmt.Sprint("node-", index))})
			require.NoError(t, err)
			epoch, f.commands = claim.Ownership.Epoch, nil
			require.Equal(t, expectedStatus, f.sendRequest("POST", "/v1/rooms/algebra/move", "", "Idempotency-Key", "1").Code)
		}
		require.Empty(t, f.commands)
	})
}

func TestRepeatedUndrainKeepsItsFirstRevision(t *testing.T) {
	f, node := newFixture(t), storetest.NewNode("first")
	client, call := f.startClient(), admin.Call{Method: "DELETE", Path: []string{"nodes", node.Name, "drain"}, IdempotencyKey: "1"}
	for range 2 {
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node}))
		_, err := admin.SendCall[admin.Node](t.Context(), client, call)
		require.NoError(t, err)
	}
	require.Equal(t, f.commands[0].Revision, f.commands[1].FirstRevision)
}

func TestRepeatedDrainDoesNotDrainTheRestartedNode(t *testing.T) {
	f, node := newFixture(t), storetest.NewNode("first")
	client, call := f.startClient(), admin.Call{Method: "PUT", Path: []string{"nodes", node.Name, "drain"}, IdempotencyKey: "1"}
	require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node, Draining: true}))
	_, err := admin.SendCall[admin.Node](t.Context(), client, call)
	require.NoError(t, err)

	require.NoError(t, f.store.RemoveNode(t.Context(), store.Lapse{Incarnation: node.Incarnation, Revision: math.MaxInt64}))
	node.Incarnation = "first-2"
	require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node}))
	_, err = admin.SendCall[admin.Node](t.Context(), client, call)
	require.ErrorContains(t, err, "has restarted")
	require.Len(t, f.commands, 1)
}

func TestAbandonedMoveStopsOnceItsRepetitionIsAnswered(t *testing.T) {
	f := newFixture(t, "algebra")
	client := f.startClient()
	call := admin.Call{Method: "POST", Path: []string{"rooms", "algebra", "move"}, Body: admin.MoveRequest{Node: "second"}, IdempotencyKey: "1"}
	f.handleCommand = func(store.Node) error {
		if len(f.commands) > 1 {
			f.claimRoom("algebra", "second")
			return nil
		}
		_, err := admin.SendCall[admin.Room](t.Context(), client, call)
		f.claimRoom("algebra", "first")
		return errors.Join(err, context.DeadlineExceeded)
	}
	_, err := admin.SendCall[admin.Room](t.Context(), client, call)
	require.NoError(t, err)
	require.Equal(t, "first", f.store.ListRecords().Ownerships[0].Owner.Name)
}

func TestRefusedRequestStaysRefusedUnderItsKey(t *testing.T) {
	for _, test := range []struct {
		method, path, body string
		status             int
	}{
		{"POST", "/v1/rooms/algebra/move", `{"node": "second"}`, 409},
		{"POST", "/v1/rooms/later/move", "", 404},
		{"POST", "/v1/rooms/later/close", "", 404},
		{"POST", "/v1/rooms/later/participants/alice/mute", `{"kinds": ["audio"]}`, 404},
		{"PUT", "/v1/nodes/second/drain", "", 404},
	} {
		t.Run(test.path, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, "algebra")
				f.results = []admin.CommandResult{{ModerationResult: room.ModerationResult{Error: protocol.Errorf(admin.CodeNoTarget, "unknown")}}}
				first := f.sendRequest(test.method, test.path, test.body, "Idempotency-Key", "1")
				require.Equal(t, test.status, first.Code)

				f.commands, f.results = nil, nil
				f.claimRoom("later", "first")
				require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: store.Node{Node: protocol.Node{Name: "second", Incarnation: "second-1"}}}))
				require.Equal(t, first.Body.String(), f.sendRequest(test.method, test.path, test.body, "Idempotency-Key", "1").Body.String())
				require.Empty(t, f.commands)
			})
		})
	}
}

func TestKeyOfAModerationIsRefusedForOtherCommandsAndTheReverse(t *testing.T) {
	f := newFixture(t)
	f.storeReleasedRoom("algebra", time.Now())
	for _, action := range []string{"force-delete", "move"} {
		require.Equal(t, http.StatusUnprocessableEntity, f.sendRequest("POST", "/v1/rooms/algebra/"+action, "", "Idempotency-Key", "ban").Code)
	}
	require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/algebra/force-delete", "", "Idempotency-Key", "deletion").Code)
	require.Equal(t, http.StatusUnprocessableEntity, f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "", "Idempotency-Key", "deletion").Code)
}

// delayedReceiptStore calls beforeWrite before its first PutReceipt with a refusal.
type delayedReceiptStore struct {
	admin.Store
	beforeWrite func()
}

func (s *delayedReceiptStore) PutReceipt(ctx context.Context, receipt store.Receipt) error {
	if beforeWrite := s.beforeWrite; beforeWrite != nil && strings.Contains(receipt.Value, "refusal") {
		s.beforeWrite = nil
		beforeWrite()
	}
	return s.Store.PutReceipt(ctx, receipt)
}

func TestRefusalDoesNotFollowTheSuccessOfAnotherRequestWithItsKey(t *testing.T) {
	for _, test := range []struct{ method, path, body string }{
		{"POST", "/v1/rooms/later/close", ""},
		{"POST", "/v1/rooms/later/move", `{"node": "second"}`},
		{"POST", "/v1/rooms/algebra/move", `{"node": "second"}`},
		{"DELETE", "/v1/nodes/second/drain", ""},
	} {
		t.Run(test.path, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, "algebra")
				f.results = []admin.CommandResult{{ModerationResult: room.ModerationResult{Error: protocol.Errorf(admin.CodeNoTarget, "unknown")}}}
				requireSuccess := func() {
					require.Equal(t, http.StatusOK, f.sendRequest(test.method, test.path, test.body, "Idempotency-Key", "1").Code)
				}
				f.createServer(&delayedReceiptStore{f.store, func() {
					f.results = nil
					f.claimRoom("later", "second")
					require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: storetest.NewNode("second")}))
					requireSuccess()
				}})
				requireSuccess()
				requireSuccess()
			})
		})
	}
}

func TestMoveOfARoomThatOpensBeforeItsRefusalIsSavedIsExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.createServer(&delayedReceiptStore{f.store, func() { f.claimRoom("later", "first") }})
		require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/later/move", `{"node": "second"}`, "Idempotency-Key", "1").Code)
	})
}

func TestRefusalOfAMoveIsNotSavedAfterAClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		f.handleCommand = func(store.Node) error {
			f.claimRoom("algebra", "second")
			return protocol.Errorf(admin.CodeNoTarget, "unknown")
		}
		for range 2 {
			require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "second"}`, "Idempotency-Key", "1").Code)
		}
	})
}

func TestMoveOfABusyRoomIsRefusedInOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		f.handleCommand = func(store.Node) error {
			f.commitChanges(buildJoin(fmt.Sprint(len(f.commands))))
			return protocol.Errorf(admin.CodeNoTarget, "unknown")
		}
		require.Equal(t, http.StatusConflict, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "second"}`, "Idempotency-Key", "1").Code)
		require.Len(t, f.commands, 1)
	})
}

// claimingStore calls beforePut before it saves a refusal that the room's commits do not prevent.
type claimingStore struct {
	admin.Store
	beforePut func()
}

func (s claimingStore) PutReceipt(ctx context.Context, receipt store.Receipt) error {
	if (receipt.Condition == nil || receipt.Condition.IgnoresLog) && strings.Contains(receipt.Value, string(admin.CodeNoTarget)) {
		s.beforePut()
	}
	return s.Store.PutReceipt(ctx, receipt)
}

// The new owner does not know its predecessor's refusal, so it may be executing another copy of the move.
func TestRefusalOfABusyRoomsMoveIsNotSavedAfterAClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		f.createServer(claimingStore{f.store, func() { f.claimRoom("algebra", "third") }})
		f.handleCommand = func(owner store.Node) error {
			if owner.Name == "first" {
				f.commitChanges(buildJoin("1"))
				return protocol.Errorf(admin.CodeNoTarget, "unknown")
			}
			f.claimRoom("algebra", "second")
			return nil
		}
		require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "second"}`, "Idempotency-Key", "1").Code)
		require.Equal(t, "second", f.store.ListRecords().Ownerships[0].Owner.Name)
	})
}

func TestOnlyTheFirstMoveWithAKeyIsRefusedAsAmbiguous(t *testing.T) {
	f := newFixture(t, "algebra")
	addNode := func(incarnation string) {
		node := store.Node{Node: protocol.Node{Name: "clone", Incarnation: incarnation, URL: "ws://" + incarnation}}
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node}))
	}
	sendMove := func(key string) int {
		return f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "clone"}`, "Idempotency-Key", key).Code
	}
	addNode("a")
	f.handleCommand = func(store.Node) error {
		f.handleCommand = func(store.Node) error { return nil }
		addNode("b")
		f.claimRoom("algebra", "clone")
		require.Equal(t, http.StatusOK, sendMove("1"))
		return nil
	}
	require.Equal(t, http.StatusOK, sendMove("1"))
	require.Equal(t, http.StatusConflict, sendMove("2"))
}

func TestMovesWithOneKeyShareTheirReceiptID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		sendMove := func(key string) string {
			f.commands = nil
			f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "second"}`, "Idempotency-Key", key)
			return f.commands[0].ReceiptID
		}
		f.handleCommand = func(store.Node) error { return context.DeadlineExceeded }
		id := sendMove("1")
		require.Equal(t, id, sendMove("1"))
		require.NotEqual(t, id, sendMove("2"))
		require.Empty(t, sendMove(""))
	})
}

func TestRefusalOfARepeatedDrainIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, node := newFixture(t), storetest.NewNode("first")
		sendDrain := func() int { return f.sendRequest("PUT", "/v1/nodes/first/drain", "", "Idempotency-Key", "1").Code }
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node}))
		require.Equal(t, http.StatusServiceUnavailable, sendDrain())
		f.storeSweptNode(node)
		require.Equal(t, http.StatusNotFound, sendDrain())

		f.commands = nil
		require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: node}))
		require.Equal(t, http.StatusNotFound, sendDrain())
		require.Empty(t, f.commands)
	})
}
