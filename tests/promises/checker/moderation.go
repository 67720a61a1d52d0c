package checker

import (
	"net/http"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// listCommands leaves out the late retries, which must have no effect.
func (c *roomChecker) listCommands() (commands []history.Command) {
	usedKeys := map[string]bool{}
	for _, command := range c.Commands {
		if !usedKeys[command.Key] {
			commands = append(commands, command)
		}
		usedKeys[command.Key] = true
	}
	return commands
}

// getCommandKind returns the kind of command that causes event, or "".
func getCommandKind(event protocol.Event) history.CommandKind {
	switch {
	case event.Type == protocol.EventModeratorMuted:
		return history.Mute
	case event.Type == protocol.EventGrantsChanged && slices.Contains(event.Grants.Publish, protocol.KindAudio):
		return history.RestoreGrant
	case event.Type == protocol.EventGrantsChanged:
		return history.WithdrawGrant
	case event.Reason == protocol.CodeSessionRemoved:
		return history.Remove
	case event.Reason == protocol.CodeBanned:
		return history.Ban
	}
	return ""
}

func (c *roomChecker) findCommand(entry *logEntry) *history.Command {
	for _, command := range c.Commands {
		if command.Sequence == entry.Sequence && command.Identity == entry.Identity && command.Kind == getCommandKind(entry.Event) {
			return &command
		}
	}
	return nil
}

func (c *roomChecker) checkCommandReplies() {
	originals := map[string]history.Command{}
	for _, command := range c.Commands {
		c.expect(RequestOutcome, command.Status == http.StatusOK, command.End, "command %+v was never confirmed", command)
		for reply, count := range command.RetriedReplies {
			c.result.Totals["admin replies: "+reply] += count
		}
		if original, isRetry := originals[command.Key]; isRetry {
			isSame := command.Sequence == original.Sequence && command.SessionCount == original.SessionCount
			c.expect(Idempotency, isSame, command.End, "the retry %+v differs from %+v", command, original)
		} else {
			originals[command.Key] = command
		}
	}
	c.result.Totals["commands"] += len(originals)
}

// checkBans compares each read with the last ban or unban of every identity.
func (c *roomChecker) checkBans() {
	commands := c.listCommands()
	for _, read := range c.Reads {
		lastCommands := map[string]history.Command{}
		for _, identity := range read.Banned {
			lastCommands[identity] = history.Command{}
		}
		for _, command := range commands {
			if command.Start < read.End && (command.Kind == history.Ban || command.Kind == history.Unban) {
				lastCommands[command.Identity] = command
			}
		}
		for identity, last := range lastCommands {
			promise := Durability
			if slices.ContainsFunc(c.Commands, func(retry history.Command) bool {
				return retry.Identity == identity && retry.Start > last.End && retry.Start < read.End && retry.Kind != last.Kind && (retry.Kind == history.Ban || retry.Kind == history.Unban)
			}) {
				promise = Idempotency
			}
			isBanned := slices.Contains(read.Banned, identity)
			if last.End < read.Start && !c.expect(promise, isBanned == (last.Kind == history.Ban), read.Start, "%s reports banned=%t for %q after %+v", read.Node, isBanned, identity, last) {
				return
			}
		}
	}
}

// isRestricted reports whether a command of kind restrict was confirmed before interval, and no command
// of kind lift was sent after it until the end of interval.
func (c *roomChecker) isRestricted(identity string, interval history.Interval, restrict, lift history.CommandKind) (isRestricted bool) {
	for _, command := range c.listCommands() {
		switch {
		case command.Identity != identity:
		case command.Kind == restrict && command.End < interval.Start:
			isRestricted = true
		case command.Kind == lift && command.Start < interval.End:
			isRestricted = false
		}
	}
	return isRestricted
}

// hasCommand reports whether a command of that kind was in progress during interval.
func (c *roomChecker) hasCommand(identity string, kind history.CommandKind, interval history.Interval) bool {
	return slices.ContainsFunc(c.listCommands(), func(command history.Command) bool {
		return command.Identity == identity && command.Kind == kind && isOverlapping(command.Interval, interval)
	})
}

// isRemovedDuringJoin reports whether a moderator ended session before it got its welcome.
func (c *roomChecker) isRemovedDuringJoin(session *history.Session) bool {
	kind := getCommandKind(protocol.Event{Reason: protocol.ErrorCode(session.JoinError)})
	return c.hasCommand(session.Identity, kind, session.Join)
}

// isTokenRevoked reports whether a removal had ended another session with the token of session.
func (c *roomChecker) isTokenRevoked(session *history.Session) bool {
	return slices.ContainsFunc(c.Sessions, func(other *history.Session) bool {
		return other.Identity == session.Identity && other.TokenID == session.TokenID &&
			other.End != nil && other.End.At < session.Join.Start && other.End.Value == string(protocol.CodeSessionRemoved)
	})
}

func (c *roomChecker) checkAdmission(session *history.Session) {
	identity, untilJoin := session.Identity, history.Interval{End: session.Join.End}
	wasBanned := c.hasCommand(identity, history.Ban, untilJoin)
	switch protocol.ErrorCode(session.JoinError) {
	case "":
		c.expect(Admission, !c.isRestricted(identity, session.Join, history.Ban, history.Unban), session.Join.End, "%s joined although it is banned", identity)
		c.expect(Admission, !c.isTokenRevoked(session), session.Join.End, "%s joined with the token of a session that was removed", identity)
	case protocol.CodeBanned:
		c.expect(Admission, wasBanned && !c.isRestricted(identity, session.Join, history.Unban, history.Ban), session.Join.End, "%s was refused although it is not banned", identity)
	case protocol.CodeTokenRevoked:
		c.expect(Admission, wasBanned || c.hasCommand(identity, history.Remove, untilJoin), session.Join.End, "the token of %s was revoked without a removal", identity)
	}
}

// hasReceivedSequence reports whether session had the state at sequence by the given time, from its join or from an event.
func hasReceivedSequence(session *history.Session, sequence uint64, at time.Duration) bool {
	return session.Welcomes[0].Value.Sequence >= sequence || slices.ContainsFunc(session.Received, func(received history.Message[protocol.ServerMessage]) bool {
		return received.At <= at && slices.ContainsFunc(received.Value.Events, func(event protocol.Event) bool { return event.Sequence >= sequence })
	})
}

// checkModerationEvents matches commands with events, and requires restrictions to hold for later tracks.
func (c *roomChecker) checkModerationEvents() {
	for _, command := range c.listCommands() {
		entry := c.log[command.Sequence]
		if command.SessionCount > 0 && command.Kind != history.Unban {
			c.expect(Durability, entry != nil && c.findCommand(entry) != nil, command.End, "command %+v has the event %+v", command, entry)
		}
	}
	// mutedAt has the sequence of each identity's moderator mute, until the user unmutes.
	mutedAt := map[string]uint64{}
	for _, entry := range c.listEntries() {
		if getCommandKind(entry.Event) != "" {
			c.expect(Idempotency, c.findCommand(entry) != nil, entry.seenAt, "event %+v is the result of no command", entry.Event)
		}
		if entry.Type == protocol.EventModeratorMuted {
			mutedAt[entry.Identity] = entry.Sequence
		}
		for _, track := range c.rosters[entry.Sequence][entry.Identity].Tracks {
			if track.Kind.IsVideo() || entry.requestedAt == 0 {
				continue
			}
			isWithdrawn := c.isRestricted(entry.Identity, history.Interval{Start: entry.requestedAt, End: entry.seenAt}, history.WithdrawGrant, history.RestoreGrant)
			c.expect(Moderation, !isWithdrawn, entry.seenAt, "%s has track %+v at sequence %d without the audio grant", entry.Identity, track, entry.Sequence)
			if mute := c.log[mutedAt[entry.Identity]]; mute != nil && !track.Muted {
				isOwnChoice := entry.Type == protocol.EventUnmuted && hasReceivedSequence(c.findSession(entry), mute.Sequence, entry.requestedAt)
				c.expect(Moderation, isOwnChoice, entry.seenAt, "event %+v lifted the moderator's mute %d for track %+v", entry.Event, mute.Sequence, track)
				delete(mutedAt, entry.Identity)
			}
		}
	}
}
