package messages_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// markup has characters that are special in HTML, JSON and terminals.
const markup = "<script>\"\\\x00\x1b[2J\n\u202e😀"

func TestBackendSendsExportsAndDeletesWithTheCLI(t *testing.T) {
	var webhooks sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message webhook.Message
		if json.NewDecoder(request.Body).Decode(&message) == nil {
			webhooks.Store(message.Type, message.Data)
		}
	}))
	t.Cleanup(receiver.Close)
	c := startCluster(t, localcluster.Config{NodeArguments: []string{"--webhook-url", receiver.URL, "--webhook-topics", "chat"}})
	for range 2 {
		require.Equal(t, "SEQUENCE\n1\n", c.runRoomCommand("send", "board", "prepared", "--idempotency-key", "board-1"))
	}
	ada, bob := c.joinRoom("ada"), c.joinRoom("bob,jr")
	require.Equal(t, []string{"prepared"}, listData(ada.readHistory(client.HistoryQuery{Topic: "board"})))
	c.runRoomCommand("send", "notice", "for bob", "--to", "bob,jr")
	sequence, err := ada.sendAndWait(newChat(markup))
	require.NoError(t, err)
	bob.waitForSequence(sequence)
	require.Equal(t, []string{"for bob", markup}, listData(copyRecords(bob, &bob.messages)))
	require.Equal(t, []string{markup}, listData(copyRecords(ada, &ada.messages)))

	c.runRoomCommand("close")
	var exported []protocol.Message
	require.NoError(t, json.Unmarshal([]byte(c.runRoomCommand("messages", "--json")), &exported))
	require.Equal(t, []string{"prepared", "for bob", markup}, listData(exported))
	table := c.runRoomCommand("messages", "--topic", "chat")
	require.Contains(t, table, strconv.Quote(markup))
	require.Equal(t, 2, strings.Count(table, "\n"))
	c.runRoomCommand("delete-messages", "--through", strconv.FormatUint(sequence-1, 10))
	require.Equal(t, exported[2:], c.exportMessages())

	waiter.WaitUntil(t, "room.finished arrives", func() bool { _, found := webhooks.Load(room.RoomFinished); return found })
	finished, _ := webhooks.Load(room.RoomFinished)
	require.WithinDuration(t, time.Now().Add(time.Hour), finished.(webhook.Data).MessagesExpireAt, waiter.Timeout)
	sent, _ := webhooks.Load(room.MessageSent)
	require.Equal(t, &exported[2], sent.(webhook.Data).Message)
	time.Sleep(time.Millisecond) // The next token's iat must follow the closing.
	require.Empty(t, c.joinRoom("next").readHistory(client.HistoryQuery{}), "the next lesson does not see this one")
}

func TestRefusedMessagesHaveAClearErrorAndNoEffect(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	ada := c.joinRoom("ada")
	for expected, content := range map[*protocol.Error]protocol.MessageContent{
		{Code: protocol.CodeMessageTooLarge}:                   newChat(strings.Repeat("x", protocol.MaxContentBytes)),
		{Code: protocol.CodeInvalidMessage, Message: "topic"}:  {Topic: "a/b"},
		{Code: protocol.CodeInvalidMessage, Message: "UTF-8"}:  newChat("\xff"),
		{Code: protocol.CodeInvalidMessage, Message: "to has"}: {Topic: "chat", To: []string{}},
	} {
		_, err := ada.sendAndWait(content)
		for _, err := range []error{err, ada.SendLossy(content)} {
			clustertest.RequireErrorCode(t, expected.Code, err)
			require.ErrorContains(t, err, expected.Message)
		}
	}
	for body, expectedStatus := range map[string]int{
		`{"topic":"chat","data":"` + strings.Repeat("x", protocol.MaxContentBytes) + `"}`: http.StatusRequestEntityTooLarge,
		`{"topic":"chat","data":"x","to":[]}`:                                             http.StatusBadRequest,
		`{"topic":"chat","data":"x","recipients":["bob"]}`:                                http.StatusBadRequest,
		`{"topic":"chat","data":"\ud800"}`:                                                http.StatusBadRequest,
		`{"topic":"chat","data":{"text":"x"}}`:                                            http.StatusBadRequest,
		``:                                                                                http.StatusBadRequest,
	} {
		status, response := c.sendRawRequest(http.MethodPost, "messages", body)
		require.Equal(t, expectedStatus, status, "%.80s: %s", body, response)
	}
	for _, query := range []string{"after=x", "limit=0", "topic=a+b", "from=ada"} {
		status, response := c.sendRawRequest(http.MethodGet, "messages?"+query, "")
		require.Equal(t, http.StatusBadRequest, status, "%s: %s", query, response)
	}
	clustertest.RequireErrorCode(t, room.CodeInvalidSequence, c.callRoom(http.MethodPost, admin.DeleteMessagesRequest{Through: 9}, "delete-messages"))

	c.runRoomCommand("grant", "ada", "--publish=", "--send", "hand")
	_, err := ada.sendAndWait(newChat("denied"))
	clustertest.RequireErrorCode(t, protocol.CodePermissionDenied, err)
	clustertest.RequireErrorCode(t, protocol.CodePermissionDenied, ada.SendLossy(newChat("denied")))
	require.Empty(t, c.exportMessages())

	// The largest message that is accepted, with every byte escaped.
	largest := protocol.MessageContent{Topic: "hand", Data: strings.Repeat("\x01", protocol.MaxContentBytes-len("hand"))}
	ada.WaitForCall(ada.Send(largest))
	require.NoError(t, c.callRoom(http.MethodPost, largest, "messages"))
	require.Equal(t, []string{largest.Data, largest.Data}, listData(ada.readHistory(client.HistoryQuery{IncludesLive: true})))

	require.NoError(t, ada.SendLossy(protocol.MessageContent{Topic: "hand"}))
	for _, expected := range []string{`"durable",result="accepted"} 2`, `"durable",result="permission_denied"} 1`, `"lossy",result="accepted"} 1`} {
		waiter.WaitUntil(t, "the metrics have "+expected, func() bool { return strings.Contains(c.readMetrics(), "rsfu_messages_total{kind="+expected+"\n") })
	}
}

func (c *cluster) readMetrics() string {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.api.URL+"/metrics", nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.api.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(page)
}

func (c *cluster) sendRawRequest(method, path, body string) (status int, responseBody string) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.api.URL+"/v1/rooms/"+url.PathEscape(clustertest.RoomName)+"/"+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.api.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(data)
}
