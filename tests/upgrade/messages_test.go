package upgrade_test

import (
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// The released SDK ends its session at a gap in the events, so its progress shows that it has none.
func TestMessagesStartAtTheFinalizationBesideTheReleasedSDK(t *testing.T) {
	const roomName = "algebra"
	release := buildRelease(t, releaseCommit, "rsfu")
	c := clustertest.Start(t, localcluster.Config{Binary: release, StoreMemberCount: 1})
	getReleasedStatus := startReleasedParticipant(t, buildRelease(t, releaseCommit, "participant"), signToken(t, c, roomName, "released"), c.URLs())
	chat := protocol.MessageContent{Topic: "chat", Data: "hello"}
	sendChat := func(session *client.Session, content protocol.MessageContent) error {
		_, err := session.Send(content).Wait(waiter.NewContext(t))
		return err
	}
	sendAsBackend := func() error {
		_, err := sendAdminCall(t, c, admin.Call{Method: http.MethodPost, Path: []string{"rooms", roomName, "messages"}, Body: chat})
		return err
	}

	early, err := joinRoom(t, c, roomName, "early", client.Config{})
	require.NoError(t, err)
	clustertest.RequireErrorCode(t, protocol.CodeNotFinalized, sendChat(early, chat))
	for _, node := range c.Nodes {
		require.NoError(t, node.Terminate(waiter.NewContext(t)))
		node.SetBinary(clustertest.BuildBinary(t))
		require.NoError(t, node.Start(t.Context()))
	}
	var ownerName atomic.Value
	current, err := joinRoom(t, c, roomName, "current", client.Config{Trace: &client.Trace{
		Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { ownerName.Store(welcome.Node.Name) },
	}})
	require.NoError(t, err)
	clustertest.RequireErrorCode(t, protocol.CodeNotFinalized, sendChat(current, chat))
	clustertest.RequireErrorCode(t, protocol.CodeNotFinalized, current.SendLossy(chat))
	clustertest.RequireErrorCode(t, protocol.CodeNotFinalized, sendAsBackend())

	requireUpgradeOutput(t, c, "finalize", "true -")
	waiter.WaitUntil(t, "a running session may send", func() bool { return sendChat(current, chat) == nil })
	// A node of the release has dropped the send grant of this session's token.
	clustertest.RequireErrorCode(t, protocol.CodePermissionDenied, sendChat(early, chat))
	require.NoError(t, sendAsBackend())
	owner := c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == ownerName.Load() })]
	owner.Kill()
	for _, to := range [][]string{nil, {"released"}, {"early"}} {
		chat.To = to
		require.NoError(t, sendChat(current, chat))
		require.NoError(t, current.SendLossy(chat))
	}
	before := getReleasedStatus()
	waiter.WaitUntil(t, "the released SDK commits changes", func() bool { return getReleasedStatus().CommitCount > before.CommitCount+1 })
	require.Zero(t, getReleasedStatus().LeftCount)

	output, err := exec.CommandContext(waiter.NewContext(t), release, "server", "--name=released", "--store="+c.StoreEndpoints()[0],
		"--key-file="+c.KeyPath, "--listen="+strings.TrimPrefix(owner.URL, "ws://"), "--peer-listen="+owner.PeerAddress, "--media-port=0").CombinedOutput()
	require.Error(t, err, "a node of the release must not start on format 3")
	require.Contains(t, string(output), "format version 3")
}
