package checker

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// checkLocalChoices checks that the SDK of c obeyed its user's mutes and leave without waiting for a node.
func (k *packetChecker) checkLocalChoices(c *client) {
	stopped := never
	if c.departure != nil && c.departure.Kind == history.KindLeaveCall {
		stopped = c.departure.Time + observationMargin
	}
	for _, record := range c.acceptedRuns {
		k.findings.countCase(checkPackets)
		if run := record.Packets; run.IsMuted {
			k.findings.reportViolation(checkPackets, c, evidence{record}, "the SDK sent numbers %d to %d of track %s, which its user had muted", run.First, run.Last, record.TrackID)
		} else if run.LastSent > stopped {
			k.findings.reportViolation(checkPackets, c, evidence{c.departure, record}, "the SDK sent track %s after its user had left", record.TrackID)
		}
	}
	for _, s := range c.listStreams() {
		if index := slices.IndexFunc(s.runs, func(record *history.Record) bool { return record.Packets.LastArrival > stopped }); index >= 0 {
			k.findings.reportViolation(checkPackets, c, evidence{c.departure, s.runs[index]}, "it received track %s after it had left", s.track.id)
		}
	}
}

// findDeclinedPeriods returns when a user's mute or unsubscribe was in effect, which does not wait for its commit.
func (s *stream) findDeclinedPeriods() intervalSet {
	periods, resubscribed := slices.Clone(s.track.muted), never
	for _, q := range slices.Backward(s.requests) {
		switch {
		case q.Action == protocol.ActionSubscribe:
			resubscribed = getTime(q.completed)
		case q.completed != nil && q.completed.Outcome.Error != nil:
			periods = append(periods, interval{q.requested.Time, q.completed.Time})
		default:
			periods = append(periods, interval{q.requested.Time, resubscribed})
		}
	}
	return mergeIntervals(periods...)
}

// findWithheldPeriods returns s.declined, and when the subscriber had no owner from which to learn of a new subscription.
func (s *stream) findWithheldPeriods() intervalSet {
	c, periods := s.subscriber, slices.Clone(s.declined)
	for _, subscription := range s.subscriptions {
		if start := subscription.start; start.sequence > c.getJoinWelcome().Sequence {
			periods = append(periods, c.outages.intersect(interval{start.seen, c.findApplied(start.sequence)})...)
		}
	}
	return mergeIntervals(periods...)
}

// findApplied returns when c applied the event at sequence, or never.
func (c *client) findApplied(sequence uint64) history.Time {
	i, found := slices.BinarySearchFunc(c.applied, sequence, func(record *history.Record, sequence uint64) int {
		return cmp.Compare(record.Event.Sequence, sequence)
	})
	if !found {
		return never
	}
	return c.applied[i].Time
}

// hasRejected reports whether the publisher's SDK refused to send a packet of run.
func (t *track) hasRejected(run *history.PacketRun) bool {
	return slices.ContainsFunc(t.listSentRuns(run.First, run.Last), func(sent *history.PacketRun) bool { return sent.Write == history.WriteRejected })
}
