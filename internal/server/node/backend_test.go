package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

func TestUnconfirmedModerationAdvisesARepetitionBeforeARemoval(t *testing.T) {
	n := &node{agentInbox: newAgentInbox()}
	go func() {
		<-n.agentInbox.ready
		inputs, _ := n.agentInbox.takeInputs()
		request := inputs[0].(cluster.ConfirmRoom)
		n.executeAgentEffect(cluster.SendConfirmation{Tag: request.Tag, ForwardingNodes: []string{"stopping"}})
	}()
	result := n.confirmModeration(t.Context(), "algebra", replica.ModerationReply{})
	assert.True(t, result.IsUnconfirmed)
	assert.Regexp(t, "repeat the command.*rsfu node remove", result.Error.Message)
}
