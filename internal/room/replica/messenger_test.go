package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/protocol"
)

var finalized = replica.StoreStatus{IsFinalized: true}

func newMessageFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.takesMessages = true
	f.stepOwner(finalized)
	return f
}

func newChat(data string, to ...string) *protocol.MessageContent {
	return &protocol.MessageContent{Topic: "chat", Data: data, To: to}
}

func (c *connection) buildSend(requestID uint64, content *protocol.MessageContent) replica.Input {
	return c.buildRequest(protocol.Request{ID: requestID, Action: protocol.ActionSend, Message: content})
}

func (c *connection) buildLossy(content *protocol.MessageContent) replica.Input {
	return replica.Receive{Connection: c.id, Message: protocol.ClientMessage{Lossy: content}}
}

func (c *connection) buildQuery(query protocol.HistoryQuery) replica.Input {
	return replica.Receive{Connection: c.id, Message: protocol.ClientMessage{History: &query}}
}

// sendChat sends c's next request, and returns the code of its rejection or "".
func (f *fixture) sendChat(c *connection, content *protocol.MessageContent) protocol.ErrorCode {
	requestID := uint64(len(c.outcomes) + 1)
	f.stepOwner(c.buildSend(requestID, content))
	require.Len(f.t, c.outcomes, int(requestID))
	if err := c.outcomes[requestID-1].Error; err != nil {
		return err.Code
	}
	return ""
}

// sendPaced sends count messages of 1 kB within the sender's rate, and returns their data.
func (f *fixture) sendPaced(c *connection, count int) (sent []string) {
	for index := range count {
		sent = append(sent, fmt.Sprintf("%-1000d", len(c.outcomes)))
		require.Empty(f.t, f.sendChat(c, newChat(sent[index])))
		if c.ping.Sequence = c.events[len(c.events)-1].Sequence; index%4 == 0 {
			f.advanceTime(tick)
		}
	}
	return sent
}

func (f *fixture) moderateRoom(command room.Moderation) room.ModerationResult {
	if command.IdempotencyKey == "" {
		command.IdempotencyKey = fmt.Sprint(len(f.moderationResults))
	}
	f.stepOwner(replica.Moderate{Command: command})
	return f.moderationResults[len(f.moderationResults)-1]
}

func (f *fixture) finishHistoryRead() {
	read := f.historyReads[0]
	f.historyReads = f.historyReads[1:]
	page, err := read.Scan.Run(func(selection store.SegmentRange) ([]store.Segment, error) {
		return f.store.ReadSegments(f.t.Context(), selection)
	})
	f.stepOwner(replica.HistoryResult{Read: read, Page: page, Err: err})
}

// readHistory returns the data of every page.
func (f *fixture) readHistory(c *connection) (data []string) {
	for query := (protocol.HistoryQuery{ID: 1}); ; query.ID++ {
		f.stepOwner(c.buildQuery(query))
		c.messages = nil
		f.finishHistoryRead()
		for _, message := range c.messages {
			if page := message.History; page != nil {
				require.Equal(f.t, query.ID, page.ID)
				data, query.After = append(data, listData(page.Messages)...), page.Next
			}
		}
		if query.After == 0 {
			return data
		}
	}
}

func listData(received []*protocol.Message) (data []string) {
	for _, message := range received {
		data = append(data, message.Data)
	}
	return data
}

// describeMessageEvents returns the data of each message, and "-" for each skipped event.
func (c *connection) describeMessageEvents() (descriptions []string) {
	for _, event := range c.events {
		if event.Type == protocol.EventSkipped && event.Identity == "" && event.RequestID == 0 && event.Message == nil {
			descriptions = append(descriptions, "-")
		} else if event.Message != nil {
			descriptions = append(descriptions, event.Message.Data)
		}
	}
	return descriptions
}

func (c *connection) listLossy() (data []string) {
	for _, message := range c.messages {
		data = append(data, listData(message.Lossy)...)
	}
	return data
}

func TestMessagesNeedTheFinalization(t *testing.T) {
	f := newFixture(t)
	f.takesMessages = true
	ada := f.joinRoom("ada")
	require.False(t, ada.welcome.HasCapability(protocol.CapabilityMessages))
	require.Equal(t, protocol.CodeNotFinalized, f.sendChat(ada, newChat("early")))
	require.Equal(t, protocol.CodeRetry, f.moderateRoom(room.Moderation{Action: room.ModerationSend, Message: newChat("early")}).Error.Code)
	require.False(t, f.readStoredRoom().State.IsFinalized)

	f.stepOwner(finalized)
	require.Contains(t, ada.heartbeat.Capabilities, protocol.CapabilityMessages)
	require.Empty(t, f.sendChat(ada, newChat("hello")))

	f.startOwner(replica.Config{})
	require.True(t, f.joinRoom("bob").welcome.HasCapability(protocol.CapabilityMessages), "the log tells a new owner of the finalization")
}

