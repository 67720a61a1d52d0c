package admin_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestUnreadableRoomIsReportedAndCanBeDeleted(t *testing.T) {
	c := startCluster(t)
	tutor := c.joinParticipant("tutor")
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.StoreEndpoints()})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Put(newContext(t), "rsfu/logs/"+url.PathEscape(roomName)+"/snapshot", "\xff")
	require.NoError(t, err)

	c.Nodes[0].Kill()
	waitUntil(t, "a node logs the failure", func() bool {
		return strings.Contains(c.Nodes[1].FormatLogTail()+c.Nodes[2].FormatLogTail(), "room failed")
	})
	for _, action := range []string{"close", "move"} {
		output, err := c.attemptCommand("room", action, roomName)
		require.Error(t, err)
		require.Contains(t, output, "unreadable_room")
	}

	c.runCommand("room", "force-delete", roomName)
	tutor.WaitForEnd(protocol.CodeSessionNotFound)
	c.joinParticipant("tutor")
}
