package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func (k *sessionChecker) checkJoinOutcome(c *client) {
	k.findings.countCase(checkOutcomes)
	records := evidence{c.joinCall, c.joinReturn}
	switch {
	case k.isJoinAbandoned(c):
	case c.joinReturn == nil:
		k.findings.reportViolation(checkOutcomes, c, records, "the join never returned")
	case c.joinReturn.Error == nil:
		if !c.hasJoined() {
			k.findings.reportViolation(checkOutcomes, c, records, "the join succeeded without a welcome")
		}
	case c.findFinalError() == nil:
		k.findings.reportViolation(checkOutcomes, c, records, "the join failed without a final refusal: %v", c.joinReturn.Error)
	case !k.hasJoinEndedEarly(c) && !k.mayRefuseJoin(c):
		k.findings.reportViolation(checkOutcomes, c, records, "the join with a valid token was refused with %s", c.joinReturn.Error.Code)
	}
}

// mayRefuseJoin reports whether the error of the join of c can answer a valid token. checkAdmission judges a moderator's refusals.
func (k *sessionChecker) mayRefuseJoin(c *client) bool {
	code := c.joinReturn.Error.Code
	return code == protocol.CodeBanned || code == protocol.CodeTokenRevoked || code == protocol.CodeRoomFull && len(k.room.clients) > protocol.MaxBaseParticipants
}

func (k *sessionChecker) isJoinAbandoned(c *client) bool {
	return getTime(c.departure) <= min(getTime(c.joinReturn), k.room.quiet.start)
}

// hasJoinEndedEarly reports whether the join of c failed with a reason for which its session can have ended before the welcome arrived.
func (k *sessionChecker) hasJoinEndedEarly(c *client) bool {
	if c.joinReturn == nil || c.joinReturn.Error == nil {
		return false
	}
	joining := interval{c.joinCall.Time, c.joinReturn.Time}
	switch c.joinReturn.Error.Code {
	case protocol.CodeSessionExpired:
		return joining.duration() >= k.room.run.Settings.ResumeWindow
	case protocol.CodeSessionReplaced:
		return k.isReplacedBy(c, joining.end)
	case protocol.CodeSessionRemoved:
		return k.room.commands.hasCommand(c.Identity, history.Remove, joining)
	case protocol.CodeBanned:
		return k.room.commands.hasCommand(c.Identity, history.Ban, joining)
	default:
		return false
	}
}

// checkUnclaimedJoins requires, for each join event whose session no client holds, a join of its own that got no
// outcome or whose session ended before the welcome. Any other such event belongs to a refused or canceled join.
func (k *sessionChecker) checkUnclaimedJoins() {
	candidates := slices.DeleteFunc(slices.Clone(k.room.clients), (*client).hasJoined)
	for _, entry := range k.room.unclaimedJoins {
		k.findings.countCase(checkOutcomes)
		index := slices.IndexFunc(candidates, func(c *client) bool {
			return c.Identity == entry.Identity && c.joinCall.Time <= entry.seen.Time &&
				(c.joinReturn == nil || k.isJoinAbandoned(c) || k.hasJoinEndedEarly(c) && entry.isEndedBy(c.joinReturn.Error.Code))
		})
		if index >= 0 {
			candidates = slices.Delete(candidates, index, index+1)
		} else if entry.seen.Time <= k.room.quiet.end {
			k.findings.reportViolation(checkOutcomes, nil, evidence{entry.seen}, "a join of %q took effect at sequence %d, but no call of Join returned that session", entry.Identity, entry.Sequence)
		}
	}
}

// isEndedBy reports whether the session that the join event started ended for reason.
func (e *logEntry) isEndedBy(reason protocol.ErrorCode) bool {
	return e.sessionEnd != nil && e.sessionEnd.getEndReason() == reason
}

// getEndReason takes an event that removes or replaces a session.
func (e *logEntry) getEndReason() protocol.ErrorCode {
	if e.Type == protocol.EventReplaced {
		return protocol.CodeSessionReplaced
	}
	return e.Reason
}
