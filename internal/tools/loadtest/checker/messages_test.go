package checker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func (m *member) redactEvent(event protocol.Event) protocol.Event {
	message := event.Message
	if message == nil {
		return event
	}
	isForGroup := message.To == nil && (message.Group == "" || message.Group == m.groups.getGroup(m.identity))
	if m.hasInvertedAudience == (isForGroup || slices.Contains(append(message.To, message.From), m.identity)) {
		return protocol.Event{Sequence: event.Sequence, Epoch: event.Epoch, Type: protocol.EventSkipped}
	}
	return event
}

func (m *member) requestSend(to ...string) protocol.Request {
	return m.requestContent(protocol.MessageContent{To: to})
}

// requestContent sets the topic and the data of content.
func (m *member) requestContent(content protocol.MessageContent) protocol.Request {
	m.requestID++
	content.Topic, content.Data = "chat", fmt.Sprint(m.now)
	request := protocol.Request{ID: m.requestID, Action: protocol.ActionSend, Message: &content}
	m.record.RecordRequested(request)
	m.send(protocol.ClientMessage{Request: &request})
	return request
}

func (m *member) commitSend(request protocol.Request) *protocol.Message {
	message := &protocol.Message{Sequence: m.getSequence() + 1, From: m.identity, MessageContent: *request.Message}
	m.commit(protocol.Event{Type: protocol.EventMessage, Identity: m.identity, RequestID: request.ID, Message: message})
	return message
}

func (m *member) saveMessage(to ...string) *protocol.Message {
	message := m.commitSend(m.requestSend(to...))
	m.completeRequest(protocol.Outcome{RequestID: m.requestID, Sequence: message.Sequence})
	return message
}

func (m *member) sendLossy(to ...string) *protocol.Message {
	content := protocol.MessageContent{Topic: "cursor", Data: fmt.Sprint(m.now), To: to}
	m.send(protocol.ClientMessage{Lossy: &content})
	return &protocol.Message{From: m.identity, MessageContent: content}
}

func (m *member) receiveLossy(messages ...*protocol.Message) {
	m.receive(protocol.ServerMessage{Lossy: messages})
}

// readPage receives each of messages in a part of its own.
func (m *member) readPage(query protocol.HistoryQuery, next uint64, messages ...*protocol.Message) {
	query.ID = uint64(m.now)
	m.send(protocol.ClientMessage{History: &query})
	for _, message := range messages {
		m.receive(protocol.ServerMessage{History: &protocol.HistoryPage{ID: query.ID, Messages: []*protocol.Message{message}, Partial: true}})
	}
	m.receive(protocol.ServerMessage{History: &protocol.HistoryPage{ID: query.ID, Next: next}})
}

func newMessageHistory(detail string, build func(b *builder)) invalidHistory {
	return invalidHistory{checks: []int{24}, detail: detail, build: build}
}

var messageHistories = []invalidHistory{
	newMessageHistory("was sent a private message", func(b *builder) {
		b.bob.hasInvertedAudience = true
		b.alice.saveMessage("carol")
	}),
	newMessageHistory("placeholder for message 3", func(b *builder) {
		b.bob.hasInvertedAudience = true
		b.alice.saveMessage("bob")
	}),
	newMessageHistory("was sent a private message", func(b *builder) { b.bob.readPage(protocol.HistoryQuery{}, 0, b.alice.saveMessage("carol")) }),
	newMessageHistory("was sent a private message", func(b *builder) { b.bob.receiveLossy(b.alice.sendLossy("carol")) }),
	newMessageHistory("messages [3], expected [3 4]", func(b *builder) {
		first := b.alice.saveMessage()
		b.alice.saveMessage("bob")
		b.bob.readPage(protocol.HistoryQuery{}, 0, first)
	}),
	newMessageHistory("messages [3 3], expected [3]", func(b *builder) {
		message := b.alice.saveMessage()
		b.bob.readPage(protocol.HistoryQuery{}, 0, message, message)
	}),
	newMessageHistory("messages [3], expected [3] and their events' content", func(b *builder) {
		changed := *b.alice.saveMessage()
		changed.Data = "changed"
		b.bob.readPage(protocol.HistoryQuery{}, 0, &changed)
	}),
	newMessageHistory("message 4 follows the end of the session", func(b *builder) {
		b.bob.leave()
		b.bob.commitSend(protocol.Request{Message: &protocol.MessageContent{Topic: "chat"}})
	}),
	newMessageHistory("lossy message twice", func(b *builder) {
		message := b.alice.sendLossy()
		b.bob.receiveLossy(message, message)
	}),
	newMessageHistory(`that "bob" has not sent`, func(b *builder) {
		forged := b.alice.sendLossy()
		forged.From = "bob"
		b.alice.receiveLossy(forged)
	}),
	newMessageHistory("after the end of that session", func(b *builder) {
		message := b.bob.sendLossy()
		b.bob.leave()
		b.alice.receiveLossy(message)
	}),
	{checks: []int{7}, detail: "took effect at sequences 3 and 4", build: func(b *builder) {
		message := b.alice.saveMessage()
		b.alice.commitSend(protocol.Request{ID: b.alice.requestID, Message: &message.MessageContent})
	}},
	{checks: []int{9}, detail: "matches no request", build: func(b *builder) {
		request := b.alice.requestSend("bob")
		request.Message = &protocol.MessageContent{Topic: "chat", Data: request.Message.Data}
		b.alice.completeRequest(protocol.Outcome{RequestID: request.ID, Sequence: b.alice.commitSend(request).Sequence})
	}},
}

func TestCorrectMessagesPassThroughACrash(t *testing.T) {
	b := newBuilder(t)
	public, private := b.bob.saveMessage(), b.bob.saveMessage("carol")
	b.alice.receiveLossy(b.bob.sendLossy(), b.bob.sendLossy("alice"))
	b.killOwner()
	b.resumeAll()
	carol := b.join(history.ClientInfo{Identity: "carol"})
	live := b.alice.saveMessage()
	carol.readPage(protocol.HistoryQuery{}, public.Sequence, public)
	carol.readPage(protocol.HistoryQuery{After: public.Sequence, Before: live.Sequence}, 0, private)
	b.alice.readPage(protocol.HistoryQuery{}, 0, public, live)
	b.alice.readPage(protocol.HistoryQuery{Topic: "board"}, 0)

	result := b.finishRun()
	require.Empty(t, result.Violations)
	require.Greater(t, result.Checks[checkMessages-1].CaseCount, 10)
}