func TestOnlyTheAudienceGetsAPrivateMessageLiveOnReplayAndInTheHistory(t *testing.T) {
	f := newMessageFixture(t)
	ada, bob, eve := f.joinRoom("ada"), f.joinRoom("bob"), f.joinRoom("eve")
	f.takesMessages = false
	previousRelease := f.joinRoom("old")
	require.Empty(t, f.sendChat(ada, newChat("private", "bob", "late")))
	require.Empty(t, f.sendChat(ada, newChat("public")))
	f.stepOwner(ada.buildLossy(newChat("private", "bob")))
	require.Equal(t, []string{"-", "-"}, previousRelease.describeMessageEvents())
	require.Equal(t, [][]string{nil, {"private"}, nil, nil}, [][]string{ada.listLossy(), bob.listLossy(), eve.listLossy(), previousRelease.listLossy()})

	expected := map[*connection][]string{ada: {"private", "public"}, bob: {"private", "public"}, eve: {"-", "public"}}
	f.takesMessages = true
	f.startOwner(replica.Config{})
	for c, descriptions := range expected {
		require.Equal(t, descriptions, c.describeMessageEvents(), c.identity)
		resumed := f.resumeSession(c.identity, 2, protocol.Resume{})
		require.Equal(t, descriptions, resumed.describeMessageEvents(), c.identity)
		require.Equal(t, slices.DeleteFunc(descriptions, func(data string) bool { return data == "-" }), f.readHistory(resumed), c.identity)
	}
	require.Equal(t, []string{"private", "public"}, f.readHistory(f.joinRoom("late")))
}

func TestRepeatedSendGetsItsFirstOutcomeFromTheNextOwner(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	f.writesBlocked = true
	f.stepOwner(ada.buildSend(1, newChat("once")))
	require.NoError(t, f.executeWrite())
	require.Empty(t, ada.events)

	f.startOwner(replica.Config{})
	ada = f.resumeSession("ada", 2, protocol.Resume{Sequence: 1})
	f.stepOwner(ada.buildSend(1, newChat("once")))
	require.Equal(t, []protocol.Outcome{{RequestID: 1, Sequence: 2}}, ada.outcomes)
	require.Equal(t, []string{"once"}, ada.describeMessageEvents())
	require.Equal(t, []string{"once"}, f.readHistory(ada))
}

func TestBackendMessageIsSentOncePerKeyAndDisplacesNoModerationKey(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	f.moderateRoom(room.Moderation{IdempotencyKey: "mute", Action: room.ModerationMute, Identity: "ada", Kinds: []protocol.TrackKind{protocol.KindAudio}})
	send := room.Moderation{IdempotencyKey: "notice", Action: room.ModerationSend, Message: newChat("notice")}
	first := f.moderateRoom(send)
	f.startOwner(replica.Config{})
	require.Equal(t, first, f.moderateRoom(send))
	require.Equal(t, []string{"notice"}, ada.describeMessageEvents())
	send.Message = newChat("notice", "ada")
	require.Equal(t, room.CodeIdempotencyKeyReused, f.moderateRoom(send).Error.Code)

	for range 1000 {
		require.Nil(t, f.moderateRoom(room.Moderation{Action: room.ModerationSend, Message: newChat("")}).Error)
		f.now = f.now.Add(40 * time.Millisecond)
	}
	require.True(t, f.readStoredRoom().State.HasReceipt("mute"))
}

func TestOnlyAClientWithALimitedLinkLosesLossyMessages(t *testing.T) {
	f := newMessageFixture(t)
	bob := f.joinRoom("bob")
	f.stepOwner(replica.LinkLimit{TransportID: f.table.Transports[0].ID, Bitrate: 100e3})
	ada, eve := f.joinRoom("ada"), f.joinRoom("eve")
	for range 100 {
		f.stepOwner(ada.buildLossy(newChat("cursor")))
		f.now = f.now.Add(10 * time.Millisecond)
	}
	require.Empty(t, f.sendChat(ada, newChat("durable")))
	require.Len(t, eve.listLossy(), 100)
	require.InDelta(t, 12, len(bob.listLossy()), 2)
	require.Equal(t, []string{"durable"}, bob.describeMessageEvents())
}

