package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// DeletedRoom is the result of a forced deletion.
type DeletedRoom struct {
	Name string `json:"name"`
}

// forceDeleteRoom writes to the store directly, because no node may be able to run the room.
func (s *Server) forceDeleteRoom(request *http.Request) (any, error) {
	ctx, deleted, id, deletion := request.Context(), DeletedRoom{Name: request.PathValue("room")}, getReceiptID(request), receipt{Command: "force-delete"}
	if err := s.refuseModerationKey(request); err != nil {
		return nil, err
	}
	// The server and the store repeat a deletion whose reply is lost, so it needs a receipt without a key too.
	proposed := deletion.encode(cmp.Or(id, rand.Text()))
	proposed.IsOptional = id == ""
	_, err := retryUntilFinal(ctx, func() (any, error) {
		if precondition := getPrecondition(ctx); precondition != 0 && precondition != s.readRoomChecksum(ctx, deleted.Name) {
			if stored, err := s.store.GetReceipt(ctx, proposed.ID); stored != "" || err != nil {
				return nil, err
			}
			return nil, errOutdatedPrecondition
		}
		return nil, s.store.ForceDeleteRoom(ctx, deleted.Name, proposed)
	})
	if err == nil && id != "" {
		_, err = s.readReceipt(ctx, id, deletion.Command)
	}
	return deleted, err
}

// restoreIfReadable counts a log whose replay panics as unreadable, because a forced deletion is the remedy for it.
func restoreIfReadable(log store.Log) (state room.State, isReadable bool) {
	defer func() { _ = recover() }()
	if restored, err := room.Restore(log); err == nil {
		return restored.State, true
	}
	return state, false
}

// sendToOwner replaces the owner's retry with a final error if the room's log is unreadable.
func (s *Server) sendToOwner(ctx context.Context, ownership store.Ownership, command Command) (room.ModerationResult, error) {
	command.Revision = ownership.Revision
	result, err := s.sendCommand(ctx, ownership.Owner, command)
	if reply, isReply := errors.AsType[*protocol.Error](err); isReply && !reply.IsFinal() {
		if _, readErr := s.readState(ctx, ownership); readErr != nil && classifyError(readErr).Code == CodeUnreadableRoom {
			return result, readErr
		}
	}
	return result, err
}
