package peer

import (
	"context"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/admin"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
)

const commandPath = "/v1/command"

// CommandExecutor carries out a write of the admin API. It returns when ctx ends at the latest.
type CommandExecutor func(ctx context.Context, command admin.Command) room.ModerationResult

func (execute CommandExecutor) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if command, valid := decodeRequest[admin.Command](response, request); valid {
		writeJSON(response, execute(request.Context(), command))
	}
}

// SendCommand implements admin.Peers.
func (c *Client) SendCommand(ctx context.Context, target store.Node, command admin.Command) (result room.ModerationResult, err error) {
	_, err = c.call(ctx, c.timeout, http.MethodPost, target.PeerURL+commandPath, command, &result)
	return result, err
}
