package checker

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	withWebhooks  = history.Settings{HasWebhooks: true}
	commandEvents = map[history.CommandKind]protocol.Event{
		history.Mute:          {Type: protocol.EventModeratorMuted, Kinds: []protocol.TrackKind{protocol.KindAudio}},
		history.WithdrawGrant: {Type: protocol.EventGrantsChanged, Grants: &protocol.Grants{Subscribe: true}, AutoSubscribe: true},
		history.Remove:        {Type: protocol.EventLeft, Reason: protocol.CodeSessionRemoved},
		history.Ban:           {Type: protocol.EventLeft, Reason: protocol.CodeBanned},
	}
)

func (b *builder) startCommand(kind history.CommandKind, identity string) history.Command {
	return history.Command{Start: b.recorder.Now(), Kind: kind, Identity: identity, Key: fmt.Sprint("key-", b.now), Status: http.StatusOK}
}

func (b *builder) commitCommand(command history.Command) history.Command {
	event := commandEvents[command.Kind]
	event.Identity = command.Identity
	command.Sequence, command.SessionCount = b.commit(event), 1
	return command
}

// moderate runs a confirmed command about the session of target.
func (b *builder) moderate(kind history.CommandKind, target *member) history.Command {
	command := b.commitCommand(b.startCommand(kind, target.identity))
	b.recorder.RecordCommand(roomName, command)
	if reason := commandEvents[kind].Reason; reason != "" {
		target.endSession(reason)
	}
	b.negotiateAll()
	return command
}

// moderateAbsent runs a confirmed command about an identity without a session.
func (b *builder) moderateAbsent(kind history.CommandKind, identity string) history.Command {
	command := b.startCommand(kind, identity)
	b.recorder.RecordCommand(roomName, command)
	return command
}

func (b *builder) retryCommand(command history.Command) {
	command.Start = b.recorder.Now()
	b.recorder.RecordCommand(roomName, command)
}

// readRoom records a read without bans, after editRead has changed it, unless that is nil.
func (b *builder) readRoom(editRead func(*history.Read)) {
	read := history.Read{Start: b.recorder.Now(), Node: b.node.Name, Sequence: b.getSequence(), Participants: b.listParticipants()}
	if editRead != nil {
		editRead(&read)
	}
	b.recorder.RecordRead(roomName, read)
}

// deliverWebhooks records the webhooks of all events so far, after editWebhooks has changed them, unless that is nil.
func (b *builder) deliverWebhooks(editWebhooks func([]history.Webhook) []history.Webhook) {
	var webhooks []history.Webhook
	state := roster{}
	for _, event := range b.events {
		before := state.copyParticipant(event.Identity)
		_ = state.applyEvent(&event)
		summaries := listWebhooks(before, state.copyParticipant(event.Identity), event.Type)
		if event.Sequence == 1 {
			summaries = slices.Insert(summaries, 0, summarizeWebhook("room.started", "", ""))
		}
		if event.Type == protocol.EventGroups {
			summaries = []string{summarizeWebhook("groups.changed", before.SessionID, "")}
		}
		for _, summary := range summaries {
			fields := append(strings.Split(summary, " "), "", "")
			body := fmt.Sprintf(`{"type":%q,"data":{"number":%d,"sequence":%d,"session_id":%q,"track":{"id":%q},"muted_by":%q}}`,
				fields[0], len(webhooks)+1, event.Sequence, fields[1], fields[2], fields[4])
			webhooks = append(webhooks, history.Webhook{ID: fmt.Sprint(len(webhooks)), Body: body, IsAuthentic: true, IsAccepted: true})
		}
	}
	if editWebhooks != nil {
		webhooks = editWebhooks(webhooks)
	}
	for _, webhook := range webhooks {
		b.recorder.RecordWebhook(roomName, webhook)
	}
}

func (b *builder) refuseJoinOf(identity string, code protocol.ErrorCode) {
	m := b.startJoin(history.ClientInfo{Identity: identity})
	m.receive(protocol.ServerMessage{Error: &protocol.Error{Code: code}})
	m.record.RecordJoinReturn(&protocol.Error{Code: code})
}

func newWebhookHistory(detail string, editWebhooks func([]history.Webhook) []history.Webhook) invalidHistory {
	return invalidHistory{checks: []int{23}, detail: detail, settings: withWebhooks, build: func(b *builder) { b.deliverWebhooks(editWebhooks) }}
}

