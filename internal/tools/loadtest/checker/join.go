package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func (r *room) checkJoinOutcome(c *client) {
	r.countCase(checkOutcomes)
	records := evidence{c.joinCall, c.joinReturn}
	switch {
	case r.isJoinAbandoned(c):
	case c.joinReturn == nil:
		r.reportViolation(checkOutcomes, c, records, "the join never returned")
	case c.joinReturn.Error == nil:
		if !c.hasJoined() {
			r.reportViolation(checkOutcomes, c, records, "the join succeeded without a welcome")
		}
	case c.findFinalError() == nil:
		r.reportViolation(checkOutcomes, c, records, "the join failed without a final refusal: %v", c.joinReturn.Error)
	case !r.hasJoinEndedEarly(c) && !r.mayRefuseJoin(c):
		r.reportViolation(checkOutcomes, c, records, "the join with a valid token was refused with %s", c.joinReturn.Error.Code)
	}
}

// mayRefuseJoin reports whether the error of the join of c can answer a valid token. checkAdmission judges a moderator's refusals.
func (r *room) mayRefuseJoin(c *client) bool {
	code := c.joinReturn.Error.Code
	return code == protocol.CodeBanned || code == protocol.CodeTokenRevoked || code == protocol.CodeRoomFull && len(r.clients) > protocol.MaxBaseParticipants
}

func (r *room) isJoinAbandoned(c *client) bool {
	return getTime(c.departure) <= min(getTime(c.joinReturn), r.quiet.start)
}

// hasJoinEndedEarly reports whether the join of c failed with a reason for which its session can have ended before the welcome arrived.
func (r *room) hasJoinEndedEarly(c *client) bool {
	if c.joinReturn == nil || c.joinReturn.Error == nil {
		return false
	}
	joining := interval{c.joinCall.Time, c.joinReturn.Time}
	switch c.joinReturn.Error.Code {
	case protocol.CodeSessionExpired:
		return joining.duration() >= r.run.Settings.ResumeWindow
	case protocol.CodeSessionReplaced:
		return r.isReplacedBy(c, joining.end)
	case protocol.CodeSessionRemoved:
		return r.commands.hasCommand(c.Identity, history.Remove, joining)
	case protocol.CodeBanned:
		return r.commands.hasCommand(c.Identity, history.Ban, joining)
	default:
		return false
	}
}

// checkUnclaimedJoins requires, for each join event whose session no client holds, a join of its own that got no
// outcome or whose session ended before the welcome. Any other such event belongs to a refused or canceled join.
func (r *room) checkUnclaimedJoins() {
	candidates := slices.DeleteFunc(slices.Clone(r.clients), (*client).hasJoined)
	for _, entry := range r.unclaimedJoins {
		r.countCase(checkOutcomes)
		index := slices.IndexFunc(candidates, func(c *client) bool {
			return c.Identity == entry.Identity && c.joinCall.Time <= entry.seen.Time &&
				(c.joinReturn == nil || r.isJoinAbandoned(c) || r.hasJoinEndedEarly(c) && entry.isEndedBy(c.joinReturn.Error.Code))
		})
		if index >= 0 {
			candidates = slices.Delete(candidates, index, index+1)
		} else if entry.seen.Time <= r.quiet.end {
			r.reportViolation(checkOutcomes, nil, evidence{entry.seen}, "a join of %q took effect at sequence %d, but no call of Join returned that session", entry.Identity, entry.Sequence)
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
