package upgrade_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// The released SDK skips the event, so it believes that it subscribes to every track and filters none.
func TestGroupsHoldAgainstTheReleasedSDKThroughACrash(t *testing.T) {
	const roomName = "algebra"
	binary := buildRelease(t, releaseCommit, "participant")
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildBinary(t), StoreMemberCount: 1})
	assignGroups := func(members protocol.GroupMembers) {
		_, err := sendAdminCall(t, c, admin.Call{Method: http.MethodPut, Path: []string{"rooms", roomName, "groups"}, Body: members})
		require.NoError(t, err)
	}
	getReleasedStatus := startReleasedParticipant(t, binary, signToken(t, c, roomName, "released"), c.URLs())
	waitForCommits := func() {
		before := getReleasedStatus()
		waiter.WaitUntil(t, "the released SDK commits changes", func() bool { return getReleasedStatus().CommitCount > before.CommitCount+20 })
	}
	waitForCommits()
	assignGroups(protocol.GroupMembers{"red": {"released"}})

	var ownerName atomic.Value
	var packetCount atomic.Int64
	voice := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	_, err := joinRoom(t, c, roomName, "current", client.Config{
		Tracks: []*client.LocalTrack{voice}, OnPacket: func(client.Packet) { packetCount.Add(1) },
		Trace: &client.Trace{Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { ownerName.Store(welcome.Node.Name) }},
	})
	require.NoError(t, err)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = voice.WriteRTP(&rtp.Packet{Payload: []byte{1}})
		}
	}()
	waitForCommits()
	owner := c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == ownerName.Load() })]
	owner.Kill()
	waitForCommits()
	require.Zero(t, getReleasedStatus().PacketCount)
	require.Zero(t, packetCount.Load())

	require.NoError(t, owner.Start(t.Context()))
	assignGroups(protocol.GroupMembers{"blue": {"released", "current"}})
	waiter.WaitUntil(t, "both receive audio", func() bool { return getReleasedStatus().PacketCount > 25 && packetCount.Load() > 25 })
	require.Zero(t, getReleasedStatus().LeftCount)
}
