package admin

import (
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// getGroups returns a body with which a PUT would change nothing.
func (s *Server) getGroups(request *http.Request) (any, error) {
	_, state, err := s.readRoom(request)
	if members := state.GetGroups(time.Now()).ListMembers(); members != nil {
		return members, err
	}
	return protocol.GroupMembers{}, err
}

func (s *Server) newGroupsHandler(action room.ModerationAction) handler {
	return func(request *http.Request) (any, error) {
		members, err := decodeUserData(request, protocol.GroupMembers.Validate)
		if err != nil {
			return nil, err
		}
		return s.executeFinalizedCommand(request, room.Moderation{Action: action, Groups: members})
	}
}
