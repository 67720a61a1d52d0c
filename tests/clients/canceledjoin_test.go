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
	reply := joining.readUntil(func(message protocol.ServerMessage) bool { return message.Heartbeat == nil })
	require.Nil(t, reply.Welcome)
	require.NotNil(t, reply.Error)
	require.Equal(t, protocol.CodeRetry, reply.Error.Code)
}
