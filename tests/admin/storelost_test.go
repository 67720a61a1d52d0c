package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// receiveType verifies and accepts webhooks until one has expectedType, and answers that one with status.
func (r *receiver) receiveType(c *testCluster, expectedType room.WebhookType, status int) (id string, message webhook.Message) {
	verifier, err := standardwebhooks.NewWebhook(strings.TrimSpace(c.runCommand("secret", "webhook")))
	require.NoError(c.t, err)
	for ctx := newContext(c.t); message.Type != expectedType; {
		select {
		case received := <-r.deliveries:
			message = webhook.Message{}
			if err = json.Unmarshal(received.body, &message); message.Type == expectedType {
				received.status <- status
			} else {
				received.status <- http.StatusOK
			}
			require.NoError(c.t, err)
			require.NoError(c.t, verifier.Verify(received.body, received.header))
			id = received.header.Get("Webhook-Id")
		case <-ctx.Done():
			require.FailNow(c.t, "timed out waiting for a webhook", "expected type %s", expectedType)
		}
	}
	return id, message
}

func TestLostStoreIsReportedUntilTheBackendAcceptsIt(t *testing.T) {
	r := startReceiver(t)
	c := startCluster(t, "--webhook-url", r.url)
	tutor := c.joinParticipant("tutor")
	_, before := r.receiveType(c, room.TrackPublished, http.StatusOK)
	require.NoError(t, c.Members[0].Wipe())
	require.NoError(t, c.Members[0].Start(newContext(t)))

	id, lost := r.receiveType(c, webhook.StoreLost, http.StatusInternalServerError)
	require.Empty(t, lost.Data.Room)
	require.GreaterOrEqual(t, lost.Data.RoomInstance, before.Data.RoomInstance)
	repeatedID, repeated := r.receiveType(c, webhook.StoreLost, http.StatusOK)
	require.Equal(t, id, repeatedID)
	require.Equal(t, lost, repeated)

	tutor.WaitForEnd(protocol.CodeStoreLost)
	c.requireRefusedJoin(c.signToken("banned", time.Now().Add(-30*time.Minute)), protocol.CodeInvalidToken)
	c.joinParticipant("tutor")
	_, after := r.receiveType(c, room.RoomStarted, http.StatusOK)
	require.Greater(t, after.Data.RoomInstance, lost.Data.RoomInstance)
}

func TestStoreThatKnowsOfNoLossRefusesEarlierTokens(t *testing.T) {
	c := startCluster(t)
	c.requireRefusedJoin(c.signToken("banned", time.Now().Add(-30*time.Minute)), protocol.CodeInvalidToken)
	c.joinParticipant("tutor")
}

func TestLossIsReportedAlthoughEveryNodeRestarts(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored=", isRestored), func(t *testing.T) {
			r := startReceiver(t)
			c := startCluster(t, "--webhook-url", r.url)
			restoreDisk, token := clustertest.BackUpDisk(t, c.Members[0]), c.signToken("student", time.Now().Add(-2*time.Second))
			c.runCommand("room", "ban", roomName, "student")
			for _, node := range c.Nodes {
				node.Kill()
			}
			if restoreDisk(); !isRestored {
				require.NoError(t, c.Members[0].Wipe())
			}
			require.NoError(t, c.Members[0].Start(newContext(t)))
			for _, node := range c.Nodes {
				require.NoError(t, node.Start(newContext(t)))
			}
			r.receiveType(c, webhook.StoreLost, http.StatusOK)
			c.requireRefusedJoin(token, protocol.CodeInvalidToken)
			c.joinParticipant("tutor")
		})
	}
}

func TestRestartOfEveryProcessIsNoLoss(t *testing.T) {
	c := startCluster(t)
	token := c.signToken("student", time.Now().Add(-2*time.Second))
	c.runCommand("room", "ban", roomName, "student")
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.Members[0].Kill()
	require.NoError(t, c.Members[0].Start(newContext(t)))
	for _, node := range c.Nodes {
		require.NoError(t, node.Start(newContext(t)))
	}
	c.requireRefusedJoin(token, protocol.CodeBanned)
}
