package upgrade_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

var rewrite = flag.Bool("rewrite", false, "write the selected archives of testdata with the releases that they are named after")

// storedDataCommits has a release for each stored format: 0.1.0 and 0.2.0.
// testdata/COMMIT.zip is a cluster directory that it wrote.
var storedDataCommits = []string{"7e82ea8", "a57428b"}

const (
	// storedDataFirstPort is fixed, because a member's data holds its peer address.
	storedDataFirstPort = 17400
	expectationFileName = "expected.json"
)

// expectation is what the release that wrote an archive reported to its clients and its backend.
type expectation struct {
	// AdminReplies is keyed by the path of a GET request below /v1.
	AdminReplies map[string]any
	// Secret is that of the session that received Events, which are all those after its join.
	Secret, SessionID string
	Events            []protocol.Event
	// WebhookTypes are those of the room "algebra", none of which was delivered.
	WebhookTypes []room.WebhookType
}

func TestStoredDataOpensWhole(t *testing.T) {
	// The lock is not in $TMPDIR, which differs between concurrent runs of .ci/test.
	portLock, err := fileutil.LockFile(fmt.Sprintf("/tmp/rsfu-port-%d.lock", storedDataFirstPort), os.O_WRONLY|os.O_CREATE, 0o666)
	require.NoError(t, err)
	defer portLock.Close()
	for _, commit := range storedDataCommits {
		t.Run(commit, func(t *testing.T) {
			archivePath := filepath.Join("testdata", commit+".zip")
			if *rewrite {
				writeStoredData(t, commit, archivePath)
			}
			checkStoredData(t, archivePath)
		})
	}
}

func newStoredDataConfig(directory string) localcluster.Config {
	return localcluster.Config{Directory: directory, KeepsData: true, NodeCount: 1, StoreMemberCount: 1, FirstPort: storedDataFirstPort}
}

func checkStoredData(t *testing.T, archivePath string) {
	directory, expected := extractStoredData(t, archivePath)
	c, messages := startClusterWithReceiver(t, newStoredDataConfig(directory))
	requireStoredRooms(t, c, expected, 100)
	for index, expectedType := range expected.WebhookTypes {
		waiter.WaitUntil(t, fmt.Sprint("webhook ", index+1, " is ", expectedType), func() bool {
			message, found := messages.Load(fmt.Sprint("algebra", index+1))
			return found && message.(webhook.Message).Type == expectedType
		})
	}

	waiter.WaitUntil(t, "the crashed node of the release is gone", func() bool {
		return callAdmin(t, c, http.MethodPost, "upgrade", "finalize") == nil
	})
	requireUpgradeOutput(t, c, "show", "true -")
	for _, process := range c.ListProcesses() {
		process.Kill()
	}
	require.NoError(t, c.Members[0].Start(t.Context()))
	require.NoError(t, c.Nodes[0].Start(t.Context()))
	requireStoredRooms(t, c, expected, 101)
}

func extractStoredData(t *testing.T, archivePath string) (directory string, expected expectation) {
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, os.Chmod(filepath.Join(directory, "key"), 0o600))
	content, err := os.ReadFile(filepath.Join(directory, expectationFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &expected))
	return directory, expected
}

// requireStoredRooms resumes the stored session with generation, which must exceed that of every earlier call.
func requireStoredRooms(t *testing.T, c *localcluster.Cluster, expected expectation, generation uint64) {
	for path, expectedReply := range expected.AdminReplies {
		reply, err := sendAdminCall(t, c, admin.Call{Method: http.MethodGet, Path: strings.Split(path, "/")})
		require.NoError(t, err)
		requireContainedJSON(t, expectedReply, reply, path)
	}
	for _, roomName := range []string{"algebra", "biology"} {
		_, err := joinRoom(t, c, roomName, "banned", client.Config{})
		clustertest.RequireErrorCode(t, protocol.CodeBanned, err)
	}

	ctx := waiter.NewContext(t)
	options := &websocket.DialOptions{Subprotocols: []string{protocol.Subprotocol}}
	conn, _, err := websocket.Dial(ctx, c.Nodes[0].URL+protocol.Path, options) //nolint:bodyclose // The connection owns the body.
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()
	resume := &protocol.Resume{Room: "algebra", Sequence: expected.Events[0].Sequence - 1}
	require.NoError(t, wsjson.Write(ctx, conn, protocol.ClientMessage{Hello: &protocol.Hello{Resume: resume, Secret: expected.Secret, Generation: generation}}))
	var events []protocol.Event
	for len(events) < len(expected.Events) {
		var message protocol.ServerMessage
		require.NoError(t, wsjson.Read(ctx, conn, &message))
		require.Nil(t, message.Error)
		if message.Welcome != nil {
			require.Equal(t, expected.SessionID, message.Welcome.SessionID)
		}
		events = append(events, message.Events...)
	}
	require.Equal(t, expected.Events, events[:len(expected.Events)])
}

// requireContainedJSON permits fields that expected lacks. It ignores presence, because the stored sessions have no client.
func requireContainedJSON(t *testing.T, expected, actual any, path string) {
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, path)
		for name, value := range expected {
			if name != "presence" {
				requireContainedJSON(t, value, actual.(map[string]any)[name], path+"."+name)
			}
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireContainedJSON(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}
