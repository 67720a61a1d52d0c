package checker

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// webhookBody follows docs/webhooks.md.
type webhookBody struct {
	Type string
	Data struct {
		Number, Sequence uint64
		SessionID        string `json:"session_id"`
		Track            protocol.Track
	}
}

func (c *roomChecker) checkWebhooks() {
	firstCopies, summaries := map[uint64]history.Webhook{}, map[uint64][]string{}
	var lastAcceptedNumber uint64
	for _, webhook := range c.Webhooks {
		var body webhookBody
		err := json.Unmarshal([]byte(webhook.Body), &body)
		c.expect(Webhooks, err == nil && webhook.IsAuthentic, webhook.At, "webhook %s is malformed or has an invalid signature", webhook.Body)
		number := body.Data.Number
		if first, isRepeated := firstCopies[number]; isRepeated {
			c.expect(Webhooks, first.ID == webhook.ID && first.Body == webhook.Body, webhook.At, "webhook %+v repeats the number of %+v", webhook, first)
		} else {
			firstCopies[number] = webhook
			c.expect(Webhooks, number == lastAcceptedNumber+1, webhook.At, "webhook %d arrived when %d was the last one accepted", number, lastAcceptedNumber)
		}
		if webhook.IsAccepted && number > lastAcceptedNumber {
			lastAcceptedNumber = number
			summaries[body.Data.Sequence] = append(summaries[body.Data.Sequence], summarizeWebhook(body.Type, body.Data.SessionID, body.Data.Track.ID))
		}
	}
	c.result.Totals["webhooks"] += len(firstCopies)
	for _, entry := range c.listEntries() {
		expected := listWebhooks(c.rosters[entry.Sequence-1][entry.Identity], c.rosters[entry.Sequence][entry.Identity])
		actual := slices.Sorted(slices.Values(summaries[entry.Sequence]))
		if !c.expect(Webhooks, slices.Equal(actual, expected), entry.seenAt, "event %+v has the webhooks %q, expected %q", entry.Event, actual, expected) {
			return
		}
	}
}

func summarizeWebhook(webhookType, sessionID, trackID string) string {
	return fmt.Sprintf("%s %s %s", webhookType, sessionID, trackID)
}

// listWebhooks returns the sorted summaries for a participant's change. An absent participant is the zero value.
func listWebhooks(before, after protocol.Participant) (summaries []string) {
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
			summaries = append(summaries, summarizeWebhook("track.muted", after.SessionID, track.ID))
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
