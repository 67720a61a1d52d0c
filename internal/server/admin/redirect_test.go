package admin_test

import (
	"errors"
	"net/http"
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

const banPath = "/v1/rooms/algebra/bans/alice"

func TestPlainWriteThatCanUndoACommandChangesNothing(t *testing.T) {
	f, node := newFixture(t, "algebra"), storetest.NewNode("first")
	f.storeSweptNode(node)
	revision := f.store.ListRecords().Revision
	for _, request := range [][3]string{
		{"DELETE", banPath},
		{"PUT", "/v1/rooms/algebra/participants/alice/grants", `{"subscribe": true}`},
		{"POST", "/v1/rooms/algebra/close"},
		{"POST", deletionPath},
		{"POST", "/v1/rooms/algebra/move"},
		{"PUT", "/v1/nodes/" + node.Name + "/drain"},
		{"DELETE", "/v1/nodes/" + node.Name + "/drain"},
		{"DELETE", "/v1/nodes/" + node.Name},
	} {
		response := f.sendAttempt(request[0], request[1], request[2], "Idempotency-Key", "1")
		require.Equal(t, http.StatusTemporaryRedirect, response.Code, request)
		require.Contains(t, response.Body.String(), room.CodePreconditionRequired)
	}
	require.Empty(t, f.commands)
	require.Equal(t, revision, f.store.ListRecords().Revision)
}

func TestRedirectedWriteHasTheRevisionOfItsRedirect(t *testing.T) {
	f := newFixture(t, "algebra")
	revision, location := f.store.ListRecords().Revision, f.sendAttempt("DELETE", banPath, "").Header().Get("Location")
	f.claimRoom("geometry", "first")
	require.Equal(t, http.StatusOK, f.sendAttempt("DELETE", banPath+location, "").Code)
	require.Equal(t, revision, f.commands[0].Revision)
}

func TestPlainBanIsRedirectedOnlyIfTheOwnerRequiresAPrecondition(t *testing.T) {
	f := newFixture(t, "algebra")
	require.Equal(t, http.StatusOK, f.sendAttempt("PUT", banPath, "").Code)

	f.commands = nil
	f.results = []admin.CommandResult{{ModerationResult: room.ModerationResult{Error: protocol.Errorf(room.CodePreconditionRequired, "unbanned")}}}
	require.Equal(t, http.StatusOK, f.sendRequest("PUT", banPath, "").Code)
	require.Len(t, f.commands, 2)
	require.True(t, f.commands[0].Moderation.IsUnordered)
	require.False(t, f.commands[1].Moderation.IsUnordered)
}

func TestStandardClientFollowsRedirectsThroughAFailoverUnderOneKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startTime := newFixture(t, "algebra"), time.Now()
		f.handleCommand = func(store.Node) error {
			if time.Since(startTime) < 14*time.Second {
				return errors.New("connection refused")
			}
			return nil
		}
		client := admin.Client{URL: "http://node", Token: f.secret, HTTP: &http.Client{Transport: f}}
		call := admin.Call{Method: "PUT", Path: []string{"rooms", "algebra", "participants", "a.b/c", "grants"}, Body: protocol.Grants{Subscribe: true}}
		_, err := admin.SendCall[room.ModerationResult](t.Context(), client, call)
		require.NoError(t, err)
		require.Len(t, f.commands, 9)
		for _, command := range f.commands {
			require.Equal(t, f.commands[0].Moderation, command.Moderation)
		}
		require.Equal(t, "a.b/c", f.commands[0].Moderation.Identity)
	})
}
