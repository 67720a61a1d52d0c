package checker

import (
	"net/http"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// command is the record of a moderation request.
type command struct {
	*history.Command
	reply *history.Record
}

func (c command) getPeriod() interval {
	return interval{c.Start, c.reply.Time}
}

// commandList has a room's commands in time order.
type commandList struct {
	// originals are the first commands with their keys. retries are the others, which must have no effect.
	originals, retries []command
}

func (l *commandList) addRecord(record *history.Record) {
	added := command{record.Command, record}
	if l.findOriginal(added.Key) != nil {
		l.retries = append(l.retries, added)
	} else {
		l.originals = append(l.originals, added)
	}
}

func (l *commandList) find(matches func(command) bool) *command {
	if index := slices.IndexFunc(l.originals, matches); index >= 0 {
		return &l.originals[index]
	}
	return nil
}

func (l *commandList) findOriginal(key string) *command {
	return l.find(func(c command) bool { return c.Key == key })
}

// findCause returns the command whose reply names event, or nil.
func (l *commandList) findCause(event *protocol.Event) *command {
	return l.find(func(c command) bool {
		return c.Sequence == event.Sequence && c.Identity == event.Identity && c.Kind == getCommandKind(event)
	})
}

// hasCommand reports whether a command of kind was in progress during period.
func (l *commandList) hasCommand(identity string, kind history.CommandKind, period interval) bool {
	return l.find(func(c command) bool {
		return c.Identity == identity && c.Kind == kind && c.getPeriod().overlaps(period)
	}) != nil
}

// findInEffect returns the last command of kind that was confirmed before period, unless one of the opposite
// kind was sent after it and before the end of period. It returns nil otherwise.
func (l *commandList) findInEffect(identity string, period interval, kind, opposite history.CommandKind) (reply *history.Record) {
	for _, c := range l.originals {
		switch {
		case c.Identity != identity:
		case c.Kind == kind && c.reply.Time < period.start:
			reply = c.reply
		case c.Kind == opposite && c.Start < period.end:
			reply = nil
		}
	}
	return reply
}

// getCommandKind returns the kind of command that causes event, or "".
func getCommandKind(event *protocol.Event) history.CommandKind {
	switch {
	case event.Type == protocol.EventModeratorMuted:
		return history.Mute
	case event.Type == protocol.EventGrantsChanged && event.Grants != nil && slices.Contains(event.Grants.Publish, protocol.KindAudio):
		return history.RestoreGrant
	case event.Type == protocol.EventGrantsChanged:
		return history.WithdrawGrant
	case event.Type == protocol.EventGroups && event.Identity == "":
		return history.AssignGroups
	case event.Reason == protocol.CodeSessionRemoved:
		return history.Remove
	case event.Reason == protocol.CodeBanned:
		return history.Ban
	}
	return ""
}

// commandChecker checks the backend's commands and reads.
type commandChecker struct {
	room     *room
	findings *findings
	// commandEntries are the events that linkCommand has found a command for.
	commandEntries []*logEntry
}

// linkCommand checks that a moderator's event is the effect of a command.
func (k *commandChecker) linkCommand(entry *logEntry) {
	if getCommandKind(entry.Event) == "" {
		return
	}
	k.findings.countCase(checkIdempotency)
	if entry.command = k.room.commands.findCause(entry.Event); entry.command == nil {
		k.findings.reportViolation(checkIdempotency, entry.client, evidence{entry.seen}, "event %s is the result of no command", formatJSON(entry.Event))
	} else {
		k.commandEntries = append(k.commandEntries, entry)
	}
}

// checkCommands checks that each command was confirmed and has its event, and that a retry got the same reply.
func (k *commandChecker) checkCommands() {
	for _, c := range slices.Concat(k.room.commands.originals, k.room.commands.retries) {
		k.findings.countCase(checkOutcomes)
		if c.Status != http.StatusOK {
			k.findings.reportViolation(checkOutcomes, nil, evidence{c.reply}, "the command %s of %q was never confirmed", c.Kind, c.Identity)
		}
	}
	for _, c := range k.room.commands.originals {
		if c.Kind == history.Unban {
			continue
		}
		if c.SessionCount == 0 {
			k.checkCommandWithoutEvent(c)
			continue
		}
		k.findings.countCase(checkAcknowledged)
		if !slices.ContainsFunc(k.commandEntries, func(entry *logEntry) bool { return entry.command.reply == c.reply }) {
			k.findings.reportViolation(checkAcknowledged, nil, evidence{c.reply},
				"the command %s of %q was confirmed at sequence %d, where the final order has no such event", c.Kind, c.Identity, c.Sequence)
		}
	}
	for _, retry := range k.room.commands.retries {
		k.findings.countCase(checkIdempotency)
		if original := k.room.commands.findOriginal(retry.Key); retry.Sequence != original.Sequence || retry.SessionCount != original.SessionCount {
			k.findings.reportViolation(checkIdempotency, nil, evidence{original.reply, retry.reply}, "the retry with key %q got another result", retry.Key)
		}
	}
}

// checkCommandWithoutEvent checks that the identity of a command that has changed no session had none.
func (k *commandChecker) checkCommandWithoutEvent(c command) {
	for _, target := range k.room.clients {
		if c.Status != http.StatusOK || target.Identity != c.Identity || !target.hasJoined() || target.attachments[0].attached.Time >= c.Start {
			continue
		}
		k.findings.countCase(checkModeration)
		if end := target.findEndEvent(); end == nil && target.end > c.reply.Time || end != nil && end.seen.Time > c.Start && end.Sequence > c.Sequence {
			k.findings.reportViolation(checkModeration, target, evidence{c.reply}, "the command %s was confirmed at sequence %d without an event for its session", c.Kind, c.Sequence)
		}
	}
}
