package checker

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

const muteSourcePrefix = " by "

// webhookBody follows docs/webhooks.md.
type webhookBody struct {
	Type string
	Data struct {
		Number, Sequence uint64
		SessionID        string `json:"session_id"`
		Track            protocol.Track
		MutedBy          string `json:"muted_by"`
	}
}

// checkWebhookOrder checks the signatures, numbers and repetitions of the webhooks of a room that had one instance.
// It returns the sorted summaries of the accepted ones by the sequence of their event.
func (k *logChecker) checkWebhookOrder() (summaries map[uint64][]string) {
	firstCopies, summaries := map[uint64]*history.Record{}, map[uint64][]string{}
	var lastAcceptedNumber uint64
	for _, record := range k.room.webhooks {
		k.findings.countCase(checkWebhooks)
		webhook := record.Webhook
		var body webhookBody
		if err := json.Unmarshal([]byte(webhook.Body), &body); err != nil || !webhook.IsAuthentic {
			k.findings.reportViolation(checkWebhooks, nil, evidence{record}, "webhook %q is malformed or has an invalid signature", webhook.ID)
		}
		number, sequence := body.Data.Number, body.Data.Sequence
		if first := firstCopies[number]; first == nil {
			firstCopies[number] = record
			if number != lastAcceptedNumber+1 {
				k.findings.reportViolation(checkWebhooks, nil, evidence{record}, "webhook %d arrived when %d was the last one accepted", number, lastAcceptedNumber)
			}
		} else if first.Webhook.ID != webhook.ID || first.Webhook.Body != webhook.Body {
			k.findings.reportViolation(checkWebhooks, nil, evidence{first, record}, "two different webhooks have the number %d", number)
		}
		if webhook.IsAccepted && number > lastAcceptedNumber {
			lastAcceptedNumber = number
			summaries[sequence] = append(summaries[sequence], summarizeWebhook(body.Type, body.Data.SessionID, body.Data.Track.ID)+describeMuteSource(body.Data.MutedBy))
			slices.Sort(summaries[sequence])
		}
	}
	return summaries
}

// checkEventWebhooks takes the participant of entry before it, and needs the state after it.
func (p *replay) checkEventWebhooks(entry *logEntry, before protocol.Participant) {
	expected := listWebhooks(before, p.state.copyParticipant(entry.Identity), entry.Type)
	if entry.Sequence == 1 && entry.Type == protocol.EventJoined {
		expected = append(expected, summarizeWebhook("room.started", "", ""))
		slices.Sort(expected)
	}
	p.compareWebhooks(entry, expected)
}

func (p *replay) compareWebhooks(entry *logEntry, expected []string) {
	if !p.room.run.Settings.HasWebhooks || !p.exact || entry.seen.Time > p.room.quiet.start {
		return
	}
	p.findings.countCase(checkWebhooks)
	isMatch := func(actual, expected string) bool {
		return actual == expected || p.room.run.Settings.StartsUnfinalized && strings.HasPrefix(expected, actual+muteSourcePrefix)
	}
	if actual := p.webhookSummaries[entry.Sequence]; !slices.EqualFunc(actual, expected, isMatch) {
		p.findings.reportViolation(checkWebhooks, entry.client, evidence{entry.seen}, "event %d has the webhooks %q, expected %q", entry.Sequence, actual, expected)
	}
}

func summarizeWebhook(webhookType, sessionID, trackID string) string {
	return fmt.Sprintf("%s %s %s", webhookType, sessionID, trackID)
}

func describeMuteSource(source string) string {
	if source == "" {
		return ""
	}
	return muteSourcePrefix + source
}

var muteSourceByEventType = map[protocol.EventType]string{protocol.EventMuted: "user", protocol.EventModeratorMuted: "moderator"}

// listWebhooks returns the sorted summaries for a participant's change. An absent participant is the zero value.
func listWebhooks(before, after protocol.Participant, cause protocol.EventType) (summaries []string) {
	if before.SessionID != after.SessionID && before.SessionID != "" {
		summaries = append(summaries, summarizeWebhook("participant.left", before.SessionID, ""))
	}
	if before.SessionID != after.SessionID && after.SessionID != "" {
		summaries = append(summaries, summarizeWebhook("participant.joined", after.SessionID, ""))
	}
	removed := map[string]protocol.Track{}
	for _, track := range before.Tracks {
		removed[track.ID] = track
	}
	for _, track := range after.Tracks {
		switch previous, existed := removed[track.ID]; {
		case !existed:
			summaries = append(summaries, summarizeWebhook("track.published", after.SessionID, track.ID))
		case track.Muted && !previous.Muted:
			summaries = append(summaries, summarizeWebhook("track.muted", after.SessionID, track.ID)+describeMuteSource(muteSourceByEventType[cause]))
		case !track.Muted && previous.Muted:
			summaries = append(summaries, summarizeWebhook("track.unmuted", after.SessionID, track.ID))
		}
		delete(removed, track.ID)
	}
	for trackID := range removed {
		summaries = append(summaries, summarizeWebhook("track.unpublished", before.SessionID, trackID))
	}
	slices.Sort(summaries)
	return summaries
}
