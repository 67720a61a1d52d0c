package admin

import (
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// PendingRecording is a room that has participants, asks to be recorded, and has no connected recorder that stays.
type PendingRecording struct {
	Room     string `json:"room"`
	Instance int64  `json:"instance"`
	// StartedAt is that of the Room, and Since is when this entry last changed. Both are from an owner's clock.
	StartedAt time.Time `json:"started_at"`
	Since     time.Time `json:"since"`
	// IsRecorderReconnecting tells that a recorder has a session, which the join of another one would end.
	IsRecorderReconnecting bool `json:"recorder_reconnecting"`
}

// listPendingRecordings makes one read of the store, whose cost does not depend on the rooms that have a recorder.
func (s *Server) listPendingRecordings(request *http.Request) (any, error) {
	limit, err := parseLimit(request)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	entries, err := retryUntilFinal(ctx, func() ([]store.PendingRecording, error) {
		return s.store.ListPendingRecordings(ctx, request.URL.Query().Get("after"), limit+1)
	})
	if err != nil {
		return nil, err
	}
	items := make(map[string]PendingRecording, len(entries))
	for _, entry := range entries {
		pending, err := room.DecodePendingRecording(entry.Data)
		if err != nil {
			return nil, protocol.Errorf(CodeUnreadableRoom, "pending recording of room %q: %v", entry.Room, err)
		}
		items[entry.Room] = PendingRecording{
			Room: entry.Room, Instance: pending.Instance, StartedAt: pending.StartedAt.UTC(), Since: pending.Since.UTC(),
			IsRecorderReconnecting: pending.IsRecorderReconnecting,
		}
	}
	return selectPage(request, items)
}

func (s *Server) newRecordingHandler(action room.ModerationAction) handler {
	return func(request *http.Request) (any, error) {
		return s.executeFinalizedCommand(request, room.Moderation{Action: action})
	}
}
