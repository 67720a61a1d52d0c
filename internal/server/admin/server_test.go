package admin_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/protocol"
)

// fixture is a server on an in-memory store. It stands in for the peers, and records their commands.
type fixture struct {
	// results answer the first commands.
	results []admin.CommandResult

	t        *testing.T
	store    *memstore.Store
	server   *admin.Server
	secret   string
	commands []admin.Command
	// handleCommand returns the error of a call to target.
	handleCommand func(target store.Node) error
}

func newFixture(t *testing.T, roomNames ...string) *fixture {
	f := &fixture{t: t, store: memstore.New(), handleCommand: func(store.Node) error { return nil }}
	f.createServer(newerFormatStore{f.store})
	for _, name := range roomNames {
		f.claimRoom(name, "first")
	}
	return f
}

func (f *fixture) createServer(roomStore admin.Store) {
	key := auth.GenerateKey()
	var err error
	f.secret, err = admin.DeriveToken(key)
	require.NoError(f.t, err)
	f.server, err = admin.NewServer(key, roomStore, f, func(roomName string) { f.claimRoom(roomName, "first") })
	require.NoError(f.t, err)
}

func (f *fixture) SendCommand(_ context.Context, target store.Node, command admin.Command) (admin.CommandResult, error) {
	f.commands = append(f.commands, command)
	if len(f.results) > 0 {
		result := f.results[0]
		f.results = f.results[1:]
		return result, nil
	}
	return admin.CommandResult{ModerationResult: room.ModerationResult{Sequence: 7}}, f.handleCommand(target)
}

func (f *fixture) claimRoom(roomName, nodeName string) {
	ownership, err := f.store.GetOwnership(f.t.Context(), roomName)
	require.NoError(f.t, err)
	_, err = f.store.Claim(f.t.Context(), store.Claim{Room: roomName, PreviousEpoch: ownership.Epoch, Owner: store.Node{Node: protocol.Node{Name: nodeName}}})
	require.NoError(f.t, err)
}

// sendRequest follows as many redirects as Go's HTTP client does.
func (f *fixture) sendRequest(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	response := f.sendAttempt(method, path, body, headers...)
	for redirectCount := 0; response.Code == http.StatusTemporaryRedirect && redirectCount < 9; redirectCount++ {
		response = f.sendAttempt(method, path+response.Header().Get("Location"), body, headers...)
	}
	return response
}

// sendAttempt takes headers as pairs of a name and a value.
func (f *fixture) sendAttempt(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+f.secret)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	f.server.ServeHTTP(response, request)
	return response
}

func (f *fixture) startClient() admin.Client {
	listener := httptest.NewServer(f.server)
	f.t.Cleanup(listener.Close)
	return admin.Client{URL: listener.URL, Token: f.secret, HTTP: listener.Client()}
}

func TestWriteIsRepeatedAtTheNextOwnerUnderOneKey(t *testing.T) {
	f := newFixture(t, "algebra")
	f.handleCommand = func(target store.Node) error {
		if target.Name == "second" {
			return nil
		}
		f.claimRoom("algebra", "second")
		return errors.New("connection reset")
	}
	require.JSONEq(t, `{"sequence": 7, "session_count": 0}`, f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "").Body.String())
	require.Len(t, f.commands, 2)
	require.Less(t, f.commands[0].Revision, f.commands[1].Revision)
	f.commands[1].Revision = f.commands[0].Revision
	require.Equal(t, f.commands[0], f.commands[1])

	f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "")
	require.NotEqual(t, f.commands[0].Moderation.IdempotencyKey, f.commands[2].Moderation.IdempotencyKey)
}

func TestWriteWithoutAnOwnerFailsAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startTime := newFixture(t, "algebra"), time.Now()
		f.handleCommand = func(store.Node) error { return errors.New("connection refused") }
		response := f.sendRequest("POST", "/v1/rooms/algebra/close", "")
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Contains(t, response.Body.String(), "connection refused")
		require.Equal(t, 15*time.Second, time.Since(startTime))
	})
}

