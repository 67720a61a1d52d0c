package admin_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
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

// claimingStore calls beforePut before it saves a refusal without a condition.
type claimingStore struct {
	admin.Store
	beforePut func()
}

func (s claimingStore) PutReceipt(ctx context.Context, receipt store.Receipt) error {
	if receipt.Condition == nil && strings.Contains(receipt.Value, string(admin.CodeNoTarget)) {
		s.beforePut()
	}
	return s.Store.PutReceipt(ctx, receipt)
}

// The receipt's condition cannot tell a commit from a claim, and a new owner does not know its predecessor's refusal.
func TestKnownIssueNewOwnerOfABusyRoomExecutesARefusedMove(t *testing.T) {
	f := newFixture(t, "algebra")
	requireRefusal := func() {
		require.Equal(t, http.StatusConflict, f.sendRequest("POST", "/v1/rooms/algebra/move", `{"node": "second"}`, "Idempotency-Key", "1").Code)
	}
	isSent, isSaved := make(chan struct{}), make(chan struct{})
	var secondCopy sync.WaitGroup
	f.createServer(claimingStore{f.store, func() {
		f.claimRoom("algebra", "third")
		secondCopy.Go(requireRefusal)
		<-isSent
	}})
	f.handleCommand = func(owner store.Node) error {
		if owner.Name == "first" {
			f.commitChanges(buildJoin("1"))
			return protocol.Errorf(admin.CodeNoTarget, "unknown")
		}
		close(isSent)
		<-isSaved
		f.claimRoom("algebra", "second")
		return nil
	}
	requireRefusal()
	close(isSaved)
	secondCopy.Wait()
	require.Equal(t, "second", f.store.ListRecords().Ownerships[0].Owner.Name)
}
