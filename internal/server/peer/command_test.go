package peer

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestOnlyAModerationHasTheProbeTimeout(t *testing.T) {
	client := newTestClient(t, clusterKey)
	client.timeout = 10 * time.Millisecond
	server := httptest.NewServer(CommandExecutor(func(ctx context.Context, command admin.Command) admin.CommandResult {
		if command.Moderation != nil {
			<-ctx.Done()
		}
		time.Sleep(10 * client.timeout)
		return admin.CommandResult{}
	}))
	defer server.Close()
	target := store.Node{PeerURL: server.URL}

	for _, command := range []admin.Command{{Move: &admin.MoveRequest{}}, {Draining: new(true)}} {
		_, err := client.SendCommand(t.Context(), target, command)
		require.NoError(t, err)
	}
	_, err := client.SendCommand(t.Context(), target, admin.Command{Moderation: &room.Moderation{}})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
