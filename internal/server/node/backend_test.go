package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

func TestUnconfirmedModerationAdvisesARepetitionBeforeARemoval(t *testing.T) {
	n := &node{agentInbox: mailbox.New[cluster.Input]()}
	go func() {
		<-n.agentInbox.Ready()
		request := n.agentInbox.TakeAll()[0].(cluster.ConfirmRoom)
		n.executeAgentEffect(cluster.SendConfirmation{Tag: request.Tag, ForwardingNodes: []string{"stopping"}})
	}()
	result := n.confirmModeration(t.Context(), "algebra", replica.ModerationReply{})
	assert.True(t, result.IsUnconfirmed)
	assert.Regexp(t, "repeat the command.*rsfu node remove", result.Error.Message)
}
