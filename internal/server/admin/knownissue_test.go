package admin_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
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

func TestKnownIssueForcedDeletionFailsWhileEachRoundTripEndsTheOldestSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, precondition := newFixture(t, "algebra"), "0"
		f.commitChanges(buildJoin("0"))
		for index := range 10 {
			response := f.sendRequest("POST", deletionPath, "", preconditionHeader, precondition)
			require.Equal(t, http.StatusServiceUnavailable, response.Code)
			precondition = response.Header().Get(preconditionHeader)
			f.commitChanges(buildJoin(fmt.Sprint(index+1)), buildLeave(fmt.Sprint(index)))
		}
	})
}

func TestKnownIssueMutesStarveAForcedDeletionOnAnOwnerOfThePreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		f.commitChanges(buildJoin("tutor"))
		for range 10 {
			require.Equal(t, http.StatusServiceUnavailable, f.deleteBesidePreviousRelease(buildModeration(room.ModerationMute)))
		}
	})
}