var backendHistories = []invalidHistory{
	{checks: []int{21}, detail: "without an event for its session", build: func(b *builder) { b.moderateAbsent(history.Mute, "bob") }},
	{checks: []int{6}, detail: "read sequence 5, which no client received", afterQuiet: func(b *builder) {
		b.readRoom(func(read *history.Read) { read.IsFinal, read.Sequence = true, 5 })
	}},
	{checks: []int{9}, detail: "read sequence 1 after a client had seen 2", build: func(b *builder) {
		b.readRoom(func(read *history.Read) { read.Sequence-- })
	}},
	{checks: []int{9}, detail: `roster has "alice" as null`, afterQuiet: func(b *builder) {
		b.readRoom(func(read *history.Read) { read.IsFinal, read.Participants = true, read.Participants[1:] })
	}},
	{checks: []int{9}, detail: "where the final order has no such event", build: func(b *builder) {
		command := b.startCommand(history.Mute, "bob")
		command.Sequence, command.SessionCount = 3, 1
		b.recorder.RecordCommand(roomName, command)
	}},
	{checks: []int{12}, detail: "the change at sequence 3 was first sent after a later one", build: func(b *builder) {
		command := b.commitCommand(b.startCommand(history.Mute, "bob"))
		b.alice.makeChange(protocol.ActionMute, "camera")
		b.retryCommand(command)
	}},
	{checks: []int{18}, detail: "was never confirmed", build: func(b *builder) {
		b.recorder.RecordCommand(roomName, history.Command{Kind: history.Ban, Identity: "carol"})
	}},
	{checks: []int{18}, detail: "refused with invalid_token", build: func(b *builder) { b.refuseJoinOf("carol", protocol.CodeInvalidToken) }},
	{checks: []int{18}, detail: "with session_expired, but the log has the reason banned", build: func(b *builder) {
		b.recorder.RecordCommand(roomName, b.commitCommand(b.startCommand(history.Ban, "bob")))
		b.bob.endSession(protocol.CodeSessionExpired)
		b.negotiateAll()
	}},
	{checks: []int{21}, detail: "sent after the command ban had been confirmed", build: func(b *builder) {
		b.moderate(history.Ban, b.bob)
		packet := history.Packet{Number: b.sources["voice"].number, Sent: b.recorder.Now()}
		b.bob.record.RecordPacketSent("voice", packet)
		b.alice.record.RecordPacketReceived("voice", "another-node", packet, b.recorder.Now())
	}},
	{checks: []int{21}, detail: "lifted the moderator's mute for track voice", build: func(b *builder) {
		request := b.bob.sendRequest(protocol.ActionUnmute, "voice")
		b.moderate(history.Mute, b.bob)
		b.bob.completeRequest(b.bob.commitRequest(request))
	}},
	{checks: []int{21}, detail: "lifted the moderator's mute for track piano", build: func(b *builder) {
		b.moderate(history.Mute, b.bob)
		b.bob.makeChange(protocol.ActionPublish, "piano")
	}},
	{checks: []int{21}, detail: "without the audio grant", build: func(b *builder) {
		b.moderate(history.WithdrawGrant, b.bob)
		b.bob.makeChange(protocol.ActionPublish, "piano")
	}},
	{checks: []int{21}, detail: "joined although it is banned", build: func(b *builder) {
		b.moderateAbsent(history.Ban, "carol")
		b.join(history.ClientInfo{Identity: "carol"})
	}},
	{checks: []int{21}, detail: "the token of a session that was removed", build: func(b *builder) {
		b.moderate(history.Remove, b.join(history.ClientInfo{Identity: "carol", TokenID: 1}))
		b.join(history.ClientInfo{Identity: "carol", TokenID: 1})
	}},
	{checks: []int{21}, detail: "refused although it is not banned", build: func(b *builder) {
		b.moderateAbsent(history.Ban, "carol")
		b.moderateAbsent(history.Unban, "carol")
		b.refuseJoinOf("carol", protocol.CodeBanned)
	}},
	{checks: []int{21}, detail: "revoked without a removal", build: func(b *builder) { b.refuseJoinOf("carol", protocol.CodeTokenRevoked) }},
	{checks: []int{21}, detail: `banned=false for "carol" after a confirmed ban`, build: func(b *builder) {
		b.moderateAbsent(history.Ban, "carol")
		b.readRoom(nil)
	}},
	{checks: []int{21}, detail: "which nobody requested", build: func(b *builder) {
		b.readRoom(func(read *history.Read) { read.Banned = []string{"carol"} })
	}},
	{checks: []int{22}, detail: `banned=false for "carol" after a confirmed ban`, build: func(b *builder) {
		unban := b.moderateAbsent(history.Unban, "carol")
		b.moderateAbsent(history.Ban, "carol")
		b.retryCommand(unban)
		b.readRoom(nil)
	}},
	{checks: []int{22}, detail: "got another result", build: func(b *builder) {
		command := b.moderate(history.Mute, b.bob)
		command.SessionCount = 0
		b.retryCommand(command)
	}},
	{checks: []int{22}, detail: "is the result of no command", build: func(b *builder) { b.commitCommand(b.moderate(history.Mute, b.bob)) }},
	newWebhookHistory(`event 2 has the webhooks ["participant.joined`, func(webhooks []history.Webhook) []history.Webhook { return webhooks[:len(webhooks)-1] }),
	newWebhookHistory("webhook 2 arrived when 0 was the last one accepted", func(webhooks []history.Webhook) []history.Webhook {
		slices.Reverse(webhooks[:2])
		return webhooks
	}),
	newWebhookHistory("invalid signature", func(webhooks []history.Webhook) []history.Webhook {
		webhooks[0].IsAuthentic = false
		return webhooks
	}),
	newWebhookHistory("two different webhooks have the number 1", func(webhooks []history.Webhook) []history.Webhook {
		return append(webhooks, history.Webhook{ID: "other", Body: webhooks[0].Body, IsAuthentic: true})
	}),
}

