package admin

import (
	"net/http"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

func (s *Server) setAttributes(request *http.Request) (any, error) {
	change, err := decodeUserData(request, protocol.AttributeChange.Validate)
	if err != nil {
		return nil, err
	}
	result, err := s.executeFinalizedCommand(request, room.Moderation{Action: room.ModerationSetAttributes, Attributes: &change})
	return SavedEvent{Sequence: result.Sequence}, err
}
