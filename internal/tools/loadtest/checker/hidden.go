package checker

import (
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/protocol"
)

// No recorded client is hidden. The checker learns of hidden participants from the audit, the admin API and the
// webhooks, and its model of the room has only the visible ones.

func isHidden(participant protocol.Participant) bool {
	return participant.Kind != ""
}

func removeHidden(participants []protocol.Participant) []protocol.Participant {
	return slices.DeleteFunc(slices.Clone(participants), isHidden)
}

// redactHidden returns the events of the audit as every client must get them.
func redactHidden(events []protocol.Event) []protocol.Event {
	redacted := slices.Clone(events)
	for index, event := range events {
		if event.IsHidden && event.Message == nil && event.Attributes == nil {
			redacted[index] = protocol.Event{Sequence: event.Sequence, Epoch: event.Epoch, Type: protocol.EventSkipped}
		} else if event.IsHidden {
			redacted[index].Identity, redacted[index].RequestID, redacted[index].IsHidden = "", 0, false
		}
	}
	return redacted
}

// checkNoHiddenReceived checks everything on c's connections, whether or not its SDK has accepted it.
func (k *messageChecker) checkNoHiddenReceived(c *client) {
	revealsHidden := func(event protocol.Event) bool {
		return event.IsHidden || event.Participant != nil && isHidden(*event.Participant)
	}
	for _, record := range c.received {
		welcome := record.Received.Welcome
		if slices.ContainsFunc(record.Received.Events, revealsHidden) || welcome != nil && slices.ContainsFunc(welcome.Participants, isHidden) {
			k.findings.reportViolation(checkHidden, c, evidence{record}, "it was told of a hidden participant")
		}
	}
}

// checkAuditedRecorders requires the mark exactly while the store has a recorder, and a visible participant beside a hidden one.
func (k *messageChecker) checkAuditedRecorders() {
	audit, recorderCount, departingCount := k.room.audit.Audit, 0, 0
	for _, participant := range audit.Participants {
		if participant.Kind == protocol.ParticipantRecorder {
			k.findings.countCase(checkHidden)
			recorderCount++
			if participant.Succession == protocol.SuccessionStarted {
				departingCount++
			}
		}
	}
	if recorderCount > 1+min(departingCount, 1) || audit.Room.IsRecording != (recorderCount > 0) {
		k.findings.reportViolation(checkHidden, nil, evidence{k.room.audit}, "the store has %d recorders, and the recording mark is %t", recorderCount, audit.Room.IsRecording)
	}
	if len(audit.Participants) > 0 && len(removeHidden(audit.Participants)) == 0 {
		k.findings.reportViolation(checkHidden, nil, evidence{k.room.audit}, "hidden participants keep the room open")
	}
}

// checkRecordingAnnounced requires that the mark is set when a recorder joins at entry, or else by the next event.
func (p *replay) checkRecordingAnnounced(entry *logEntry) {
	if !slices.ContainsFunc(p.webhookSummaries[entry.Sequence], func(summary string) bool { return strings.HasPrefix(summary, "recording.started") }) {
		return
	}
	p.findings.countCase(checkHidden)
	if next := p.log.entries[entry.Sequence+1]; p.exact && !p.info.IsRecording && next != nil && !next.IsRecording {
		p.findings.reportViolation(checkHidden, nil, evidence{entry.seen, next.seen}, "a recorder joined at sequence %d without the recording mark", entry.Sequence)
	}
}
