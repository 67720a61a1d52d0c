package peer

import (
	"context"
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	commandPath = "/v1/command"
	// placementCommandTimeout bounds a move or a drain. It exceeds the 4.5 s after which an owner cancels a move.
	placementCommandTimeout = 6 * time.Second
)

// CommandExecutor carries out a command of the admin API. It returns when ctx ends at the latest.
type CommandExecutor func(ctx context.Context, command admin.Command) admin.CommandResult

func (execute CommandExecutor) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if command, valid := decodeRequest[admin.Command](response, request); valid {
		writeJSON(response, execute(request.Context(), command))
	}
}

// SendCommand implements admin.Peers.
func (c *Client) SendCommand(ctx context.Context, target store.Node, command admin.Command) (result admin.CommandResult, err error) {
	timeout := placementCommandTimeout
	if command.Moderation != nil || command.RefusedDeletion != nil || command.ReadQuality != nil {
		// The room of a paused owner moves within a second, and the command has to follow it.
		timeout = c.timeout
	}
	_, err = c.call(ctx, timeout, http.MethodPost, target.PeerURL, commandPath, command, &result)
	return result, err
}
