package clients_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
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

func TestJoinThatTimesOutInAStorePauseDoesNotMoveItsRoom(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
	ownerName := tutor.getOwnerName()
	// The owner is not the first URL, so that a redirect names it.
	student.config.URLs = c.URLs()[1:]
	c.Members[0].Pause()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := client.Join(ctx, student.config)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	// The owner refuses its last copy of the join meanwhile, but another node would hold one for 5 s.
	time.Sleep(1500 * time.Millisecond)
	c.Members[0].Resume()

	waitUntil(t, "the student has left", func() bool { return slices.Contains(tutor.listEventTypes("student"), protocol.EventLeft) })
	require.Equal(t, ownerName, tutor.getOwnerName())
}
