package checker

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

var eventTypesByAction = map[protocol.Action]protocol.EventType{
	protocol.ActionPublish:       protocol.EventPublished,
	protocol.ActionUnpublish:     protocol.EventUnpublished,
	protocol.ActionMute:          protocol.EventMuted,
	protocol.ActionUnmute:        protocol.EventUnmuted,
	protocol.ActionSubscribe:     protocol.EventSubscribed,
	protocol.ActionUnsubscribe:   protocol.EventUnsubscribed,
	protocol.ActionSetAttributes: protocol.EventAttributes,
	protocol.ActionEnterGroup:    protocol.EventGroups,
	protocol.ActionLeave:         protocol.EventLeft,
}

func (c *client) listRequests() []*request {
	return slices.SortedFunc(maps.Values(c.requests), func(a, b *request) int { return cmp.Compare(a.ID, b.ID) })
}

func (q *request) matchesEvent(event *protocol.Event, isMutedByModerator bool) bool {
	if q.Action == protocol.ActionSend {
		return q.matchesMessage(event)
	}
	if q.Action == protocol.ActionPublish && q.Track != nil {
		expected := *q.Track
		expected.Muted = expected.Muted || isMutedByModerator && event.Track != nil && event.Track.Muted
		return event.Type == protocol.EventPublished && reflect.DeepEqual(&expected, event.Track)
	}
	return event.Type == eventTypesByAction[q.Action] && event.TrackID == q.TrackID
}

// findOutcome returns the first acknowledgement, or the first final refusal, on the wire, or nil.
func (q *request) findOutcome(acknowledged bool) *history.Record {
	for _, record := range q.outcomes {
		if (record.Received.Outcome.Error == nil) == acknowledged {
			return record
		}
	}
	return nil
}

// requestChecker checks the outcome and the order of each client's requests.
type requestChecker struct {
	room     *room
	findings *findings
}

// linkRequest checks that entry is the only effect of a request that its client sent.
func (k *requestChecker) linkRequest(entry *logEntry) {
	c := entry.client
	if c == nil {
		return
	}
	if entry.RequestID == 0 {
		if getTrackID(entry.Event) != "" {
			k.findings.reportViolation(checkStateKept, c, evidence{entry.seen}, "event %s changes its state without a request", formatJSON(entry.Event))
		}
		return
	}
	k.findings.countCase(checkNoDuplicate)
	switch q := c.requests[entry.RequestID]; {
	case q == nil || getTime(q.firstSent) > entry.seen.Time || !q.matchesEvent(entry.Event, k.room.commands.hasCommand(c.Identity, history.Mute, interval{0, entry.seen.Time})):
		k.findings.reportViolation(checkAcknowledged, c, evidence{entry.seen}, "event %s matches no request that was sent", formatJSON(entry.Event))
	case q.entry != nil:
		k.findings.reportViolation(checkNoDuplicate, c, evidence{q.firstSent, q.entry.seen, entry.seen},
			"request %d took effect at sequences %d and %d", q.ID, q.entry.Sequence, entry.Sequence)
	default:
		q.entry, entry.request = entry, q
	}
}

func (k *requestChecker) checkRequests(c *client) {
	for _, q := range c.listRequests() {
		for _, record := range q.outcomes {
			if refusal := record.Received.Outcome.Error; refusal == nil {
				k.checkAcknowledgement(c, q, record)
			} else if q.entry != nil {
				k.findings.reportViolation(checkOutcomes, c, evidence{q.firstSent, q.entry.seen, record},
					"request %d was refused with %s but took effect at sequence %d", q.ID, refusal.Code, q.entry.Sequence)
			}
		}
		k.checkReportedOutcome(c, q)
	}
}

func (k *requestChecker) checkAcknowledgement(c *client, q *request, record *history.Record) {
	k.findings.countCase(checkAcknowledged)
	sequence, epoch := record.Received.Outcome.Sequence, record.Received.Epoch
	switch entry := c.log.entries[sequence]; {
	case entry == nil:
		k.findings.reportViolation(checkAcknowledged, c, evidence{q.firstSent, record},
			"request %d was acknowledged at sequence %d, where the final order has no event", q.ID, sequence)
	case entry != q.entry:
		k.findings.reportViolation(checkAcknowledged, c, evidence{q.firstSent, record, entry.seen},
			"request %d was acknowledged at sequence %d, where the final order has %s", q.ID, sequence, formatJSON(entry.Event))
	default:
		epoch = min(epoch, entry.Epoch)
	}
	k.checkFenced(c, q.firstSent, record, epoch)
}

// checkFenced checks that no client had seen an epoch above the committing one when a change was sent.
func (k *requestChecker) checkFenced(c *client, sent, acknowledgement *history.Record, epoch int64) {
	later := k.room.findLaterEpoch(epoch)
	if later == nil || sent == nil {
		return
	}
	k.findings.countCase(checkFence)
	if later.Time < sent.Time {
		k.findings.reportViolation(checkFence, c, evidence{later, sent, acknowledgement},
			"a change first sent after epoch %d was seen was acknowledged under epoch %d", getShownEpoch(later), epoch)
	}
}

// checkReportedOutcome compares what the SDK told the application with what arrived on the wire.
func (k *requestChecker) checkReportedOutcome(c *client, q *request) {
	k.findings.countCase(checkOutcomes)
	records := slices.Concat(evidence{q.requested, q.firstSent, q.completed}, q.outcomes)
	if q.completed == nil || q.completed.Outcome.Error != nil && !q.completed.Outcome.Error.IsFinal() {
		if q.requested.Time <= k.room.quiet.start && c.isOpenAt(k.room.quiet.end) {
			k.findings.reportViolation(checkOutcomes, c, records, "request %d (%s) has no final outcome", q.ID, q.Action)
		}
		return
	}
	reported := q.completed.Outcome
	if reported.Error != nil {
		if q.firstSent != nil && q.findOutcome(false) == nil {
			k.findings.reportViolation(checkOutcomes, c, records, "request %d was reported as refused with %s, but no node refused it", q.ID, reported.Error.Code)
		}
		return
	}
	acknowledgement := q.findOutcome(true)
	isConfirmed := acknowledgement != nil && acknowledgement.Received.Outcome.Sequence == reported.Sequence
	if refusal := c.findFinalError(); q.Action == protocol.ActionLeave && refusal != nil {
		isConfirmed = isConfirmed || refusal.Received.Error.Code == protocol.CodeSessionLeft
	}
	if !isConfirmed {
		k.findings.reportViolation(checkOutcomes, c, records, "request %d was reported as saved at sequence %d, but no node acknowledged that", q.ID, reported.Sequence)
	}
}