func TestModeratedLessonHasNoViolation(t *testing.T) {
	b := newBuilderWithSettings(t, withWebhooks)
	b.moderate(history.Mute, b.bob)
	b.advance(2 * time.Second)
	b.bob.makeChange(protocol.ActionUnmute, "voice")
	b.advance(2 * time.Second)
	b.moderate(history.WithdrawGrant, b.bob)
	ban := b.moderate(history.Ban, b.bob)
	b.refuseJoinOf("bob", protocol.CodeBanned)
	b.readRoom(func(read *history.Read) { read.Banned = []string{"bob"} })
	b.moderateAbsent(history.Unban, "bob")
	b.retryCommand(ban)
	b.readRoom(nil)
	b.join(history.ClientInfo{Identity: "bob"})
	b.deliverWebhooks(nil)
	assert.Empty(t, b.finishRun().Violations)
}

// A link that is promoted before its first ping replays the room's first event.
func TestFirstJoinHasTheWebhookOfTheRoom(t *testing.T) {
	joined := protocol.Participant{Identity: "alice", SessionID: "first"}
	for violationCount, summaries := range [][]string{{"participant.joined first ", "room.started  "}, {"participant.joined first "}} {
		r := &room{run: &history.Run{Settings: withWebhooks}}
		p := &replay{room: r, findings: &findings{room: r}, exact: true, state: newRoster([]protocol.Participant{joined}), webhookSummaries: map[uint64][]string{1: summaries}}
		p.checkEventWebhooks(&logEntry{Event: &protocol.Event{Sequence: 1, Type: protocol.EventJoined, Identity: "alice"}, seen: &history.Record{}}, protocol.Participant{})
		assert.Len(t, p.findings.result.Violations, violationCount, "webhooks %q", summaries)
	}
}

func TestListWebhooks(t *testing.T) {
	before := protocol.Participant{SessionID: "old", Tracks: []protocol.Track{{ID: "a"}, {ID: "b", Muted: true}, {ID: "c"}}}
	changed := protocol.Participant{SessionID: "old", Tracks: []protocol.Track{{ID: "a", Muted: true}, {ID: "b"}, {ID: "d"}}}
	assert.Equal(t, []string{"track.muted old a by moderator", "track.published old d", "track.unmuted old b", "track.unpublished old c"}, listWebhooks(before, changed, protocol.EventModeratorMuted))
	assert.Equal(t, []string{"participant.joined new ", "participant.left old "}, listWebhooks(protocol.Participant{SessionID: "old"}, protocol.Participant{SessionID: "new"}, protocol.EventReplaced))
}