func TestGrantsSelectTheTopics(t *testing.T) {
	f := newMessageFixture(t)
	ada, bob := f.joinRoom("ada"), f.joinRoom("bob")
	f.moderateRoom(room.Moderation{Action: room.ModerationSetGrants, Identity: "ada", Grants: protocol.Grants{Send: []string{"hand"}}})
	hand := &protocol.MessageContent{Topic: "hand", Data: "up"}
	require.Equal(t, protocol.CodePermissionDenied, f.sendChat(ada, newChat("denied")))
	require.Empty(t, f.sendChat(ada, hand))
	f.stepOwner(ada.buildLossy(newChat("denied")), ada.buildLossy(hand))
	require.Equal(t, []string{"up"}, bob.describeMessageEvents())
	require.Equal(t, []string{"up"}, bob.listLossy())
}

func TestBanOvertakesQueuedMessagesAndNoneFollowsIt(t *testing.T) {
	f := newMessageFixture(t)
	var senders []*connection
	for index := range 10 {
		senders = append(senders, f.joinRoom(fmt.Sprint("student-", index)))
	}
	f.writesBlocked = true
	for _, sender := range senders {
		for id := range uint64(protocol.MaxPendingRequests) {
			f.stepOwner(sender.buildSend(id+1, newChat(sender.identity)))
		}
	}
	banned, observer := senders[9], senders[0]
	f.stepOwner(replica.Moderate{Command: room.Moderation{IdempotencyKey: "ban", Action: room.ModerationBan, Identity: banned.identity}})
	f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	f.stepOwner(banned.buildLossy(newChat("first")))
	f.stepOwner(banned.buildLossy(newChat("waits for the flush")))
	f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	require.Len(t, f.moderationResults, 1, "the ban is in the batch after the one that was in flight")

	f.unblockWrites()
	f.advanceTime(tick)
	require.Len(t, observer.describeMessageEvents(), 9*protocol.MaxPendingRequests)
	require.NotContains(t, observer.describeMessageEvents(), banned.identity)
	banIndex := slices.IndexFunc(observer.messages, func(message protocol.ServerMessage) bool {
		return slices.ContainsFunc(message.Events, func(event protocol.Event) bool { return event.Type == protocol.EventLeft })
	})
	require.Len(t, observer.listLossy(), 2)
	require.Empty(t, (&connection{messages: observer.messages[banIndex:]}).listLossy())
}

func TestMessagesAboveTheRateAreRejectedWithoutAffectingOthers(t *testing.T) {
	f := newMessageFixture(t)
	ada, bob := f.joinRoom("ada"), f.joinRoom("bob")
	for range messages.DurableRates.Sender * 5 {
		require.Empty(t, f.sendChat(ada, newChat("")))
	}
	eventCount := len(bob.events)
	require.Equal(t, protocol.CodeRateLimited, f.sendChat(ada, newChat("")))
	require.Len(t, bob.events, eventCount)
	require.Empty(t, f.sendChat(bob, newChat("")))
	f.advanceTime(tick)
	require.Empty(t, f.sendChat(ada, newChat("")))

	commitCount := len(f.commits)
	f.stepOwner(slices.Repeat([]replica.Input{ada.buildLossy(newChat(""))}, 1000)...)
	require.Len(t, bob.listLossy(), 2*protocol.LossyRate)
	require.Len(t, f.commits, commitCount, "lossy messages are not stored")
}

func TestNearlyFullStoreRefusesOnlyMessages(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	f.stepOwner(replica.StoreStatus{IsFinalized: true, IsNearlyFull: true})
	require.Equal(t, protocol.CodeStoreFull, f.sendChat(ada, newChat("refused")))
	require.NotNil(t, f.joinRoom("bob").welcome)
	f.stepOwner(finalized)
	require.Empty(t, f.sendChat(ada, newChat("accepted")))
}

func TestLogAndSnapshotDoNotGrowWithTheHistory(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	sent := f.sendPaced(ada, 2000)
	log, err := f.store.ReadLog(t.Context(), roomName)
	require.NoError(t, err)
	require.Less(t, len(log.Batches), 80)
	require.Less(t, len(log.Snapshot), 18<<10)

	f.startOwner(replica.Config{})
	require.Equal(t, sent, f.readHistory(f.joinRoom("late")))
}

func TestReplayOfLargeMessagesIsSplitBySize(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	f.closeSocket(f.joinRoom("bob"))
	for range 12 {
		require.Empty(t, f.sendChat(ada, newChat(strings.Repeat("x", 16_000))))
	}
	bob := f.resumeSession("bob", 2, protocol.Resume{Sequence: 2})
	require.Len(t, bob.describeMessageEvents(), 12)
	for _, message := range bob.messages {
		require.LessOrEqual(t, len((&connection{events: message.Events}).describeMessageEvents()), 3)
	}
}

