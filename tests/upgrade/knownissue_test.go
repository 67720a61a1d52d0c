package upgrade_test

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// mixedCluster has one node of the previous release and one upgraded node.
type mixedCluster struct {
	*localcluster.Cluster
	t                *testing.T
	oldNode, newNode *localcluster.Node
}

func startMixedCluster(t *testing.T) *mixedCluster {
	c := clustertest.Start(t, localcluster.Config{Binary: buildRelease(t), NodeCount: 2, StoreMemberCount: 1})
	require.NoError(t, c.Nodes[1].Terminate(waiter.NewContext(t)))
	c.Nodes[1].SetBinary(clustertest.BuildBinary(t))
	require.NoError(t, c.Nodes[1].Start(t.Context()))
	return &mixedCluster{Cluster: c, t: t, oldNode: c.Nodes[0], newNode: c.Nodes[1]}
}

// signOldNodeToken returns a token that places roomName on oldNode.
func (c *mixedCluster) signOldNodeToken(roomName string) string {
	token, err := c.Key.Sign(auth.Claims{
		Room: roomName, Identity: "student", Grants: auth.AllGrants(), Node: c.oldNode.Name, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
	})
	require.NoError(c.t, err)
	return token
}

func (c *mixedCluster) joinOldNode(roomName string) {
	session, err := client.Join(waiter.NewContext(c.t), client.Config{URLs: []string{c.oldNode.URL}, Token: c.signOldNodeToken(roomName)})
	require.NoError(c.t, err)
	c.t.Cleanup(session.Close)
}

// requireStatus sends the write "METHOD PATH [BODY]", which is also its idempotency key.
func (c *mixedCluster) requireStatus(expected int, node *localcluster.Node, write, precondition string) (nextPrecondition string) {
	token, err := admin.DeriveToken(c.Key)
	require.NoError(c.t, err)
	fields := append(strings.Fields(write), "")
	request, err := http.NewRequestWithContext(c.t.Context(), fields[0], node.AdminURL+"/v1"+fields[1], strings.NewReader(fields[2]))
	require.NoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {write}, "Rsfu-Precondition": {precondition}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, expected, response.StatusCode, write)
	return response.Header.Get("Rsfu-Precondition")
}

// sendHello returns the first reply other than a heartbeat.
func (c *mixedCluster) sendHello(node *localcluster.Node, hello protocol.Hello) protocol.ServerMessage {
	ctx := waiter.NewContext(c.t)
	options := &websocket.DialOptions{Subprotocols: []string{protocol.Subprotocol}}
	conn, _, err := websocket.Dial(ctx, node.URL+protocol.Path, options) //nolint:bodyclose // The connection owns the body.
	require.NoError(c.t, err)
	defer func() { _ = conn.CloseNow() }()
	require.NoError(c.t, wsjson.Write(ctx, conn, protocol.ClientMessage{Hello: &hello}))
	for {
		var reply protocol.ServerMessage
		require.NoError(c.t, wsjson.Read(ctx, conn, &reply))
		if reply.Heartbeat == nil {
			return reply
		}
	}
}

func TestKnownIssueNodeOfThePreviousReleaseExecutesLateRequests(t *testing.T) {
	c := startMixedCluster(t)
	const closeRoom, unban = "POST /rooms/algebra/close", "DELETE /rooms/algebra/bans/visitor"
	c.requireStatus(http.StatusNotFound, c.newNode, closeRoom, "")
	c.joinOldNode("algebra")

	precondition := c.requireStatus(http.StatusServiceUnavailable, c.newNode, unban, "0")
	c.requireStatus(http.StatusOK, c.newNode, "PUT /rooms/algebra/bans/visitor", "")
	c.requireStatus(http.StatusOK, c.newNode, unban, precondition)

	c.requireStatus(http.StatusNotFound, c.newNode, closeRoom, "")
	c.requireStatus(http.StatusOK, c.oldNode, closeRoom, "0")

	secret, leave := rand.Text(), []protocol.Request{{ID: 1, Action: protocol.ActionLeave}}
	canceled := c.sendHello(c.newNode, protocol.Hello{Resume: &protocol.Resume{Room: "biology", Requests: leave}, Secret: secret, Generation: 2})
	require.Equal(t, protocol.CodeSessionNotFound, canceled.Error.Code)
	joined := c.sendHello(c.oldNode, protocol.Hello{Join: &protocol.Join{Token: c.signOldNodeToken("biology")}, Secret: secret, Generation: 1})
	require.NotNil(t, joined.Welcome, "%+v", joined)
}

func TestKnownIssueMoveFromThePreviousReleaseFails(t *testing.T) {
	c := startMixedCluster(t)
	c.joinOldNode("algebra")
	// With a precondition the node makes one attempt, and does not repeat it for 15 s.
	move := `POST /rooms/algebra/move {"node":"` + c.newNode.Name + `"}`
	c.requireStatus(http.StatusServiceUnavailable, c.newNode, move, c.requireStatus(http.StatusServiceUnavailable, c.newNode, move, "0"))
}
