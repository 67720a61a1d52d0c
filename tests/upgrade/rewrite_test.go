package upgrade_test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// clockOffset is added to the wall clock of a release that writes an archive, so that its bans and webhooks do not expire.
const clockOffset = 100 * 365 * 24 * time.Hour

// writeStoredData runs a lesson on the release at commit, kills the cluster and saves its directory as archivePath.
func writeStoredData(t *testing.T, commit, archivePath string) {
	receiver := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer receiver.Close()
	config := newStoredDataConfig(t.TempDir())
	config.Binary = buildRelease(t, commit, "rsfu", "-overlay", writeClockOverlay(t))
	config.NodeArguments = []string{"--webhook-url", receiver.URL}
	c := clustertest.Start(t, config)
	expected := runStoredLesson(t, c, config.Binary)
	require.NoError(t, c.Close())

	for _, process := range c.ListProcesses() {
		require.NoError(t, os.Remove(process.LogPath))
	}
	content, err := json.MarshalIndent(expected, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, expectationFileName), content, 0o600))
	file, err := os.Create(archivePath)
	require.NoError(t, err)
	defer file.Close()
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(config.Directory)))
	require.NoError(t, archive.Close())
}

// writeClockOverlay returns the argument of `go build -overlay` that adds clockOffset to time.Now.
func writeClockOverlay(t *testing.T) (overlayPath string) {
	const call = "\tsec, nsec, mono := runtimeNow()\n"
	sourcePath := filepath.Join(strings.TrimSpace(runCommand(t, "go", "env", "GOROOT")), "src", "time", "time.go")
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Contains(t, string(source), call)
	patchedPath, overlayPath := filepath.Join(t.TempDir(), "time.go"), filepath.Join(t.TempDir(), "overlay.json")
	patched := strings.ReplaceAll(string(source), call, fmt.Sprintf("%s\tsec += %d\n", call, clockOffset/time.Second))
	require.NoError(t, os.WriteFile(patchedPath, []byte(patched), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, sourcePath, patchedPath), 0o600))
	return overlayPath
}

// runStoredLesson leaves a snapshot, later batches, restrictions and undelivered webhooks in "algebra", and a ban in the released room "biology".
func runStoredLesson(t *testing.T, c *localcluster.Cluster, binary string) expectation {
	var mutex sync.Mutex
	expected := expectation{AdminReplies: map[string]any{}}
	joinLesson := func(identity string, config client.Config) *client.Session {
		config.URLs = c.URLs()
		config.Token = strings.TrimSpace(runCommand(t, binary, "token", "--key-file", c.KeyPath, "--room", "algebra", "--identity", identity))
		session, err := client.Join(waiter.NewContext(t), config)
		require.NoError(t, err)
		t.Cleanup(session.Close)
		return session
	}
	waitForCall := func(call *client.Call) {
		_, err := call.Wait(waiter.NewContext(t))
		require.NoError(t, err)
	}
	sendRequest := func(method, path string, body any) (reply any) {
		reply, err := sendAdminCall(t, c, admin.Call{Method: method, Path: strings.Split(path, "/"), Body: body})
		require.NoError(t, err)
		return reply
	}

	camera, microphone := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindVideo}), client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	student := joinLesson("élève/1", client.Config{Tracks: []*client.LocalTrack{microphone}})
	expected.WebhookTypes = []room.WebhookType{room.RoomStarted, room.ParticipantJoined, room.TrackPublished}
	for index := range commitsPerStep {
		waitForCall(student.SetMuted(microphone.ID(), index%2 == 0))
		expected.WebhookTypes = append(expected.WebhookTypes, []room.WebhookType{room.TrackMuted, room.TrackUnmuted}[index%2])
	}
	tutorTrace := &client.Trace{
		Sent: func(_ uint64, _ string, message protocol.ClientMessage) {
			if message.Hello != nil {
				expected.Secret = message.Hello.Secret
			}
		},
		Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { expected.SessionID = welcome.SessionID },
	}
	joinLesson("tutor", client.Config{Tracks: []*client.LocalTrack{camera}, Trace: tutorTrace, OnEvent: func(event protocol.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		expected.Events = append(expected.Events, event)
	}})
	expected.WebhookTypes = append(expected.WebhookTypes, room.ParticipantJoined, room.TrackPublished, room.TrackMuted)
	waiter.WaitUntil(t, "the student sees the tutor", func() bool { return len(student.Participants()) == 2 })
	waitForCall(student.SetSubscribed(camera.ID(), false))
	waitForCall(student.SetMuted(microphone.ID(), true))
	sendRequest(http.MethodPut, "rooms/algebra/bans/banned", nil)
	sendRequest(http.MethodPost, "rooms/algebra/participants/visitor/mute", map[string]any{"kinds": []string{"audio"}})
	sendRequest(http.MethodPut, "rooms/algebra/participants/tutor/grants", map[string]any{"publish": []string{"video"}, "subscribe": true})
	sendRequest(http.MethodPut, "rooms/biology/bans/banned", nil)
	// An empty room is released after 3 minutes.
	clustertest.Waiter{Timeout: 4 * time.Minute, PollInterval: time.Second}.WaitUntil(t, "biology is released, and the tutor has every event", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(sendRequest(http.MethodGet, "rooms", nil).(map[string]any)["items"].([]any)) == 1 && len(expected.Events) == 3
	})
	for _, path := range []string{"rooms/algebra/participants", "rooms/algebra/restrictions", "rooms/biology/restrictions"} {
		expected.AdminReplies[path] = sendRequest(http.MethodGet, path, nil)
	}
	return expected
}
