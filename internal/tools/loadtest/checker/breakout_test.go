package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// commitGroup moves identity to group with an event that has the author and the request of event.
func (b *builder) commitGroup(event protocol.Event, identity, group string) uint64 {
	event.Type, event.GroupChanges = protocol.EventGroups, []protocol.GroupChange{{Identity: identity, Group: group, PreviousGroup: b.groups.getGroup(identity)}}
	b.groups = b.groups.assign(map[string]string{identity: group})
	b.roomInfo.Groups = protocol.Groups(b.groups)
	return b.commit(event)
}

// assignBob runs a confirmed command that asks for requestedGroup, and whose event has group.
func (b *builder) assignBob(requestedGroup, group string) {
	command := b.startCommand(history.AssignGroups, "")
	command.Groups, command.Sequence, command.SessionCount = protocol.Groups{"bob": requestedGroup}, b.commitGroup(protocol.Event{}, "bob", group), 1
	b.recorder.RecordCommand(roomName, command)
	b.negotiateAll()
	b.setKeyframeRequests(true)
}

func (m *member) enterGroup(group string) {
	m.requestID++
	request := protocol.Request{ID: m.requestID, Action: protocol.ActionEnterGroup, Group: group}
	m.record.RecordRequested(request)
	m.send(protocol.ClientMessage{Request: &request})
	sequence := m.commitGroup(protocol.Event{Identity: m.identity, RequestID: request.ID}, m.identity, group)
	m.completeRequest(protocol.Outcome{RequestID: request.ID, Sequence: sequence})
	m.negotiateAll()
	m.setKeyframeRequests(true)
}

// saveGroupMessage commits a message that names requestedGroup as one for group.
func (m *member) saveGroupMessage(requestedGroup, group string) *protocol.Message {
	request := m.requestContent(protocol.MessageContent{Group: requestedGroup})
	request.Message = &protocol.MessageContent{Topic: request.Message.Topic, Data: request.Message.Data, Group: group}
	message := m.commitSend(request)
	m.completeRequest(protocol.Outcome{RequestID: m.requestID, Sequence: message.Sequence})
	return message
}

// newSeparatedHistory runs build once bob is in group red, and alice in the main one.
func newSeparatedHistory(check int, detail string, build func(b *builder)) invalidHistory {
	return invalidHistory{checks: []int{check}, detail: detail, build: func(b *builder) {
		b.assignBob("red", "red")
		build(b)
	}}
}

var breakoutHistories = []invalidHistory{
	newSeparatedHistory(21, "after the command assign_groups had been confirmed", func(b *builder) { b.bob.receiveNextPacket("microphone") }),
	newSeparatedHistory(24, "for the group main, which it is not in", func(b *builder) {
		b.bob.hasInvertedAudience = true
		b.alice.saveGroupMessage("", "main")
	}),
	newSeparatedHistory(24, "for the group main, which it is not in", func(b *builder) {
		b.bob.readPage(protocol.HistoryQuery{}, 0, b.alice.saveGroupMessage("", "main"))
	}),
	newSeparatedHistory(24, "for the group main, which it is not in", func(b *builder) {
		message := b.alice.sendLossy()
		message.Group = "main"
		b.bob.receiveLossy(message)
	}),
	newSeparatedHistory(24, `that "alice" has not sent`, func(b *builder) { b.bob.receiveLossy(b.alice.sendLossy()) }),
	newSeparatedHistory(27, `is for the group "", expected "red"`, func(b *builder) { b.bob.saveGroupMessage("", "") }),
	newSeparatedHistory(27, "leaves its sender's group red", func(b *builder) { b.bob.saveGroupMessage("main", "main") }),
	newSeparatedHistory(27, "leaves its sender's group red", func(b *builder) { b.bob.saveMessage("alice") }),
	newSeparatedHistory(27, "enters the group main without a grant", func(b *builder) { b.bob.enterGroup("main") }),
	newSeparatedHistory(27, "but the events give map[bob:red]", func(b *builder) { b.roomInfo.Groups = nil }),
	{checks: []int{27}, detail: "but its cause asked for map[bob:blue]", build: func(b *builder) { b.assignBob("blue", "red") }},
	{checks: []int{22}, detail: "the result of no command", build: func(b *builder) { b.commitGroup(protocol.Event{}, "absent", "red") }},
}

func TestCorrectGroupsPassThroughACrash(t *testing.T) {
	b := newBuilder(t)
	public := b.alice.saveMessage()
	b.assignBob("red", "red")
	b.alice.saveGroupMessage("", "main")
	own := b.bob.saveGroupMessage("red", "red")
	b.advance(time.Second)
	b.killOwner()
	b.resumeAll()
	b.bob.readPage(protocol.HistoryQuery{}, 0, public, own)
	b.advance(time.Second)
	b.alice.enterGroup("blue")
	b.bob.enterGroup("blue")

	result := b.finishRun()
	require.Empty(t, result.Violations)
	require.Equal(t, 5, result.Checks[checkGroups-1].CaseCount)
}
