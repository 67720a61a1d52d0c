package admin_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
)

func TestKnownIssueRequestThatIsDelayedBeforeTheNodeFollowsALaterOne(t *testing.T) {
	f := newFixture(t, "algebra")
	delayed := fmt.Sprintf("DELETE /v1/rooms/algebra/bans/alice HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", f.secret)
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.startClient().URL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write([]byte(delayed[:10]))
	require.NoError(t, err)
	f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "")

	_, err = connection.Write([]byte(delayed[10:]))
	require.NoError(t, err)
	status, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, status, "200")
	require.Equal(t, room.ModerationUnban, f.commands[1].Moderation.Action)
}

func TestKnownIssueLateTransactionOfABusyRoomsDeletionErasesALaterBan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		deleteRoom := f.delayDeletion(3)
		f.commitChanges(buildModeration(room.ModerationBan))
		require.NoError(t, deleteRoom())
		require.Empty(t, f.readLog().Batches)
	})
}
