package messages_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

type byIdentity = map[string]protocol.Attributes

var recorderClaims = auth.Claims{Identity: "recorder", Kind: protocol.ParticipantRecorder, Grants: auth.Grants{Subscribe: true}}

// webhookLog keeps one message for each number.
type webhookLog struct {
	url      string
	messages sync.Map
}

func startWebhookLog(t *testing.T) *webhookLog {
	log := &webhookLog{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message webhook.Message
		if json.NewDecoder(request.Body).Decode(&message) == nil {
			log.messages.Store(message.Data.Number, message)
		}
	}))
	t.Cleanup(receiver.Close)
	log.url = receiver.URL
	return log
}

// waitForMessages returns those with the numbers 1 to count.
func (l *webhookLog) waitForMessages(t *testing.T, count uint64) (messages []webhook.Message) {
	for number := uint64(1); number <= count; number++ {
		waiter.WaitUntil(t, fmt.Sprint("webhook ", number, " arrives"), func() bool { _, found := l.messages.Load(number); return found })
		message, _ := l.messages.Load(number)
		messages = append(messages, message.(webhook.Message))
	}
	return messages
}

func (c *cluster) tryJoin(claims auth.Claims) (*participant, error) {
	claims.Room, claims.Node, claims.ExpiresAt = clustertest.RoomName, c.Nodes[0].Name, time.Now().Add(time.Hour)
	token, err := c.Key.Sign(claims)
	require.NoError(c.t, err)
	return c.joinWithToken(token)
}

func (c *cluster) joinWithClaims(claims auth.Claims) *participant {
	p, err := c.tryJoin(claims)
	require.NoError(c.t, err)
	return p
}

func (c *cluster) readRoom() admin.Room {
	described, err := admin.SendCall[admin.Room](c.t.Context(), c.api, admin.Call{Method: http.MethodGet, Path: []string{"rooms", clustertest.RoomName}})
	require.NoError(c.t, err)
	return described
}

func (c *cluster) listPendingRecordings() []admin.PendingRecording {
	pending, err := admin.ListAll[admin.PendingRecording](c.t.Context(), c.api, "pending-recordings")
	require.NoError(c.t, err)
	return pending
}

func (p *participant) waitForCall(call *client.Call) uint64 {
	sequence, err := call.Wait(waiter.NewContext(p.t))
	require.NoError(p.t, err)
	return sequence
}

func (p *participant) waitForEvent(sequence uint64) {
	waiter.WaitUntil(p.t, "the session has the event", func() bool {
		return slices.ContainsFunc(copyRecords(p, &p.events), func(event protocol.Event) bool { return event.Sequence >= sequence })
	})
}

func requireErrorCode(t *testing.T, expected protocol.ErrorCode, err error) {
	t.Helper()
	var coded *protocol.Error
	require.ErrorAs(t, err, &coded)
	require.Equal(t, expected, coded.Code, coded.Message)
}

func TestAttributesSurviveACrashOfTheOwner(t *testing.T) {
	const name, changeCount = `<b>"Ada"</b> 😀`, 100
	webhooks := startWebhookLog(t)
	c := startCluster(t, localcluster.Config{NodeArguments: []string{"--webhook-url", webhooks.url}})
	tutor := c.joinWithClaims(auth.Claims{
		Identity: "tutor", Attributes: protocol.Attributes{"role": "tutor"},
		Grants: auth.Grants{Attributes: protocol.AttributeGrants{Others: []string{"hand"}, Room: []string{"slide"}}},
	})
	ada := c.joinWithClaims(auth.Claims{Identity: "ada", Grants: auth.Grants{Attributes: protocol.AttributeGrants{Own: []string{"hand", "name"}}}})
	c.runRoomCommand("set-attributes", "subject=a=b,c", "draft=")
	handSequence := ada.waitForCall(ada.SetAttributes(protocol.Attributes{"hand": "up", "name": name}))
	_, err := ada.SetAttributes(protocol.Attributes{"role": "tutor"}).Wait(waiter.NewContext(t))
	requireErrorCode(t, protocol.CodePermissionDenied, err)

	var calls []*client.Call
	for index := range changeCount {
		calls = append(calls, tutor.ChangeAttributes(protocol.AttributeChange{Room: protocol.Attributes{"slide": fmt.Sprint(index)}}))
	}
	tutor.waitForCall(calls[0])
	tutor.findOwner(c).Kill()
	ada.waitForEvent(tutor.waitForCall(calls[changeCount-1]))
	slideCount := 0
	for _, event := range copyRecords(ada, &ada.events) {
		if event.Identity == "tutor" && event.Type == protocol.EventAttributes {
			require.Equal(t, fmt.Sprint(slideCount), event.Attributes.Room["slide"])
			slideCount++
		}
	}
	require.Equal(t, changeCount, slideCount)

	late := c.joinRoom("late")
	for _, attributes := range []protocol.Attributes{ada.Room().Attributes, late.Room().Attributes, c.readRoom().Attributes} {
		require.Equal(t, protocol.Attributes{"subject": "a=b,c", "slide": fmt.Sprint(changeCount - 1)}, attributes)
	}
	require.Equal(t, name, late.Participants()[0].Name)
	require.Equal(t, handSequence, late.Participants()[0].AttributeSequences["hand"])
	require.Contains(t, c.runRoomCommand("participants"), "role=tutor")
	renamed := webhooks.waitForMessages(t, 4)[3]
	require.EqualValues(t, "attributes.changed", renamed.Type)
	require.Equal(t, &protocol.AttributeChange{Participants: byIdentity{"ada": {"name": name}}}, renamed.Data.Attributes)
}

