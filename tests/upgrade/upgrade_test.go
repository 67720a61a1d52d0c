// Package upgrade_test upgrades a cluster from the previous release, rolls it back and upgrades it again.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// commitsPerStep exceeds the snapshot interval, so each owner rewrites its room's whole state.
const commitsPerStep = 34

var (
	waiter    = clustertest.Waiter{Timeout: time.Minute, PollInterval: 20 * time.Millisecond}
	roomNames = []string{"algebra", "biology", "chemistry"}
)

// lesson is a room in which the tutor sends audio and the student keeps changing its mute flag.
type lesson struct {
	name                     string
	tutor, student           *client.Session
	commitCount, packetCount atomic.Uint64
}

func signToken(t *testing.T, c *localcluster.Cluster, roomName, identity string) string {
	token, err := c.Key.Sign(auth.Claims{
		Room: roomName, Identity: identity, Grants: auth.AllGrants(), IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
	})
	require.NoError(t, err)
	return token
}

func joinRoom(t *testing.T, c *localcluster.Cluster, roomName, identity string, config client.Config) (session *client.Session, err error) {
	config.URLs, config.Token = c.URLs(), signToken(t, c, roomName, identity)
	if session, err = client.Join(waiter.NewContext(t), config); err == nil {
		t.Cleanup(session.Close)
	}
	return session, err
}

func sendAdminCall(t *testing.T, c *localcluster.Cluster, call admin.Call) (reply any, err error) {
	token, err := admin.DeriveToken(c.Key)
	require.NoError(t, err)
	return admin.SendCall[any](t.Context(), admin.Client{URL: c.Nodes[0].AdminURL, Token: token, HTTP: http.DefaultClient}, call)
}

func callAdmin(t *testing.T, c *localcluster.Cluster, method string, path ...string) error {
	_, err := sendAdminCall(t, c, admin.Call{Method: method, Path: path})
	return err
}

// runUpgradeCommand runs `rsfu upgrade action` against the first node.
func runUpgradeCommand(t *testing.T, c *localcluster.Cluster, action string) (output string, err error) {
	token, err := admin.DeriveToken(c.Key)
	require.NoError(t, err)
	tokenPath := filepath.Join(t.TempDir(), "admin.token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	command := exec.CommandContext(waiter.NewContext(t), clustertest.BuildBinary(t), "upgrade", action)
	command.Env = []string{"RSFU_ADMIN_URL=" + c.Nodes[0].AdminURL, "RSFU_ADMIN_TOKEN_FILE=" + tokenPath}
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func requireUpgradeOutput(t *testing.T, c *localcluster.Cluster, action, expectedRow string) {
	output, err := runUpgradeCommand(t, c, action)
	require.NoError(t, err, output)
	require.Equal(t, strings.Fields("FINALIZED OLD NODES "+expectedRow), strings.Fields(output))
}

func startLesson(t *testing.T, c *localcluster.Cluster, name string) *lesson {
	l, audio := &lesson{name: name}, client.TrackConfig{Kind: protocol.KindAudio}
	tutorTrack, studentTrack := client.NewLocalTrack(audio), client.NewLocalTrack(audio)
	var err error
	l.tutor, err = joinRoom(t, c, name, "tutor", client.Config{Tracks: []*client.LocalTrack{tutorTrack}})
	require.NoError(t, err)
	l.student, err = joinRoom(t, c, name, "student", client.Config{
		Tracks: []*client.LocalTrack{studentTrack}, OnPacket: func(client.Packet) { l.packetCount.Add(1) },
	})
	require.NoError(t, err)
	require.NoError(t, callAdmin(t, c, http.MethodPut, "rooms", name, "bans", "banned"))
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = tutorTrack.WriteRTP(&rtp.Packet{Payload: []byte{1}})
			if _, err := l.student.SetMuted(studentTrack.ID(), l.commitCount.Load()%2 == 0).Wait(t.Context()); err == nil {
				l.commitCount.Add(1)
			}
		}
	}()
	return l
}

func waitForProgress(t *testing.T, lessons []*lesson) {
	var commitCounts, packetCounts []uint64
	for _, l := range lessons {
		commitCounts, packetCounts = append(commitCounts, l.commitCount.Load()), append(packetCounts, l.packetCount.Load())
	}
	for i, l := range lessons {
		waiter.WaitUntil(t, l.name+" commits changes and forwards audio", func() bool {
			require.NoError(t, l.tutor.Err())
			require.NoError(t, l.student.Err())
			return l.commitCount.Load() >= commitCounts[i]+commitsPerStep && l.packetCount.Load() > packetCounts[i]
		})
	}
}

