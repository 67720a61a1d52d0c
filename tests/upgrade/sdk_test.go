package upgrade_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// participantStatus is one line of the output of testdata/participant.
type participantStatus struct {
	PacketNode                          string
	PacketCount, CommitCount, LeftCount int
}

// startReleasedParticipant returns a function that gets the process's last status, and fails once it has exited.
func startReleasedParticipant(t *testing.T, binary, token string, urls []string) (getStatus func() participantStatus) {
	command := exec.CommandContext(t.Context(), binary, append([]string{token}, urls...)...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var last atomic.Pointer[participantStatus]
	last.Store(&participantStatus{})
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		for decoder, next := json.NewDecoder(output), new(participantStatus); decoder.Decode(next) == nil; next = new(participantStatus) {
			last.Store(next)
		}
		_ = command.Wait() // the end of the test kills it
		last.Store(nil)
	}()
	t.Cleanup(func() { <-exited })
	return func() participantStatus {
		status := last.Load()
		require.NotNil(t, status, "the released participant has exited")
		return *status
	}
}

// The room has one participant of each SDK.
func TestReleasedSDKSurvivesACrashAndADrain(t *testing.T) {
	binary := buildRelease(t, releaseCommit, "participant")
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildBinary(t)})
	getReleasedStatus := startReleasedParticipant(t, binary, signToken(t, c, "algebra", "released"), c.URLs())

	var packetNode, ownerName, standbyURL atomic.Value
	voice := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	current, err := joinRoom(t, c, "algebra", "current", client.Config{
		Tracks: []*client.LocalTrack{voice}, OnPacket: func(packet client.Packet) { packetNode.Store(packet.Node) },
		Trace: &client.Trace{
			Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { ownerName.Store(welcome.Node.Name) },
			Received: func(_ uint64, url string, message protocol.ServerMessage) {
				if message.Welcome != nil && message.Epoch == 0 {
					standbyURL.Store(url)
				}
			},
		},
	})
	require.NoError(t, err)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = voice.WriteRTP(&rtp.Packet{Payload: []byte{1}})
		}
	}()
	waitForOwner := func(formerOwner *localcluster.Node) (owner *localcluster.Node) {
		before := getReleasedStatus()
		waiter.WaitUntil(t, "both participants exchange audio through a new owner, which commits", func() bool {
			require.NoError(t, current.Err())
			status := getReleasedStatus()
			require.Zero(t, status.LeftCount, "sessions that ended")
			owner = c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == ownerName.Load() })]
			return owner != formerOwner && status.PacketNode == owner.Name && packetNode.Load() == owner.Name && status.CommitCount > before.CommitCount+1
		})
		return owner
	}

	first := waitForOwner(nil)
	waiter.WaitUntil(t, "the current SDK has a standby link", func() bool { return standbyURL.Load() != nil })
	first.Kill()
	second := waitForOwner(first)
	require.NoError(t, second.Terminate(waiter.NewContext(t)))
	waitForOwner(second)
	require.Len(t, current.Participants(), 2)
}

func TestReleasedSDKIsRelayed(t *testing.T) {
	binary := buildRelease(t, releaseCommit, "participant")
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.BuildBinary(t)})
	getDirectStatus := startReleasedParticipant(t, binary, signToken(t, c, "algebra", "direct"), c.URLs()[:1])
	waiter.WaitUntil(t, "the room has an owner", func() bool { return getDirectStatus().CommitCount > 0 })
	logs := make([][]byte, len(c.Nodes))
	for index, node := range c.Nodes {
		var err error
		logs[index], err = os.ReadFile(node.LogPath)
		require.NoError(t, err)
	}
	ownerIndex := slices.IndexFunc(logs, func(log []byte) bool { return bytes.Contains(log, []byte("room claimed")) })
	require.NotEqual(t, -1, ownerIndex)
	owner := c.Nodes[ownerIndex]
	mediaAddress := regexp.MustCompile(`"media_addresses":\["([^"]+)"`).FindSubmatch(logs[ownerIndex])[1]
	t.Setenv("BLOCKED_ADDRESSES", strings.TrimPrefix(owner.URL, "ws://")+" "+string(mediaAddress))
	getRelayedStatus := startReleasedParticipant(t, binary, signToken(t, c, "algebra", "relayed"), c.URLs())
	waiter.WaitUntil(t, "both receive audio from the same owner", func() bool {
		direct, relayed := getDirectStatus(), getRelayedStatus()
		return relayed.CommitCount > 0 && min(direct.PacketCount, relayed.PacketCount) > 25 && direct.PacketNode == owner.Name && relayed.PacketNode == owner.Name
	})
}