func TestSavedWriteStaysUnconfirmedAfterALaterFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, unconfirmed := newFixture(t, "algebra"), admin.NewRetryResult("node-3 may forward")
		unconfirmed.IsUnconfirmed = true
		f.results = []admin.CommandResult{unconfirmed}
		f.handleCommand = func(store.Node) error { return errors.New("connection refused") }
		response := f.sendRequest("PUT", "/v1/rooms/algebra/bans/alice", "")
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.JSONEq(t, `{"code": "unconfirmed", "message": "node-3 may forward"}`, response.Body.String())
	})
}

func TestBadRequestsAreRefusedBeforeAnyCommand(t *testing.T) {
	const alice = "/v1/rooms/algebra/participants/alice"
	f := newFixture(t, "algebra")
	for _, test := range []struct {
		method, path, body string
		status             int
		message            string
	}{
		{"POST", alice + "/mute", ``, 400, "expected JSON"},
		{"POST", alice + "/mute", `{}`, 400, "kinds is empty"},
		{"POST", alice + "/mute", `{"kinds": ["smell"]}`, 400, "smell"},
		{"POST", alice + "/mute", `{"kinds": ["audio"], "muted": false}`, 400, "muted"},
		{"POST", alice + "/mute", strings.Repeat(" ", 1<<20), 400, "too large"},
		{"PUT", alice + "/grants", `{"publish": ["audio", "audio"]}`, 400, "twice"},
		{"PUT", alice + "/grants", `{"subscriber": true}`, 400, "subscriber"},
		{"PUT", alice + "/grants", `null`, 400, "one JSON object"},
		{"PUT", alice + "/grants", `{} {"subscribe": true}`, 400, "one JSON object"},
		{"PUT", "/v1/rooms/algebra/bans/%FF", ``, 400, "UTF-8"},
		{"PUT", "/v1/rooms/algebra/bans/%ED%A0%BD", ``, 400, "UTF-8"},
		{"PUT", "/v1/rooms/%2E%2E/bans/alice", ``, 400, "segment of a URL path"},
		{"DELETE", "/v1/rooms/%2E/participants/alice", ``, 400, "segment of a URL path"},
		{"PUT", "/v1/rooms/%2E%2E/participants/alice/grants", `{}`, 400, "segment of a URL path"},
		{"DELETE", "/v1/rooms/%2E%2E/bans/alice", ``, 400, "segment of a URL path"},
		{"POST", "/v1/rooms/%2E%2E/close", ``, 404, "not_found"},
		{"POST", "/v1/rooms/algebra/close?attempt=now", ``, 400, "value in a redirect"},
		{"GET", "/v1/rooms/" + strings.Repeat("x", 257), ``, 400, "257 bytes"},
		{"GET", "/v1/rooms?limit=1001", ``, 400, "1001"},
		{"GET", "/v1/rooms?limit=0", ``, 400, "limit"},
		{"GET", alice, ``, 404, "alice"},
		{"POST", "/v1/rooms/absent/close", ``, 404, "absent"},
		{"POST", "/v1/rooms/absent/move", ``, 404, "absent"},
		{"POST", "/v1/rooms/absent/move", "\uFEFF{}\r\n", 404, "absent"},
		{"PUT", "/v1/nodes/absent/drain", ``, 404, "absent"},
	} {
		response := f.sendRequest(test.method, test.path, test.body)
		require.Equal(t, test.status, response.Code, test.message)
		require.Contains(t, response.Body.String(), test.message)
	}
	require.Empty(t, f.commands)
}

func TestPagesListEveryRoomOnceInOrder(t *testing.T) {
	client := newFixture(t, "d", "b", "a", "c").startClient()
	var pages [][]string
	for query := (url.Values{"limit": {"2"}}); len(pages) == 0 || query.Get("after") != ""; {
		page, err := admin.SendCall[admin.Page[admin.Room]](t.Context(), client, admin.Call{Method: "GET", Path: []string{"rooms"}, Query: query})
		require.NoError(t, err)
		require.Len(t, page.Items, 2)
		pages = append(pages, []string{page.Items[0].Name, page.Items[1].Name})
		query.Set("after", page.Next)
	}
	require.Equal(t, [][]string{{"a", "b"}, {"c", "d"}}, pages)
}