// requireWebhooks waits for one webhook for each acknowledged change of l.
func requireWebhooks(t *testing.T, messages *sync.Map, l *lesson) {
	expected := []room.WebhookType{room.RoomStarted, room.ParticipantJoined, room.TrackPublished, room.ParticipantJoined, room.TrackPublished}
	for index := range l.commitCount.Load() {
		expected = append(expected, []room.WebhookType{room.TrackMuted, room.TrackUnmuted}[index%2])
	}
	for index, expectedType := range expected {
		key := fmt.Sprint(l.name, index+1)
		waiter.WaitUntil(t, fmt.Sprint("webhook ", key, " is ", expectedType), func() bool {
			message, found := messages.Load(key)
			return found && message.(webhook.Message).Type == expectedType
		})
	}
}

// startClusterWithReceiver also returns the webhooks, by room and number.
func startClusterWithReceiver(t *testing.T, config localcluster.Config) (*localcluster.Cluster, *sync.Map) {
	var messages sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message webhook.Message
		if json.NewDecoder(request.Body).Decode(&message) == nil {
			first, _ := messages.LoadOrStore(fmt.Sprint(message.Data.Room, message.Data.Number), message)
			assert.Equal(t, first, message)
		}
	}))
	t.Cleanup(receiver.Close)
	config.NodeArguments = []string{"--webhook-url", receiver.URL}
	return clustertest.Start(t, config), &messages
}

func TestUpgradeRollbackAndSecondUpgrade(t *testing.T) {
	release, current := buildRelease(t, releaseCommit, "rsfu"), clustertest.BuildBinary(t)
	c, messages := startClusterWithReceiver(t, localcluster.Config{Binary: release})
	var lessons []*lesson
	for _, name := range roomNames {
		lessons = append(lessons, startLesson(t, c, name))
	}
	// Two participants with the release's SDK share a room of their own.
	participant := buildRelease(t, releaseCommit, "participant")
	getReleasedStatus := startReleasedParticipant(t, participant, signToken(t, c, "drama", "tutor"), c.URLs())
	startReleasedParticipant(t, participant, signToken(t, c, "drama", "student"), c.URLs())
	waitForProgress(t, lessons)
	for _, binary := range []string{current, release, current} {
		runDocumentedStoreWait(t, c, binary)
		for _, process := range c.ListProcesses() {
			require.NoError(t, process.Terminate(waiter.NewContext(t)))
			process.SetBinary(binary)
			require.NoError(t, process.Start(t.Context()))
			before := getReleasedStatus()
			waitForProgress(t, lessons)
			waiter.WaitUntil(t, "the released SDK commits changes and receives audio", func() bool {
				status := getReleasedStatus()
				require.Zero(t, status.LeftCount, "sessions that ended")
				return status.CommitCount > before.CommitCount && status.PacketCount > before.PacketCount
			})
		}
	}
	for _, l := range lessons {
		requireWebhooks(t, messages, l)
		_, err := joinRoom(t, c, l.name, "banned", client.Config{})
		clustertest.RequireErrorCode(t, protocol.CodeBanned, err)
	}
}

func TestFinalizationWaitsForEveryNodeOfTheRelease(t *testing.T) {
	release := buildRelease(t, releaseCommit, "rsfu")
	c, messages := startClusterWithReceiver(t, localcluster.Config{Binary: release})
	lessons := []*lesson{startLesson(t, c, roomNames[0])}
	for index, oldNodes := range []string{"node-1,node-2", "node-2", "-"} {
		require.NoError(t, c.Nodes[index].Terminate(waiter.NewContext(t)))
		c.Nodes[index].SetBinary(clustertest.BuildBinary(t))
		require.NoError(t, c.Nodes[index].Start(t.Context()))
		waitForProgress(t, lessons)
		if oldNodes != "-" {
			clustertest.RequireErrorCode(t, admin.CodeOldNodes, callAdmin(t, c, http.MethodPost, "upgrade", "finalize"))
			output, err := runUpgradeCommand(t, c, "finalize")
			require.Error(t, err)
			require.Contains(t, output, admin.CodeOldNodes)
		}
		requireUpgradeOutput(t, c, "show", "false "+oldNodes)
	}
	requireUpgradeOutput(t, c, "finalize", "true -")
	requireUpgradeOutput(t, c, "show", "true -")
	waitForProgress(t, lessons)
	requireWebhooks(t, messages, lessons[0])
	_, err := joinRoom(t, c, roomNames[0], "banned", client.Config{})
	clustertest.RequireErrorCode(t, protocol.CodeBanned, err)
}
