package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// sessionChecker checks the join, the resumes and the end of each session.
type sessionChecker struct {
	room       *room
	findings   *findings
	faultModel *faultModel
}

// checkSession checks how the session of c resumed and ended.
func (k *sessionChecker) checkSession(c *client) {
	k.checkResumes(c)
	k.checkLifecycleEvents(c)
	k.checkSessionEnd(c)
	k.checkEndReason(c)
	for _, absence := range k.faultModel.findAbsences(c) {
		k.checkExpiryDeadline(c, absence)
	}
}

func (k *sessionChecker) checkResumes(c *client) {
	join, end := c.getJoinWelcome(), c.findEndEvent()
	for _, record := range c.received {
		welcome, hello := record.Received.Welcome, c.connections[record.Generation].hello
		if welcome == nil || welcome == join {
			continue
		}
		k.findings.countCase(checkSameSession)
		k.findings.countCase(checkNoRejoin)
		if welcome.SessionID != join.SessionID || welcome.Identity != c.Identity || welcome.Room != join.Room || welcome.RoomInstance != join.RoomInstance {
			k.findings.reportViolation(checkSameSession, c, evidence{c.attachments[0].welcome, hello, record},
				"session %s of room instance %d resumed as session %s of %q in room %q, instance %d",
				join.SessionID, join.RoomInstance, welcome.SessionID, welcome.Identity, welcome.Room, welcome.RoomInstance)
		}
		if end != nil && welcome.Sequence >= end.Sequence {
			k.findings.reportViolation(checkExpiry, c, evidence{end.seen, hello, record}, "a resume was accepted after the session ended at sequence %d", end.Sequence)
		}
	}
}

// findEndEvent returns the event that removed or replaced the session, or nil.
func (c *client) findEndEvent() *logEntry {
	for _, entry := range c.lifecycle {
		if entry.Type == protocol.EventLeft || entry.client != c {
			return entry
		}
	}
	return nil
}

// findFinalError returns the first final error that a node sent to c, or nil. It ignores a connection
// that a later one had displaced.
func (c *client) findFinalError() *history.Record {
	for _, record := range c.received {
		isDisplaced := c.hasJoined() && record.Generation != c.getLastAttachment().hello.Generation && c.connections[record.Generation].hello.Time < c.getLastAttachment().getStart()
		if err := record.Received.Error; err != nil && err.IsFinal() && !isDisplaced {
			return record
		}
	}
	return nil
}

func (k *sessionChecker) checkLifecycleEvents(c *client) {
	for _, entry := range c.lifecycle {
		if entry.Participant != nil && entry.client == c && entry.Sequence > c.getJoinWelcome().Sequence {
			k.findings.reportViolation(checkNoRejoin, c, evidence{c.attachments[0].welcome, entry.seen}, "the session joined again at sequence %d", entry.Sequence)
		}
	}
	end := c.findEndEvent()
	if end == nil || end.request != nil || end.command != nil || k.isReplacedBy(c, end.seen.Time) && (end.Type == protocol.EventReplaced || c.closed == nil) {
		return
	}
	absence := k.findFinalAbsence(c)
	records := evidence{c.getLastAttachment().welcome, end.seen}
	if absence.duration() < k.room.run.Settings.ResumeWindow || end.Reason != protocol.CodeSessionExpired {
		k.findings.reportViolation(checkNoRejoin, c, records, "event %s ended a session that was absent for only %v", formatJSON(end.Event), absence.duration())
		return
	}
	k.findings.countCase(checkExpiry)
	if elapsed := end.seen.Time - absence.start; elapsed < k.room.run.Settings.ResumeWindow {
		k.findings.reportViolation(checkExpiry, c, records, "the session expired %v after its disconnect, expected at least %v", elapsed, k.room.run.Settings.ResumeWindow)
	}
}

// isReplacedBy reports whether a later client with the identity of c had called Join by the given time.
func (k *sessionChecker) isReplacedBy(c *client, at history.Time) bool {
	return slices.ContainsFunc(k.room.clients[c.number:], func(other *client) bool {
		return other.Identity == c.Identity && other.joinCall.Time <= at
	})
}

// findFinalAbsence returns the period from the last disconnect of c until it could reach the cluster
// again. It has no end if the application gave the session up within the resume window.
func (k *sessionChecker) findFinalAbsence(c *client) interval {
	sinceAttached := interval{c.getLastAttachment().getStart(), c.end}
	absence := interval{c.end, c.end}
	for _, outage := range slices.Backward(c.outages.intersect(sinceAttached)) {
		// The SDK notices a switch of networks only some time after it.
		if outage.end+observationMargin >= absence.start {
			absence = interval{outage.start, outage.start}
		}
	}
	window := interval{absence.start, absence.start + k.room.run.Settings.ResumeWindow}
	if getTime(c.departure) <= window.end {
		return interval{absence.start, never}
	}
	unreachable := slices.Clone(c.disconnected)
	if !c.hasReplyIn(window) {
		unreachable = append(unreachable, k.faultModel.findNodeFaults(c, isClientPartition)...)
	}
	for _, period := range unreachable {
		if period.overlaps(window) {
			absence.end = max(absence.end, period.end)
		}
	}
	return absence
}

func isClientPartition(fault history.Fault) bool {
	return slices.Contains(fault.From, history.FromClients)
}

// hasReplyIn reports whether c sent a hello and got a reply to it within period.
func (c *client) hasReplyIn(period interval) bool {
	return slices.ContainsFunc(c.received, func(record *history.Record) bool {
		return period.contains(interval{c.connections[record.Generation].hello.Time, record.Time})
	})
}

