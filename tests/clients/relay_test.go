package clients_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

var mediaAddressPattern = regexp.MustCompile(`"media_addresses":\["([^"]+)"`)

// getMediaGate must precede the participant's join.
func (p *participant) getMediaGate(node *localcluster.Node) *netem.Gate {
	var match [][]byte
	waitUntil(p.t, "the node logs its media address", func() bool {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(p.t, err)
		match = mediaAddressPattern.FindSubmatch(log)
		return match != nil
	})
	return p.SplitMediaGate(string(match[1]))
}

// requireMediaBothWays returns once each has received packets that the other sent after the call.
func requireMediaBothWays(first, second *participant) {
	for range 3 {
		first.waitForMediaFrom(second)
		second.waitForMediaFrom(first)
	}
}

func TestClientThatCannotReachItsOwnerIsRelayed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ blocksSignaling, blocksMedia, blocksUDP, isJoin bool }{
		"signaling and media": {blocksSignaling: true, blocksMedia: true},
		"signaling":           {blocksSignaling: true},
		"media":               {blocksMedia: true},
		"join over TCP":       {blocksSignaling: true, blocksMedia: true, blocksUDP: true, isJoin: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
			mediaGate := student.getMediaGate(c.Nodes[0])
			if test.blocksUDP {
				student.Link.Detach(true)
				student.Link.Attach()
			}
			if !test.isJoin {
				requireMediaBothWays(tutor, student.joinRoom())
			}
			if test.blocksMedia {
				mediaGate.Block()
			}
			if test.blocksSignaling {
				student.BlockSignaling(c.Nodes[0])
			}
			if test.isJoin {
				student.joinRoom()
			} else {
				waitUntil(t, "the student has resumed", func() bool { return len(student.getWelcomes()) > 1 })
			}

			requireMediaBothWays(tutor, student)
			student.WaitForState(client.StateConnected)
			student.WaitForCall(student.SetMuted(student.microphone.ID(), true))
			waitUntil(t, "the tutor sees the mute", func() bool { return slices.Contains(tutor.listEventTypes("student"), protocol.EventMuted) })
			if test.blocksSignaling {
				student.UnblockSignaling(c.Nodes[0])
				waitUntil(t, "the student has left its relay", func() bool {
					welcomes := student.getWelcomes()
					return welcomes[len(welcomes)-1].RelayURL == ""
				})
				student.waitForMediaFrom(tutor)
			}
			assert.Equal(t, []protocol.EventType{protocol.EventJoined, protocol.EventMuted}, tutor.listEventTypes("student"))
			for _, node := range c.Nodes {
				log, err := os.ReadFile(node.LogPath)
				require.NoError(t, err)
				assert.NotContains(t, string(log), `"reason":"unreachable"`)
			}
		})
	}
}

func TestWokenRelayDeliversNoBacklogAfterAConfirmedMute(t *testing.T) {
	c := startCluster(t)
	tutor, student, relay := c.joinParticipant("tutor"), c.newParticipant("student"), c.Nodes[2]
	for _, node := range c.Nodes[:2] {
		student.getMediaGate(node).Block()
		student.BlockSignaling(node)
	}
	requireMediaBothWays(tutor, student.joinRoom())

	relay.Pause()
	// The owner's audio queues for the relay, whose pause exceeds a permit.
	time.Sleep(2500 * time.Millisecond)
	token, err := admin.DeriveToken(c.Key)
	require.NoError(t, err)
	_, err = admin.SendCall[any](newContext(t), admin.Client{URL: c.Nodes[0].AdminURL, Token: token, HTTP: http.DefaultClient}, admin.Call{
		Method: http.MethodPost, Path: []string{"rooms", roomName, "participants", "tutor", "mute"}, Body: map[string][]string{"kinds": {"audio"}},
	})
	require.NoError(t, err)
	countAtMute := student.getCount(student.packetCounts, tutor.microphone.ID())
	relay.Resume()

	for range 3 {
		student.waitForPackets(tutor.camera.ID())
		tutor.waitForMediaFrom(student)
	}
	// The backlog has over 100 packets. Writes that the node had begun can complete.
	assert.Less(t, student.getCount(student.packetCounts, tutor.microphone.ID())-countAtMute, 20, "audio packets after the mute")
}
