package promises_test

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/chat"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// assignGroups replaces the room's groups with random ones, or ends them.
func (r *room) assignGroups(calls context.Context, random generator) {
	groups, names := protocol.Groups{}, chat.GroupNames[:1+random.IntN(len(chat.GroupNames))]
	for _, p := range r.participants {
		groups[p.identity] = drawElement(random, names)
	}
	r.repeatCommand(calls, random, history.Command{Kind: history.AssignGroups, Groups: groups})
}

func buildAdminRequest(command history.Command) adminRequest {
	call := commandRequests[command.Kind]
	if call.key = command.Key; command.Kind != history.AssignGroups {
		call.path = fmt.Sprintf(call.path, command.Identity)
		return call
	}
	body, _ := json.Marshal(command.Groups.ListMembers()) // A map of strings always encodes.
	call.body = string(body)
	return call
}
