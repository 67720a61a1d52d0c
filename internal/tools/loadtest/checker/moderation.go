package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// checkRestrictions checks the audio tracks that the participant of entry has after it.
func (p *replay) checkRestrictions(entry *logEntry) {
	if entry.Type == protocol.EventModeratorMuted {
		p.moderatorMutes[entry.Identity] = entry
	}
	participant, requested := p.state[entry.Identity], entry.getRequestTime()
	if participant == nil || requested == 0 || len(p.room.commands.originals) == 0 {
		return
	}
	for _, track := range participant.Tracks {
		if track.Kind.IsVideo() {
			continue
		}
		p.findings.countCase(checkModeration)
		if withdrawal := p.room.commands.findInEffect(entry.Identity, interval{requested, entry.seen.Time}, history.WithdrawGrant, history.RestoreGrant); withdrawal != nil {
			p.findings.reportViolation(checkModeration, entry.client, evidence{withdrawal, entry.seen}, "it has track %s at sequence %d without the audio grant", track.ID, entry.Sequence)
		}
		mute := p.moderatorMutes[entry.Identity]
		if mute == nil || track.Muted {
			continue
		}
		if entry.Type != protocol.EventUnmuted || entry.client == nil || !entry.client.hasReceivedSequence(mute.Sequence, requested) {
			p.findings.reportViolation(checkModeration, entry.client, evidence{mute.seen, entry.seen},
				"event %d lifted the moderator's mute for track %s, although the user had not chosen that", entry.Sequence, track.ID)
		}
		delete(p.moderatorMutes, entry.Identity)
	}
}

// hasReceivedSequence reports whether c had the state at sequence by the given time, from its join or from an event.
func (c *client) hasReceivedSequence(sequence uint64, at history.Time) bool {
	return c.getJoinWelcome().Sequence >= sequence || slices.ContainsFunc(c.received, func(record *history.Record) bool {
		return record.Time <= at && slices.ContainsFunc(record.Received.Events, func(event protocol.Event) bool { return event.Sequence >= sequence })
	})
}

// checkAdmission checks the outcome of a join against the bans and removals of its identity.
func (k *commandChecker) checkAdmission(c *client) {
	if c.joinReturn == nil {
		return
	}
	joining, records := interval{c.joinCall.Time, c.joinReturn.Time}, evidence{c.joinCall, c.joinReturn}
	if len(k.room.commands.originals) > 0 {
		k.findings.countCase(checkModeration)
	}
	wasBanned := k.room.commands.hasCommand(c.Identity, history.Ban, interval{0, joining.end})
	switch refusal := c.joinReturn.Error; {
	case refusal == nil:
		if ban := k.room.commands.findInEffect(c.Identity, joining, history.Ban, history.Unban); ban != nil {
			k.findings.reportViolation(checkModeration, c, append(records, ban), "it joined although it is banned")
		} else if removal := k.findRemovalOfToken(c); removal != nil {
			k.findings.reportViolation(checkModeration, c, append(records, removal), "it joined with the token of a session that was removed")
		}
	case refusal.Code == protocol.CodeBanned:
		if unban := k.room.commands.findInEffect(c.Identity, joining, history.Unban, history.Ban); !wasBanned || unban != nil {
			k.findings.reportViolation(checkModeration, c, append(records, unban), "it was refused although it is not banned")
		}
	case refusal.Code == protocol.CodeTokenRevoked:
		if !wasBanned && !k.room.commands.hasCommand(c.Identity, history.Remove, interval{0, joining.end}) {
			k.findings.reportViolation(checkModeration, c, records, "its token was revoked without a removal")
		}
	}
}

// findRemovalOfToken returns the end of a removed session that had used the token of c before c joined, or nil.
func (k *commandChecker) findRemovalOfToken(c *client) *history.Record {
	for _, other := range k.room.clients {
		if c.TokenID != 0 && other.TokenID == c.TokenID && other.Identity == c.Identity &&
			getTime(other.ended) < c.joinCall.Time && other.getEndCode() == protocol.CodeSessionRemoved {
			return other.ended
		}
	}
	return nil
}