func TestNextLessonCannotReadTheMessagesFromBeforeAClosing(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	f.stepOwner(ada.buildSend(1, newChat("first lesson")), replica.Moderate{Command: room.Moderation{IdempotencyKey: "close", Action: room.ModerationClose}})
	require.Equal(t, []string{"first lesson"}, ada.describeMessageEvents())

	f.advanceTime(tick)
	f.tokenIssuedAt = f.now
	require.NotNil(t, f.joinRoom("bob").welcome)
	bob := f.resumeSession("bob", 2, protocol.Resume{Sequence: 0})
	require.Equal(t, []string{"-"}, bob.describeMessageEvents())
	require.Empty(t, f.sendChat(bob, newChat("second lesson")))
	require.Equal(t, []string{"second lesson"}, f.readHistory(bob))
}

func TestBackendDeletesTheOldestMessages(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	sent := f.sendPaced(ada, 100)
	deletion := room.Moderation{Action: room.ModerationDeleteMessages, ThroughSequence: 102}
	require.Equal(t, room.CodeInvalidSequence, f.moderateRoom(deletion).Error.Code)
	deletion.ThroughSequence = 91
	require.Nil(t, f.moderateRoom(deletion).Error)
	require.Equal(t, sent[90:], f.readHistory(ada))
	require.Len(t, storetest.ReadSegments(t, f.store, roomName), 1)
}

func TestReleasedRoomKeepsItsMessagesOnlyInSegmentsThatExpire(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	require.Empty(t, f.sendChat(ada, newChat("goodbye")))
	f.moderateRoom(room.Moderation{Action: room.ModerationBan, Identity: "ada"})
	emptySince := f.now
	f.advanceTime(replica.IdleTimeout + time.Second)
	require.Len(t, f.releases, 1)
	require.WithinRange(t, f.releases[0].SegmentsExpireAt, emptySince.Add(time.Hour), emptySince.Add(time.Hour+10*time.Minute))
	log, err := f.store.ReadLog(t.Context(), roomName)
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprintf("%s %s", log.Snapshot, log.Batches[0].Data), "goodbye")
	require.Len(t, log.Batches, 1)
	require.Len(t, storetest.ReadSegments(t, f.store, roomName), 1)

	f.now, f.epoch = emptySince.Add(messages.EmptyRoomRetention), 0
	f.startOwner(replica.Config{})
	require.Empty(t, f.readHistory(f.joinRoom("bob")))
	require.Empty(t, storetest.ReadSegments(t, f.store, roomName))
}

func TestHistoryReadsArePacedAndEndWithTheSession(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	for range messages.HistoryRates.Sender * 10 {
		f.readHistory(ada)
	}
	f.stepOwner(ada.buildQuery(protocol.HistoryQuery{ID: 1}))
	require.Empty(t, f.historyReads)
	f.advanceTime(time.Second)
	f.stepOwner(ada.buildQuery(protocol.HistoryQuery{ID: 2}))
	require.Len(t, f.historyReads, 1, "one read runs at a time")

	for err, expectedCode := range map[error]protocol.ErrorCode{errors.New("timeout"): protocol.CodeRetry, store.ErrUnreadableRecord: protocol.CodeUnreadableHistory} {
		ada.messages = nil
		f.stepOwner(replica.HistoryResult{Read: f.historyReads[0], Err: err})
		require.Equal(t, expectedCode, ada.messages[0].History.Error.Code)
	}
	f.moderateRoom(room.Moderation{Action: room.ModerationBan, Identity: "ada"})
	ada.messages = nil
	f.finishHistoryRead()
	require.Empty(t, ada.messages)
}

func TestSelectedTopicsAndTheEndOfTheRoomHaveWebhooks(t *testing.T) {
	f := newMessageFixture(t)
	f.startOwner(replica.Config{Webhooks: true, WebhookFilter: room.WebhookFilter{Topics: []string{"chat"}}})
	f.stepOwner(finalized)
	ada := f.joinRoom("ada")
	require.Empty(t, f.sendChat(ada, &protocol.MessageContent{Topic: "board"}))
	require.Empty(t, f.sendChat(ada, newChat("hello", "bob")))
	f.stepOwner(ada.buildRequest(protocol.Request{ID: 3, Action: protocol.ActionLeave}))

	webhooks := f.readStoredRoom().Webhooks
	require.Equal(t, room.RoomFinished, webhooks[len(webhooks)-1].Type)
	require.Equal(t, f.now.Add(messages.EmptyRoomRetention), webhooks[len(webhooks)-1].MessagesExpireAt)
	webhooks = slices.DeleteFunc(webhooks, func(webhook room.Webhook) bool { return webhook.Type != room.MessageSent })
	require.Len(t, webhooks, 1)
	require.Equal(t, &protocol.Message{Sequence: 3, From: "ada", TimeUnixMs: f.now.UnixMilli(), MessageContent: *newChat("hello", "bob")}, webhooks[0].Message)
}
