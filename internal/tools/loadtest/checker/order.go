package checker

import (
	"cmp"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// checkRealTimeOrder checks that the log is a linearization of the joins and requests. Each accepted
// change names its own position, so one backward pass decides that without a search.
func (k *requestChecker) checkRealTimeOrder(log *eventLog) {
	var earliest *history.Record // the first copy or acknowledgement of any later sequence
	nextByClient := map[*client]*logEntry{}
	for _, entry := range slices.Backward(log.listEntries()) {
		sent, acknowledgement := entry.getOperation()
		if sent != nil {
			k.findings.countCase(checkRealTime)
			if getTime(earliest) < sent.Time {
				k.findings.reportViolation(checkRealTime, entry.client, evidence{earliest, sent, entry.seen},
					"the change at sequence %d was first sent after a later one had been acknowledged or seen", entry.Sequence)
			}
			// checkAcknowledgement covers the requests that have one.
			if entry.request == nil || acknowledgement == nil {
				k.checkFenced(entry.client, sent, cmp.Or(acknowledgement, entry.seen), entry.Epoch)
			}
		}
		for _, record := range []*history.Record{entry.seen, acknowledgement} {
			if getTime(record) < getTime(earliest) {
				earliest = record
			}
		}
		if entry.request == nil {
			continue
		}
		if next := nextByClient[entry.client]; next != nil && next.RequestID < entry.RequestID {
			k.findings.reportViolation(checkRealTime, entry.client, evidence{entry.seen, next.seen},
				"request %d is ordered before request %d", entry.RequestID, next.RequestID)
		}
		nextByClient[entry.client] = entry
	}
	for _, c := range log.clients {
		if last := log.findLastSeenBefore(c.joinCall.Time); last != nil && last.Sequence >= c.getJoinWelcome().Sequence && !c.Observer {
			k.findings.reportViolation(checkRealTime, c, evidence{last.seen, c.joinCall, c.attachments[0].welcome},
				"it joined at sequence %d after a client had seen %d", c.getJoinWelcome().Sequence, last.Sequence)
		}
		for _, q := range c.listRequests() {
			k.checkRefusalOrder(c, q)
		}
	}
}

// getOperation returns the first send and the first acknowledgement of the join, request or command that
// caused the event. Either may be nil.
func (e *logEntry) getOperation() (sent, acknowledgement *history.Record) {
	switch {
	case e.request != nil:
		return e.request.firstSent, e.request.findOutcome(true)
	case e.command != nil:
		return &history.Record{Time: e.command.Start, Kind: history.KindCommand, Command: e.command.Command}, e.command.reply
	case e.client != nil && e.Participant != nil && e.Sequence <= e.client.getJoinWelcome().Sequence:
		return e.client.firstHello, e.client.attachments[0].welcome
	default:
		return nil, nil
	}
}

// trackOperation is an input of trackModel.
type trackOperation int

const (
	createTrack trackOperation = iota
	removeTrack
	refuseTrack
)

// trackModel specifies the lifetime of one track. Its state counts the writes: the track exists
// after the first and before the second.
var trackModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, _ any) (bool, any) {
		switch input {
		case createTrack:
			return state == 0, 1
		case removeTrack:
			return state == 1, 2
		default:
			return state != 1, state
		}
	},
}

// checkRefusalOrder checks that a track_not_found refusal, which has no position in the log, can be
// linearized where the track does not exist. Refusals change nothing, so each is checked by itself
// and the search does not grow with the number of concurrent requests.
func (k *requestChecker) checkRefusalOrder(c *client, q *request) {
	refusal, track := q.findOutcome(false), k.room.tracks[q.TrackID]
	if refusal == nil || refusal.Received.Outcome.Error.Code != protocol.CodeTrackNotFound || q.firstSent == nil {
		return
	}
	isSubscription := q.Action == protocol.ActionSubscribe || q.Action == protocol.ActionUnsubscribe
	if track == nil || track.log != c.log || isSubscription == (track.publisher == c) {
		return
	}
	k.findings.countCase(checkRealTime)
	operations := []porcupine.Operation{
		{Input: createTrack, Call: int64(min(track.created.requested, track.created.seen)), Return: int64(track.created.seen)},
		{Input: removeTrack, Call: int64(min(track.removed.requested, track.removed.seen)), Return: int64(track.removed.seen)},
		{Input: refuseTrack, Call: int64(min(q.firstSent.Time, refusal.Time)), Return: int64(refusal.Time)},
	}
	if !porcupine.CheckOperations(trackModel, operations) {
		k.findings.reportViolation(checkRealTime, c, evidence{q.firstSent, refusal},
			"request %d was refused with track_not_found, but track %s existed since sequence %d", q.ID, q.TrackID, track.created.sequence)
	}
}