func TestAnyValidNameIsAddressable(t *testing.T) {
	names := []string{".", "..", "//", "a/b", "a b?c#d%2F", "数学"}
	f := newFixture(t, names...)
	client := f.startClient()
	for _, name := range names {
		_, err := admin.SendCall[room.ModerationResult](t.Context(), client, admin.Call{Method: "PUT", Path: []string{"rooms", name, "bans", name}})
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(f.commands, func(command admin.Command) bool {
			return command.Room == name && command.Moderation.Identity == name
		}), name)
	}
}

// storeReleasedRoom stores a room without an owner, in which alice was banned at bannedAt.
func (f *fixture) storeReleasedRoom(roomName string, bannedAt time.Time) {
	fence := storetest.ClaimRoom(f.t, f.store, roomName, 0)
	batch := room.State{}.BeginBatch(fence.Epoch, bannedAt)
	batch.Moderate(room.Moderation{IdempotencyKey: "ban", Action: room.ModerationBan, Identity: "alice"})
	require.NoError(f.t, f.store.Commit(f.t.Context(), store.Commit{Fence: fence, Data: batch.Batch.Encode()}))
	fence.NextIndex++
	require.NoError(f.t, f.store.ReleaseRoom(f.t.Context(), store.Release{Fence: fence}))
}

func TestReleasedRoomCanBeReadAndModeratedUntilItExpires(t *testing.T) {
	f := newFixture(t)
	f.storeReleasedRoom("algebra", time.Now())
	f.storeReleasedRoom("expired", time.Now().Add(-auth.MaxTokenLifetime))
	require.JSONEq(t, `{"items": []}`, f.sendRequest("GET", "/v1/rooms", "").Body.String())
	require.Contains(t, f.sendRequest("GET", "/v1/rooms/algebra/restrictions", "").Body.String(), `"banned":true`)
	require.Equal(t, http.StatusNotFound, f.sendRequest("POST", "/v1/rooms/expired/close", "").Code)
	require.Equal(t, http.StatusOK, f.sendRequest("DELETE", "/v1/rooms/algebra/bans/alice", "").Code)
	require.Len(t, f.commands, 1)
}

func TestIdempotencyKeyIsLimitedInLength(t *testing.T) {
	call := admin.Call{Method: "POST", Path: []string{"rooms", "algebra", "close"}, IdempotencyKey: strings.Repeat("k", 257)}
	_, err := admin.SendCall[room.ModerationResult](t.Context(), newFixture(t, "algebra").startClient(), call)
	require.ErrorContains(t, err, "Idempotency-Key has 257 bytes")
}

// newerFormatStore fails to decode the log of the room "newer".
type newerFormatStore struct{ *memstore.Store }

func (s newerFormatStore) ReadLog(ctx context.Context, roomName string) (store.Log, error) {
	if roomName == "newer" {
		return store.Log{}, store.ErrUnreadableRecord
	}
	return s.Store.ReadLog(ctx, roomName)
}

func TestUnreadableRoomIsMarkedInItsPage(t *testing.T) {
	f := newFixture(t, "algebra", "newer")
	fence := storetest.ClaimRoom(t, f.store, "damaged", 0)
	require.NoError(t, f.store.Commit(t.Context(), store.Commit{Fence: fence, Data: []byte{0xff}}))
	page, err := admin.SendCall[admin.Page[map[string]any]](t.Context(), f.startClient(), admin.Call{Method: "GET", Path: []string{"rooms"}})
	require.NoError(t, err)
	require.Len(t, page.Items, 3)
	require.NotContains(t, page.Items[0], "unreadable")
	for _, item := range page.Items[1:] {
		require.Equal(t, true, item["unreadable"])
		require.Contains(t, f.sendRequest("GET", "/v1/rooms/"+item["name"].(string), "").Body.String(), "unreadable_room")
	}
}
