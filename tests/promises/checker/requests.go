package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

var actionsByEventType = map[protocol.EventType]protocol.Action{
	protocol.EventPublished: protocol.ActionPublish, protocol.EventUnpublished: protocol.ActionUnpublish,
	protocol.EventMuted: protocol.ActionMute, protocol.EventUnmuted: protocol.ActionUnmute,
	protocol.EventSubscribed: protocol.ActionSubscribe, protocol.EventUnsubscribed: protocol.ActionUnsubscribe,
	protocol.EventLeft: protocol.ActionLeave,
}

func isResultOf(event protocol.Event, request protocol.Request) bool {
	if event.RequestID != request.ID || actionsByEventType[event.Type] != request.Action {
		return false
	}
	if request.Track != nil {
		return event.Track.ID == request.Track.ID && event.Track.Kind == request.Track.Kind && (event.Track.Muted || !request.Track.Muted)
	}
	return event.TrackID == request.TrackID
}

// checkJoinOutcomes leaves the refusals that moderation can cause to checkAdmission.
func (c *roomChecker) checkJoinOutcomes() {
	for _, session := range c.Sessions {
		isExpected := slices.Contains([]protocol.ErrorCode{"", protocol.CodeBanned, protocol.CodeTokenRevoked}, protocol.ErrorCode(session.JoinError))
		c.expect(RequestOutcome, isExpected || c.isRemovedDuringJoin(session), session.Join.End, "the join of %s failed with %q", session.Identity, session.JoinError)
	}
}

// collectRequestEvents returns the sequence of the event of each request id of session.
func (c *roomChecker) collectRequestEvents(session *history.Session) map[uint64]uint64 {
	sequences := map[uint64]uint64{}
	for _, entry := range c.listEntries() {
		needsRequest := actionsByEventType[entry.Type] != "" && (entry.Type != protocol.EventLeft || entry.Reason == protocol.CodeSessionLeft)
		if !needsRequest || c.findSession(entry) != session {
			continue
		}
		isRequested := slices.ContainsFunc(session.Requests, func(request history.Timed[protocol.Request]) bool { return isResultOf(entry.Event, request.Value) })
		c.expect(ExactlyOnce, isRequested, entry.seenAt, "event %+v matches no request", entry.Event)
		c.expect(ExactlyOnce, sequences[entry.RequestID] == 0, entry.seenAt, "request %d of %s has the events %d and %d", entry.RequestID, session.Identity, sequences[entry.RequestID], entry.Sequence)
		sequences[entry.RequestID] = entry.Sequence
	}
	return sequences
}

func (c *roomChecker) checkRequests(session *history.Session) {
	sequences := c.collectRequestEvents(session)
	outcomes := slices.Clone(session.Outcomes)
	for _, received := range session.Received {
		if outcome := received.Value.Outcome; outcome != nil && (outcome.Error == nil || outcome.Error.Code != protocol.CodeRetry) {
			outcomes = append(outcomes, history.Timed[protocol.Outcome]{At: received.At, Value: *outcome})
		}
	}
	for _, outcome := range outcomes {
		id := outcome.Value.RequestID
		switch {
		case outcome.Value.Error != nil:
			c.expect(RequestOutcome, sequences[id] == 0, outcome.At, "request %d of %s was rejected with %v, but has event %d", id, session.Identity, outcome.Value.Error, sequences[id])
		case outcome.Value.Sequence != 0:
			c.expect(Durability, sequences[id] == outcome.Value.Sequence, outcome.At,
				"request %d of %s was acknowledged at sequence %d, but has event %d", id, session.Identity, outcome.Value.Sequence, sequences[id])
		default: // The outcome of a leave has no sequence if a refused resume implied it.
			c.expect(Durability, sequences[id] != 0, outcome.At, "request %d of %s was acknowledged, but has no event", id, session.Identity)
		}
	}
	c.result.Totals["completed requests"] += len(session.Outcomes)
	if session.FinalRoster == nil {
		return
	}
	for _, request := range session.Requests {
		hasOutcome := slices.ContainsFunc(session.Outcomes, func(outcome history.Timed[protocol.Outcome]) bool { return outcome.Value.RequestID == request.Value.ID })
		c.expect(RequestOutcome, hasOutcome, request.At, "request %+v of %s has no outcome", request.Value, session.Identity)
	}
}
