package checker

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// An attribute change is an event, so the other checks cover its order, its durability and its single effect. This
// file checks its content and its grants, the attributes of a join, and those of every roster.

// setValues returns a copy of current with values, whose empty ones delete their keys.
func setValues(current, values protocol.Attributes) protocol.Attributes {
	merged := maps.Collect(maps.All(current))
	maps.Copy(merged, values)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
	return merged
}

// listValues returns the attributes of participant together with its name.
func listValues(participant *protocol.Participant) protocol.Attributes {
	return setValues(participant.Attributes, protocol.Attributes{protocol.NameKey: participant.Name})
}

// setAttributes replaces the maps of participant, which it shares with records.
func setAttributes(participant *protocol.Participant, values protocol.Attributes, sequence uint64) {
	before, sequences := listValues(participant), map[string]uint64{}
	after := setValues(before, values)
	for key, value := range after {
		if value != before[key] {
			sequences[key] = sequence
		} else if earlier, wasSet := participant.AttributeSequences[key]; wasSet {
			sequences[key] = earlier
		}
	}
	participant.Name = after[protocol.NameKey]
	delete(after, protocol.NameKey)
	participant.Attributes, participant.AttributeSequences = after, sequences
}

func hasSameAttributes(a, b *protocol.Participant) bool {
	return maps.Equal(listValues(a), listValues(b)) && maps.Equal(a.AttributeSequences, b.AttributeSequences)
}

// applyAttributeEntry replaces the rest of applyEntry, because attributes change no media.
func (p *replay) applyAttributeEntry(entry *logEntry) {
	p.findings.countCase(checkAttributes)
	entry.client = p.room.findClient(p.state[entry.Identity])
	p.requestChecker.linkRequest(entry)
	p.checkAttributeWebhook(entry)
	if p.exact {
		p.checkAttributeAuthor(entry)
	}
	p.info.Attributes = setValues(p.info.Attributes, entry.Attributes.Room)
	for identity, values := range entry.Attributes.Participants {
		if target := p.state[identity]; target != nil {
			setAttributes(target, values, entry.Sequence)
		} else if p.exact {
			p.findings.reportViolation(checkAttributes, entry.client, evidence{entry.seen}, "event %d sets attributes of %q, who is not in the room", entry.Sequence, identity)
		}
	}
}

// checkAttributeAuthor needs the exact state before entry.
func (p *replay) checkAttributeAuthor(entry *logEntry) {
	if entry.Identity != "" && (p.state[entry.Identity] == nil || entry.RequestID == 0) {
		p.findings.reportViolation(checkAttributes, entry.client, evidence{entry.seen}, "event %d is no request of a live session of its author %q", entry.Sequence, entry.Identity)
	}
	if entry.request == nil {
		return
	}
	requested, saved := entry.request.Attributes, entry.Attributes
	expected := maps.Clone(requested.Participants)
	maps.DeleteFunc(expected, func(identity string, values protocol.Attributes) bool {
		return p.state[identity] == nil && len(setValues(nil, values)) == 0
	})
	if !maps.Equal(requested.Room, saved.Room) || !maps.EqualFunc(expected, saved.Participants, maps.Equal) {
		p.findings.reportViolation(checkAttributes, entry.client, evidence{entry.request.firstSent, entry.seen}, "event %d differs from the change that was requested", entry.Sequence)
	}
	grants := entry.client.getGrantsBefore(entry.Sequence).Attributes
	checkKeys := func(values protocol.Attributes, grantedKeys []string) {
		for key := range values {
			if !slices.Contains(grantedKeys, key) {
				p.findings.reportViolation(checkAttributes, entry.client, evidence{entry.seen}, "event %d sets the key %s without a grant", entry.Sequence, key)
			}
		}
	}
	checkKeys(saved.Room, grants.Room)
	for identity, values := range saved.Participants {
		if identity == entry.Identity {
			checkKeys(values, grants.Own)
		} else {
			checkKeys(values, grants.Others)
		}
	}
}

// getGrantsBefore needs the lifecycle of c up to sequence.
func (c *client) getGrantsBefore(sequence uint64) protocol.Grants {
	grants := c.getJoinWelcome().Grants
	for _, entry := range c.lifecycle {
		if entry.Grants != nil && entry.Sequence < sequence {
			grants = *entry.Grants
		}
	}
	return grants
}

// checkJoinAttributes requires the token's attributes, and otherwise those that were set during the replaced session.
// replaced is the zero value if there is none.
func (p *replay) checkJoinAttributes(entry *logEntry, replaced protocol.Participant) {
	if entry.Participant == nil || entry.client == nil || !p.exact {
		return
	}
	inherited := protocol.Attributes{}
	for key := range replaced.AttributeSequences {
		inherited[key] = replaced.Attributes[key]
	}
	expected := setValues(setValues(nil, inherited), entry.client.Attributes)
	if len(expected) > 0 {
		p.findings.countCase(checkAttributes)
	}
	if !maps.Equal(expected, entry.Participant.Attributes) {
		p.findings.reportViolation(checkAttributes, entry.client, evidence{entry.seen}, "it joined with the attributes %v, expected %v", entry.Participant.Attributes, expected)
	}
}

// checkAttributeWebhook expects the nodes' default --webhook-attributes.
func (p *replay) checkAttributeWebhook(entry *logEntry) {
	var expected []string
	for _, values := range entry.Attributes.Participants {
		if _, isRenamed := values[protocol.NameKey]; isRenamed {
			expected = []string{summarizeWebhook("attributes.changed", p.state.copyParticipant(entry.Identity).SessionID, "")}
		}
	}
	p.compareWebhooks(entry, expected)
}

// checkRoomInfo compares what a snapshot has of the room itself with the events up to its sequence.
func (p *replay) checkRoomInfo(snapshot snapshot) {
	actual := snapshot.info
	if actual == nil {
		return
	}
	if !maps.Equal(actual.Attributes, p.info.Attributes) {
		p.findings.reportViolation(checkAttributes, nil, evidence{snapshot.record}, "the room has the attributes %v, but the events give %v", actual.Attributes, p.info.Attributes)
	}
	if !maps.Equal(actual.Groups, p.info.Groups) {
		p.findings.reportViolation(checkGroups, nil, evidence{snapshot.record}, "the room has the groups %v, but the events give %v", actual.Groups, p.info.Groups)
	}
	if actual.IsRecording != p.info.IsRecording {
		p.findings.reportViolation(checkHidden, nil, evidence{snapshot.record}, "the room's recording mark is %t, but the events give %t", actual.IsRecording, p.info.IsRecording)
	}
}