func TestRefusedAttributeChangesHaveAClearErrorAndNoEffect(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	ada := c.joinWithClaims(auth.Claims{Identity: "ada", Grants: auth.Grants{Attributes: protocol.AttributeGrants{Own: []string{"note", "name"}, Others: []string{"note"}}}})
	for _, test := range []struct {
		code     protocol.ErrorCode
		identity string
		values   protocol.Attributes
	}{
		{protocol.CodeAttributesTooLarge, "ada", protocol.Attributes{"note": strings.Repeat("x", protocol.MaxParticipantAttributeBytes)}},
		{protocol.CodeAttributesTooLarge, "ada", protocol.Attributes{"note": strings.Repeat("x", protocol.MaxAttributeChangeBytes)}},
		{protocol.CodeParticipantNotFound, "bob", protocol.Attributes{"note": "x"}},
		{protocol.CodeInvalidMessage, "ada", protocol.Attributes{"a/b": "x"}},
		{protocol.CodeInvalidMessage, "ada", protocol.Attributes{"note": "\x1b[2J"}},
		{protocol.CodeInvalidMessage, "ada", protocol.Attributes{"name": "two\nlines"}},
		{protocol.CodeInvalidMessage, "ada", nil},
	} {
		change := protocol.AttributeChange{Participants: byIdentity{test.identity: test.values}}
		_, err := ada.ChangeAttributes(change).Wait(waiter.NewContext(t))
		requireErrorCode(t, test.code, err)
		if test.code == protocol.CodeInvalidMessage {
			test.code = admin.CodeInvalidRequest
		}
		requireErrorCode(t, test.code, c.callRoom(http.MethodPatch, change, "attributes"))
	}
	for _, body := range []string{`{"hand": "up"}`, `{"room": {"slide": 1}}`, `{"room": {"a": "1", "a": "2"}}`, `{"room": {"a": "\ud800"}}`, `null`} {
		requireErrorCode(t, admin.CodeInvalidRequest, c.callRoom(http.MethodPatch, json.RawMessage(body), "attributes"))
	}
	require.EqualValues(t, 1, c.readRoom().Sequence)

	c.runRoomCommand("set-attributes", "--identity", "ada", "note=x", "other=y")
	require.NoError(t, c.callRoom(http.MethodPatch, json.RawMessage(`{"participants": {"ada": {"other": null}}}`), "attributes"))
	ada.waitForEvent(3)
	require.Equal(t, protocol.Attributes{"note": "x"}, ada.Participants()[0].Attributes)
}

func TestRecorderIsHiddenAndAnnouncedThroughACrash(t *testing.T) {
	webhooks := startWebhookLog(t)
	c := startCluster(t, localcluster.Config{NodeArguments: []string{"--webhook-url", webhooks.url}})
	ada := c.joinWithClaims(auth.Claims{Identity: "ada", Record: true})
	pending := c.listPendingRecordings()
	require.Len(t, pending, 1)
	require.Equal(t, ada.Room().StartedAtUnixMs, pending[0].StartedAt.UnixMilli())

	first := c.joinWithClaims(recorderClaims)
	require.Empty(t, c.listPendingRecordings())
	_, err := c.tryJoin(recorderClaims)
	requireErrorCode(t, protocol.CodeRecorderPresent, err)
	ada.findOwner(c).Kill()
	require.NoError(t, c.callRoom(http.MethodPatch, protocol.AttributeChange{Room: protocol.Attributes{"slide": "1"}}, "attributes"))
	described := c.readRoom()
	ada.waitForEvent(described.Sequence)
	require.True(t, ada.Room().IsRecording && described.IsRecording)
	require.Len(t, ada.Participants(), 1)
	require.Equal(t, 1, described.ParticipantCount)
	require.Regexp(t, `(?m)^recorder .* recorder`, c.runRoomCommand("participants"))

	require.NoError(t, first.FailRecording(waiter.NewContext(t), protocol.RecordingFailure{Cause: "disk_full", Detail: "no\nspace\xff"}))
	waiter.WaitUntil(t, "the mark is removed", func() bool { return !ada.Room().IsRecording })
	require.Len(t, c.listPendingRecordings(), 1)
	second := c.joinWithClaims(recorderClaims)
	c.runRoomCommand("stop-recording")
	require.Empty(t, c.listPendingRecordings())
	c.runRoomCommand("start-recording")
	third := c.joinWithClaims(recorderClaims)
	require.NoError(t, ada.Leave(waiter.NewContext(t)))
	for recorder, expected := range map[*participant]protocol.ErrorCode{second: protocol.CodeRecordingStopped, third: protocol.CodeRoomEmpty} {
		waiter.WaitUntil(t, "the recorder's session ends", func() bool { return recorder.Err() != nil })
		requireErrorCode(t, expected, recorder.Err())
	}

	var lines []string
	for _, message := range webhooks.waitForMessages(t, 10) {
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(message.Type, message.Data.Reason, message.Data.Detail)))
	}
	require.Equal(t, []string{
		"room.started", "participant.joined", "recording.started", "recording.failed disk_full no space",
		"recording.started", "recording.stopped recording_stopped", "recording.started",
		"participant.left session_left", "recording.stopped room_empty", "room.finished session_left",
	}, lines)
}
