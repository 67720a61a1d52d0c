package admin_test

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
