package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestCommandThatChangesNothingIsStillSent(t *testing.T) {
	f := newFixture(t, "algebra")
	require.NoError(t, f.store.PutNode(t.Context(), store.NodeRecord{Node: store.Node{Node: protocol.Node{Name: "first", Incarnation: "first-1"}}}))
	require.Equal(t, http.StatusOK, f.sendRequest("DELETE", "/v1/nodes/first/drain", "").Code)
	require.Equal(t, http.StatusOK, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "first"}`).Code)
	revision := f.store.ListRecords().Revision
	require.Equal(t, []admin.Command{
		{Draining: new(false), Incarnation: "first-1", Revision: revision},
		{Room: "algebra", Move: &admin.MoveRequest{Node: "first"}, Revision: revision},
	}, f.commands)
}
