package checker

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

func (c *roomChecker) checkResumes(session *history.Session) {
	join := session.Welcomes[0].Value
	for _, welcome := range session.Welcomes[1:] {
		resume := welcome.Value
		isSame := resume.SessionID == join.SessionID && resume.Identity == session.Identity && resume.Room == c.Name && resume.RoomInstance == join.RoomInstance
		c.expect(Resume, isSame, welcome.At, "%s joined as %+v and resumed as %+v", session.Identity, join, resume)
	}
	expected := c.findLastSequenceBefore(session.Join.Start)
	c.expect(Durability, join.Sequence > expected, session.Join.End, "%s joined at sequence %d after a client saw %d", session.Identity, join.Sequence, expected)
	difference := c.rosters[join.Sequence].describeDifference(join.Participants)
	c.expect(Durability, difference == "", session.Join.End, "the join of %s at sequence %d has the roster difference %q", session.Identity, join.Sequence, difference)
}

// findEndEvent returns the event that removed session, or nil.
func (c *roomChecker) findEndEvent(session *history.Session) *logEntry {
	for _, entry := range c.listEntries() {
		isEnd := entry.Type == protocol.EventLeft || entry.Type == protocol.EventReplaced
		if isEnd && c.rosters[entry.Sequence-1][entry.Identity].SessionID == getSessionID(session) {
			return entry
		}
	}
	return nil
}

// checkSessionEnd relies on the workload: only a session that the application closes is away for
// longer than the resume window.
func (c *roomChecker) checkSessionEnd(session *history.Session) {
	end := c.findEndEvent(session)
	reason, endedAt := protocol.ErrorCode(""), c.run.Quiet.End
	if end != nil {
		reason, endedAt = end.Reason, end.seenAt
		if end.Type == protocol.EventReplaced {
			reason = protocol.CodeSessionReplaced
		}
		hasCause := end.requestedAt != 0 || reason == protocol.CodeSessionExpired && (session.ClosedAt != 0 || hasLeaveTimedOut(session))
		c.expect(Resume, hasCause, endedAt, "%s ended with %s at sequence %d, which nobody requested; its faults: %v", session.Identity, reason, end.Sequence, session.Faults)
	}
	if hasLeaveTimedOut(session) {
		c.checkLeaveTimeout(session, endedAt)
		return
	}
	if session.ClosedAt == 0 {
		if session.End != nil {
			c.expect(Resume, session.End.Value == string(reason), session.End.At, "the SDK ended %s with %q, but the log has the reason %q", session.Identity, session.End.Value, reason)
		}
		return
	}
	// A session that is closed in an outage may have lost its connection earlier.
	if reason == protocol.CodeSessionExpired && !c.listOutages().overlaps(session.ClosedAt, session.ClosedAt) {
		c.expect(Expiry, endedAt-session.ClosedAt >= resumeWindow, endedAt, "%s expired %v after its disconnect", session.Identity, endedAt-session.ClosedAt)
	}
	for _, stable := range c.listCommitOutages().listGaps(session.ClosedAt, endedAt) {
		c.expect(Expiry, stable.End-stable.Start <= expiryTimeout, stable.End, "%s, closed at %v, outlived the stable period %v", session.Identity, session.ClosedAt, stable)
	}
	c.expect(Expiry, end != nil, endedAt, "%s, closed at %v, never left", session.Identity, session.ClosedAt)
}

func hasLeaveTimedOut(session *history.Session) bool {
	return session.End != nil && session.End.Value == string(protocol.CodeLeaveTimeout)
}