// checkSessionEnd checks that c is connected in the end, unless its session ended for a valid reason,
// and that a client whose session expired is told so.
func (k *sessionChecker) checkSessionEnd(c *client) {
	refusal := c.findFinalError()
	terminated := min(getTime(refusal), getTime(c.ended))
	isStuck := c.end >= k.room.quiet.end && c.outages.contains(interval{k.room.quiet.start, c.end})
	end := c.findEndEvent()
	isModerated := end != nil && end.command != nil && end.command.Start <= terminated
	if (terminated >= getTime(c.departure) || isModerated) && !isStuck || k.isReplacedBy(c, min(terminated, c.end)) {
		return
	}
	absence := k.findFinalAbsence(c)
	records := evidence{c.getLastAttachment().welcome, c.getLastAttachment().closed, refusal, c.ended, c.roster}
	switch {
	case absence.duration() < k.room.run.Settings.ResumeWindow:
		c.unrecovered = true
		k.findings.countCase(checkSameSession)
		k.findings.reportViolation(checkSameSession, c, records, "the session never resumed after its disconnect at %v, although it was absent for only %v",
			absence.start, absence.duration())
	case absence.end > k.room.quiet.start:
	case refusal == nil || !slices.Contains([]protocol.ErrorCode{protocol.CodeSessionExpired, protocol.CodeSessionNotFound}, refusal.Received.Error.Code):
		k.findings.reportViolation(checkExpiry, c, records, "after an absence of %v the session was neither resumed nor refused as expired", absence.duration())
	}
}

// checkEndReason checks that the SDK reported the reason that the log has for the end of the session.
func (k *sessionChecker) checkEndReason(c *client) {
	code, end := c.getEndCode(), c.findEndEvent()
	if code == protocol.CodeLeaveTimeout {
		k.checkLeaveTimeout(c)
		return
	}
	if code == "" || getTime(c.closed) <= c.ended.Time {
		return
	}
	if end == nil {
		// checkSessionEnd reports a session that ended without a leave.
		if getTime(c.departure) <= c.ended.Time && c.ended.Time < k.room.quiet.start && c.hasOtherClientUntil(k.room.quiet.end) {
			k.findings.reportViolation(checkOutcomes, c, evidence{c.ended}, "the SDK ended the session with %s, but no event ended it", code)
		}
		return
	}
	// A room forgets an expired session after some time.
	if expected := end.getEndReason(); code != expected && (code != protocol.CodeSessionNotFound || expected != protocol.CodeSessionExpired) {
		k.findings.reportViolation(checkOutcomes, c, evidence{end.seen, c.ended}, "the SDK ended the session with %s, but the log has the reason %s", code, expected)
	}
}

// checkExpiryDeadline checks that a stable owner ends a session that stays away.
func (k *sessionChecker) checkExpiryDeadline(c *client, absence interval) {
	limit := k.room.run.Settings.ResumeWindow + expiryTimeout
	stable, found := absence.subtract(k.faultModel.unstable).findLasting(limit)
	if !found {
		if absence.duration() >= limit {
			k.findings.countExemption(exemptLateExpiry)
		}
		return
	}
	k.findings.countCase(checkExpiry)
	period := interval{stable.start, stable.start + limit}
	end := c.findEndEvent()
	if end != nil && end.seen.Time <= period.end {
		return
	}
	if proof := k.findLiveSession(c, period); proof != nil || c.hasOtherClient(period) && (end != nil || c.isIn(k.room.audit.Audit.Participants)) {
		k.findings.reportViolation(checkExpiry, c, evidence{c.getLastAttachment().welcome, c.closed, proof},
			"the session was absent from %v and had not expired %v later", period.start, limit)
	}
}

// findLiveSession returns a welcome which shows that the owner of period still had the session of c
// after it, or nil.
func (k *sessionChecker) findLiveSession(c *client, period interval) *history.Record {
	for _, other := range c.log.clients {
		for _, attachment := range other.attachments {
			isSameOwner := getTime(k.room.findLaterEpoch(attachment.getEpoch()-1)) <= period.start
			if isSameOwner && attachment.hello.Time > period.end && (other == c || c.isIn(attachment.getWelcome().Participants)) {
				return attachment.welcome
			}
		}
	}
	return nil
}

func (c *client) isIn(participants []protocol.Participant) bool {
	return slices.ContainsFunc(participants, func(participant protocol.Participant) bool {
		return participant.SessionID == c.getJoinWelcome().SessionID
	})
}

// checkQuietConnection requires that c stays connected throughout the quiet period.
func (k *sessionChecker) checkQuietConnection(c *client) {
	if c.Lossy || c.end < k.room.quiet.end || c.outages.contains(k.room.quiet) {
		return // checkSessionEnd reports the last case
	}
	if reconnecting := c.findReconnectingStates().intersect(k.room.quiet); reconnecting.sumDurations() > 0 {
		k.findings.reportViolation(checkQuiet, c, evidence{c.getLastAttachment().welcome},
			"it was reconnecting from %v to %v, in the quiet period", reconnecting[0].start, reconnecting[0].end)
	}
}

// checkLeaveTimeout accepts the unknown outcome of a leave only after leaveTimeout of faults.
func (k *sessionChecker) checkLeaveTimeout(c *client) {
	k.findings.countCase(checkOutcomes)
	leaving := interval{getTime(c.departure), c.ended.Time}
	storeFaults := k.faultModel.findFaultPeriods(func(fault history.Fault) bool { return fault.StoreMember != "" })
	if available := leaving.subtract(c.explainedOutages, storeFaults).sumDurations(); leaving.duration() < leaveTimeout || available > observationMargin && !c.Lossy {
		k.findings.reportViolation(checkOutcomes, c, evidence{c.departure, c.ended}, "its leave ended with %s after %v, of which %v had no fault", protocol.CodeLeaveTimeout, leaving.duration(), available)
	}
}
