package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestCanceledFirstJoinIsRefusedAtAnotherNode(t *testing.T) {
	c := startCluster(t)
	join := c.buildJoin("student")
	joining, canceling := c.dialSocketAt(c.Nodes[0].URL), c.dialSocketAt(c.Nodes[1].URL)
	resume := &protocol.Resume{Room: roomName, Requests: []protocol.Request{{ID: 1, Action: protocol.ActionLeave}}}
	canceling.sendMessage(protocol.ClientMessage{Hello: &protocol.Hello{Resume: resume, Secret: join.Secret, Generation: 2}})
	require.Equal(t, protocol.CodeSessionNotFound, canceling.readError().Code)

	joining.sendMessage(protocol.ClientMessage{Hello: join})
	require.Equal(t, protocol.CodeRetry, joining.readError().Code)
}
