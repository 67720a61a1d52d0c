package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

type byIdentity = map[string]protocol.Attributes

var (
	memberGrants = protocol.Grants{
		Attributes: protocol.AttributeGrants{Own: []string{"hand", "name"}, Others: []string{"hand"}, Room: []string{"slide"}}, Groups: []string{"blue"},
	}
	studentRole  = protocol.Attributes{"role": "student"}
	raiseHand    = protocol.AttributeChange{Participants: byIdentity{"alice": {"hand": "up"}}}
	recorderJoin = protocol.Event{
		Type: protocol.EventJoined, Identity: "recorder", IsHidden: true,
		Participant: &protocol.Participant{Identity: "recorder", Kind: protocol.ParticipantRecorder},
	}
)

// saveAttributes requests one change, and makes the cluster save another.
func (m *member) saveAttributes(requested, saved protocol.AttributeChange) {
	m.requestID++
	request := protocol.Request{ID: m.requestID, Action: protocol.ActionSetAttributes, Attributes: &requested}
	m.record.RecordRequested(request)
	m.send(protocol.ClientMessage{Request: &request})
	m.roomInfo.Attributes = setValues(m.roomInfo.Attributes, saved.Room)
	for identity, values := range saved.Participants {
		if target := m.state[identity]; target != nil {
			setAttributes(target, values, m.getSequence()+1)
		}
	}
	sequence := m.commit(protocol.Event{Type: protocol.EventAttributes, Identity: m.identity, RequestID: request.ID, Attributes: &saved})
	m.completeRequest(protocol.Outcome{RequestID: request.ID, Sequence: sequence})
}

func (b *builder) startRecording() {
	b.commit(protocol.Event{Type: protocol.EventSkipped})
	b.commit(protocol.Event{Type: protocol.EventRecording, IsRecording: true})
	b.roomInfo.IsRecording, b.hiddenParticipants = true, []protocol.Participant{*recorderJoin.Participant}
}

func newAttributeHistory(detail string, build func(b *builder)) invalidHistory {
	return invalidHistory{checks: []int{25}, detail: detail, build: build}
}

func newUngrantedHistory(key string, change protocol.AttributeChange) invalidHistory {
	return newAttributeHistory(fmt.Sprintf("sets the key %s without a grant", key), func(b *builder) { b.alice.saveAttributes(change, change) })
}

var attributeHistories = []invalidHistory{
	newUngrantedHistory("role", protocol.AttributeChange{Participants: byIdentity{"alice": {"role": "tutor"}}}),
	newUngrantedHistory("name", protocol.AttributeChange{Participants: byIdentity{"bob": {"name": "B"}}}),
	newUngrantedHistory("hand", protocol.AttributeChange{Room: protocol.Attributes{"hand": "up"}}),
	newAttributeHistory("differs from the change that was requested", func(b *builder) {
		b.alice.saveAttributes(protocol.AttributeChange{Participants: byIdentity{"alice": {"hand": "up"}, "bob": {"hand": ""}}}, raiseHand)
	}),
	newAttributeHistory(`"carol", who is not in the room`, func(b *builder) {
		change := protocol.AttributeChange{Participants: byIdentity{"carol": {"hand": "up"}}}
		b.alice.saveAttributes(change, change)
	}),
	newAttributeHistory("no request of a live session", func(b *builder) {
		b.bob.leave()
		b.commit(protocol.Event{Type: protocol.EventAttributes, Identity: "bob", RequestID: 2, Attributes: &protocol.AttributeChange{}})
	}),
	newAttributeHistory("the room has the attributes map[], but the events give map[slide:2]", func(b *builder) {
		change := protocol.AttributeChange{Room: protocol.Attributes{"slide": "2"}}
		b.alice.saveAttributes(change, change)
		b.roomInfo.Attributes = nil
	}),
	newAttributeHistory(`roster has "alice"`, func(b *builder) {
		b.alice.saveAttributes(raiseHand, raiseHand)
		b.state["alice"].AttributeSequences = nil
		b.join(history.ClientInfo{Identity: "carol"}).leave()
		b.state["alice"].AttributeSequences = map[string]uint64{"hand": 3}
	}),
	newAttributeHistory("joined with the attributes map[], expected map[role:student]", func(b *builder) {
		b.join(history.ClientInfo{Identity: "carol", Attributes: studentRole})
	}),
	{checks: []int{26}, detail: "told of a hidden participant", build: func(b *builder) {
		b.commit(protocol.Event{Type: protocol.EventSkipped, IsHidden: true})
		b.commit(protocol.Event{Type: protocol.EventRecording})
	}},
	{checks: []int{26}, detail: "recording mark is false, but the events give true", build: func(b *builder) {
		b.startRecording()
		b.roomInfo.IsRecording, b.hiddenParticipants = false, nil
	}},
	{checks: []int{26}, detail: "the store has 1 recorders, and the recording mark is false", build: func(b *builder) {
		b.hiddenParticipants = []protocol.Participant{*recorderJoin.Participant}
	}},
	{checks: []int{26}, detail: "without the recording mark", build: func(b *builder) {
		body := fmt.Sprintf(`{"type": "recording.started", "data": {"number": 1, "sequence": %d}}`, b.commit(protocol.Event{Type: protocol.EventSkipped}))
		b.recorder.RecordWebhook(roomName, history.Webhook{ID: "1", Body: body, IsAuthentic: true, IsAccepted: true})
	}},
}

func TestCorrectAttributesAndARecordingPassThroughACrash(t *testing.T) {
	b := newBuilder(t)
	b.alice.saveAttributes(raiseHand, raiseHand)
	b.startRecording()
	b.killOwner()
	b.resumeAll()
	saved := protocol.AttributeChange{Room: protocol.Attributes{"slide": "2"}, Participants: byIdentity{"bob": {"name": "B"}, "alice": {"hand": "up"}}}
	requested := saved.Clone()
	requested.Participants["has left"] = protocol.Attributes{"hand": ""}
	b.bob.saveAttributes(requested, saved)

	result := b.finishRun()
	require.Empty(t, result.Violations)
	require.Equal(t, map[string]uint64{"hand": 3}, b.state["alice"].AttributeSequences)
	require.Equal(t, 2, result.Checks[checkAttributes-1].CaseCount)
	require.Equal(t, 2, result.Checks[checkHidden-1].CaseCount)
}
