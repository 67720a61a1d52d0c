// Package messages_test tests the application's messages and attributes, and hidden participants, on real clusters, through the Go SDK, the admin API and the CLI.
package messages_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

var waiter = clustertest.Waiter{Timeout: time.Minute, PollInterval: 10 * time.Millisecond}

// cluster runs clustertest.RoomName, at first on node 0. Its admin calls go to the last node.
type cluster struct {
	*localcluster.Cluster
	t   *testing.T
	api admin.Client
}

// participant records what its session receives.
type participant struct {
	*clustertest.Participant
	t *testing.T

	mutex           sync.Mutex
	messages, lossy []protocol.Message
	events          []protocol.Event
	// wire has the data of every message in any signaling message, whether or not the SDK has accepted that.
	wire      []string
	ownerName string
}

func startCluster(t *testing.T, config localcluster.Config) *cluster {
	t.Parallel()
	config.StoreMemberCount = 1
	c := &cluster{Cluster: clustertest.Start(t, config), t: t}
	token, err := admin.DeriveToken(c.Key)
	require.NoError(t, err)
	c.api = admin.Client{URL: c.Nodes[len(c.Nodes)-1].AdminURL, Token: token, HTTP: http.DefaultClient}
	return c
}

func (c *cluster) joinRoom(identity string) *participant {
	p, err := c.joinWithToken(clustertest.SignToken(c.t, c.Cluster, identity, time.Now(), time.Hour))
	require.NoError(c.t, err)
	return p
}

func (c *cluster) joinWithToken(token string) (*participant, error) {
	p := &participant{Participant: clustertest.NewParticipant(c.t, c.Cluster, waiter), t: c.t}
	record := func(update func()) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		update()
	}
	session, err := client.Join(waiter.NewContext(c.t), client.Config{
		URLs: c.URLs(), Token: token, Dial: p.Link.Dial,
		OnEvent:        func(event protocol.Event) { record(func() { p.events = append(p.events, event) }) },
		OnMessage:      func(message protocol.Message) { record(func() { p.messages = append(p.messages, message) }) },
		OnLossyMessage: func(message protocol.Message) { record(func() { p.lossy = append(p.lossy, message) }) },
		Trace: &client.Trace{
			Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { record(func() { p.ownerName = welcome.Node.Name }) },
			Received: func(_ uint64, _ string, message protocol.ServerMessage) {
				record(func() { p.wire = append(p.wire, listDisclosedData(message)...) })
			},
		},
	})
	if err != nil {
		return nil, err
	}
	c.t.Cleanup(session.Close)
	p.Session = session
	return p, nil
}

func listDisclosedData(message protocol.ServerMessage) (data []string) {
	disclosed := slices.Clone(message.Lossy)
	if message.History != nil {
		disclosed = append(disclosed, message.History.Messages...)
	}
	for _, event := range message.Events {
		disclosed = append(disclosed, event.Message)
	}
	for _, item := range disclosed {
		if item != nil {
			data = append(data, item.Data)
		}
	}
	return data
}

// copyRecords returns a copy of one of p's slices.
func copyRecords[T any](p *participant, records *[]T) []T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(*records)
}

func (p *participant) findOwner(c *cluster) *localcluster.Node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == p.ownerName })]
}

func (p *participant) waitForSequence(sequence uint64) {
	waiter.WaitUntil(p.t, "the session has the last message", func() bool {
		received := copyRecords(p, &p.messages)
		return len(received) > 0 && received[len(received)-1].Sequence >= sequence
	})
}

func (p *participant) sendAndWait(content protocol.MessageContent) (uint64, error) {
	return p.Send(content).Wait(waiter.NewContext(p.t))
}

func (p *participant) readHistory(query client.HistoryQuery) (history []protocol.Message) {
	for message, err := range p.ReadHistory(waiter.NewContext(p.t), query) {
		require.NoError(p.t, err)
		history = append(history, message)
	}
	return history
}

func newChat(data string, to ...string) protocol.MessageContent {
	return protocol.MessageContent{Topic: "chat", Data: data, To: to}
}

func listData(messages []protocol.Message) (data []string) {
	for _, message := range messages {
		data = append(data, message.Data)
	}
	return data
}

// callRoom calls a path below the room.
func (c *cluster) callRoom(method string, body any, path ...string) error {
	call := admin.Call{Method: method, Path: append([]string{"rooms", clustertest.RoomName}, path...), Body: body}
	_, err := admin.SendCall[any](c.t.Context(), c.api, call)
	return err
}

func (c *cluster) exportMessages() []protocol.Message {
	messages, err := admin.ListAll[protocol.Message](c.t.Context(), c.api, "rooms", clustertest.RoomName, "messages")
	require.NoError(c.t, err)
	return messages
}

// runRoomCommand returns the output of `rsfu room action ROOM arguments...`.
func (c *cluster) runRoomCommand(action string, arguments ...string) string {
	tokenPath := filepath.Join(c.t.TempDir(), "admin.token")
	require.NoError(c.t, os.WriteFile(tokenPath, []byte(c.api.Token), 0o600))
	command := exec.CommandContext(waiter.NewContext(c.t), clustertest.BuildBinary(c.t), append([]string{"room", action, clustertest.RoomName}, arguments...)...)
	command.Env = []string{"RSFU_ADMIN_URL=" + c.api.URL, "RSFU_ADMIN_TOKEN_FILE=" + tokenPath}
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}