// checkLeaveTimeout accepts the unknown outcome of a leave only after leaveTimeout of outages. The session
// must still end. endedAt is when it did, or the end of the run.
func (c *roomChecker) checkLeaveTimeout(session *history.Session, endedAt time.Duration) {
	timedOutAt := session.End.At
	available := append(c.listOutages(session), c.listStoreOutages()...).listGaps(session.LeftAt, timedOutAt).sumDurations()
	c.expect(RequestOutcome, session.LeftAt != 0 && timedOutAt-session.LeftAt >= leaveTimeout && available <= transitMargin, timedOutAt,
		"the leave of %s timed out after %v, with %v outside outages", session.Identity, timedOutAt-session.LeftAt, available)
	for _, stable := range c.listCommitOutages().listGaps(timedOutAt, endedAt) {
		c.expect(Expiry, stable.End-stable.Start <= expiryTimeout, stable.End, "%s, whose leave timed out at %v, outlived the stable period %v", session.Identity, timedOutAt, stable)
	}
}

// checkPresenceCauses requires a fault that is not harmless for each session that becomes reconnecting.
func (c *roomChecker) checkPresenceCauses() {
	var clusterFaults intervals
	for _, fault := range c.run.Faults {
		if !fault.IsHarmless {
			clusterFaults = append(clusterFaults, addRecoveryTime(fault.Interval))
		}
	}
	for _, entry := range c.listEntries() {
		if session := c.findSession(entry); session != nil && entry.Presence == protocol.PresenceReconnecting {
			hasCause := slices.Concat(clusterFaults, listClientOutages(session)).overlaps(c.findCommitBound(entry), entry.seenAt) || session.LeftAt != 0 && session.LeftAt < entry.seenAt
			c.expect(Presence, hasCause, entry.seenAt, "%s became reconnecting at sequence %d without a fault that explains it", session.Identity, entry.Sequence)
		}
	}
}

// findCommitBound returns the earliest time at which entry can have committed, given that the first session,
// which stays for the whole run, sees each event at once unless it has an outage.
func (c *roomChecker) findCommitBound(entry *logEntry) time.Duration {
	bound := entry.seenAt
	for _, outage := range slices.Backward(listClientOutages(c.Sessions[0])) {
		if outage.Start <= bound && bound <= outage.End {
			bound = outage.Start
		}
	}
	return bound
}

func (c *roomChecker) checkPresence(session *history.Session) {
	for _, fault := range session.Faults {
		if len(fault.Nodes) > 0 {
			continue // The client still reaches those nodes.
		}
		for _, stable := range c.listCommitOutages().listGaps(fault.Start, fault.End) {
			deadline := stable.Start + settleTimeout + transitMargin
			participant := c.rosters[c.findLastSequenceBefore(deadline)][session.Identity]
			if deadline <= stable.End && participant.SessionID == getSessionID(session) {
				c.expect(Presence, participant.Presence == protocol.PresenceReconnecting, deadline, "%s is %s although it is offline since %v", session.Identity, participant.Presence, fault.Start)
			}
		}
	}
}

func (c *roomChecker) checkAppliedEvents(session *history.Session) {
	previous := session.Welcomes[0].Value.Sequence
	for _, applied := range session.Applied {
		sequence := applied.Value.Sequence
		c.expect(ExactlyOnce, sequence > previous, applied.At, "%s applied event %d after %d", session.Identity, sequence, previous)
		c.expect(GaplessEvents, sequence <= previous+1, applied.At, "%s applied event %d after %d", session.Identity, sequence, previous)
		previous = sequence
	}
}

func (c *roomChecker) checkFinalState(session *history.Session) {
	if session.FinalRoster == nil {
		return
	}
	quiet, final := c.run.Quiet, c.rosters[c.lastSequence]
	difference := final.describeDifference(session.FinalRoster)
	c.expect(Convergence, difference == "", quiet.End, "%s has the final roster difference %q", session.Identity, difference)
	own := final[session.Identity]
	c.expect(Convergence, own.SessionID == getSessionID(session), quiet.End, "%s is open, but the room has the session %q", session.Identity, own.SessionID)
	c.expect(Presence, own.Presence != protocol.PresenceReconnecting, quiet.End, "%s is still reconnecting for the others", session.Identity)
	for _, state := range slices.Backward(session.States) {
		if state.At <= quiet.End {
			c.expect(Resume, state.Value == "connected" && state.At <= quiet.Start, state.At, "%s became %s, expected connected throughout the quiet period", session.Identity, state.Value)
			break
		}
	}
}
