// Package recording_test tests `rsfu record` and `rsfu compose` on real clusters, with real encoded media.
package recording_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

var waiter = clustertest.Waiter{Timeout: time.Minute, PollInterval: 50 * time.Millisecond}

type cluster struct {
	*localcluster.Cluster
	t               *testing.T
	adminToken      string
	outputDirectory string
	// origin is the start of a pulse of every publisher.
	origin   time.Time
	webhooks sync.Map // by their room and number
}

func startCluster(t *testing.T, nodeCount int) *cluster {
	t.Parallel()
	c := &cluster{t: t, outputDirectory: filepath.Join(t.TempDir(), "new", "recordings"), origin: time.Now()}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message webhook.Message
		if json.NewDecoder(request.Body).Decode(&message) == nil {
			c.webhooks.Store(fmt.Sprint(message.Data.Room, message.Data.Number), message)
		}
	}))
	t.Cleanup(receiver.Close)
	c.Cluster = clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, StoreMemberCount: 1, NodeArguments: []string{"--webhook-url", receiver.URL}})
	var err error
	c.adminToken, err = admin.DeriveToken(c.Key)
	require.NoError(t, err)
	return c
}

// listFailures returns the reason of each recording.failed of room.
func (c *cluster) listFailures(room string) (reasons []string) {
	for _, value := range c.webhooks.Range {
		if message := value.(webhook.Message); message.Data.Room == room && message.Type == "recording.failed" {
			reasons = append(reasons, string(message.Data.Reason))
		}
	}
	return reasons
}

func (c *cluster) findOwner(room string) (owner *localcluster.Node) {
	waiter.WaitUntil(c.t, "a running node owns the room", func() bool {
		running := c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.IsRunning() })]
		api := admin.Client{URL: running.AdminURL, Token: c.adminToken, HTTP: http.DefaultClient}
		described, _ := admin.SendCall[admin.Room](c.t.Context(), api, admin.Call{Method: http.MethodGet, Path: []string{"rooms", room}})
		index := slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == described.Node && node.IsRunning() })
		owner = c.Nodes[max(index, 0)]
		return index >= 0
	})
	return owner
}

type publisher struct {
	*client.Session
	microphone, camera *client.LocalTrack
}

// joinPublisher sends the signal, with one layer for each of heights.
func (c *cluster) joinPublisher(claims auth.Claims, codec protocol.Codec, heights ...int) *publisher {
	audio, err := testmedia.EncodeAudio()
	require.NoError(c.t, err)
	var layers []testmedia.Video
	for _, height := range heights {
		video, err := testmedia.EncodeVideo(testmedia.VideoConfig{Codec: codec, Height: height, KeyframeInterval: 5, Kbps: height})
		require.NoError(c.t, err)
		layers = append(layers, video)
	}
	p := &publisher{
		microphone: client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio}),
		camera:     client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindVideo, Codec: codec, LayerCount: len(layers)}),
	}
	claims.Grants, claims.ExpiresAt = auth.AllGrants(), time.Now().Add(time.Hour)
	token, err := c.Key.Sign(claims)
	require.NoError(c.t, err)
	p.Session, err = client.Join(waiter.NewContext(c.t), client.Config{URLs: c.URLs(), Token: token, Tracks: []*client.LocalTrack{p.microphone, p.camera}, ManualSubscribe: true})
	require.NoError(c.t, err)
	c.t.Cleanup(p.Close)
	go testmedia.SendSignal(p.Done(), c.origin, p.microphone, audio, p.camera, layers...)
	return p
}

func (c *cluster) waitForCall(call *client.Call) {
	_, err := call.Wait(waiter.NewContext(c.t))
	require.NoError(c.t, err)
}

// startRecorder runs `rsfu record`, for every room unless arguments name one.
func (c *cluster) startRecorder(arguments ...string) *exec.Cmd {
	directory := c.t.TempDir()
	tokenPath, logPath := filepath.Join(directory, "admin.token"), filepath.Join(directory, "log")
	require.NoError(c.t, os.WriteFile(tokenPath, []byte(c.adminToken), 0o600))
	if len(arguments) == 0 {
		arguments = []string{"--admin-token-file", tokenPath}
		for _, node := range c.Nodes {
			arguments = append(arguments, "--admin-urls", node.AdminURL)
		}
	}
	log, err := os.Create(logPath)
	require.NoError(c.t, err)
	command := exec.CommandContext(c.t.Context(), clustertest.BuildBinary(c.t),
		append([]string{"record", "--urls", strings.Join(c.URLs(), ","), "--key-file", c.KeyPath, "--output-directory", c.outputDirectory}, arguments...)...)
	command.Stderr = log
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		_, _ = command.Wait(), log.Close()
		if content, _ := os.ReadFile(logPath); c.t.Failed() {
			c.t.Logf("rsfu record:\n%s", content)
		}
	})
	return command
}

func (c *cluster) getLessonPath(room string, p *publisher) string {
	return archive.BuildLessonPath(c.outputDirectory, room, time.UnixMilli(p.Room().StartedAtUnixMs))
}

// waitForLesson returns the lesson once condition holds for its last part.
func (c *cluster) waitForLesson(directory, description string, condition func(archive.SavedPart) bool) (lesson archive.Lesson) {
	waiter.WaitUntil(c.t, description, func() bool {
		lesson, _ = archive.ReadLesson(directory)
		return len(lesson) > 0 && condition(lesson[len(lesson)-1])
	})
	return lesson
}

// waitForRecording returns once a part has saved duration of fileCount files, from now on.
func (c *cluster) waitForRecording(directory string, fileCount int, duration time.Duration) {
	start := time.Now()
	c.waitForLesson(directory, "the recording advances", func(part archive.SavedPart) bool {
		files := filterEntries(part.Entries, archive.EntryFileStarted)
		return len(files) >= fileCount && min(part.SavedUntil.Sub(start), part.SavedUntil.Sub(files[fileCount-1].Time)) >= duration
	})
}

func hasStopped(part archive.SavedPart) bool {
	return len(filterEntries(part.Entries, archive.EntryStopped)) > 0
}

func filterEntries(entries []archive.Entry, entryType archive.EntryType) []archive.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry archive.Entry) bool { return entry.Type != entryType })
}
