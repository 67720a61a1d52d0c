package checker

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// checkReadSequences checks that each read includes every event that a client had seen before it. listSnapshots
// covers the roster of a final read.
func (k *commandChecker) checkReadSequences(log *eventLog) {
	for _, record := range k.room.reads {
		read := record.Read
		if !slices.ContainsFunc(log.clients, func(c *client) bool { return c.getLifetime().contains(interval{read.Start, record.Time}) }) {
			continue // the room may have had another instance
		}
		check := k.room.selectDurabilityCheck(0)
		k.findings.countCase(check)
		if last := log.findLastSeenBefore(read.Start); last != nil && read.Sequence < last.Sequence {
			k.findings.reportViolation(check, nil, evidence{last.seen, record}, "%s read sequence %d after a client had seen %d", read.Node, read.Sequence, last.Sequence)
		} else if read.IsFinal && last != nil && read.Sequence > last.Sequence && log.entries[read.Sequence] == nil {
			k.findings.reportViolation(checkNoGap, nil, evidence{last.seen, record}, "%s read sequence %d, which no client received", read.Node, read.Sequence)
		}
	}
}

// checkReadBans compares each read with the last ban or unban of every identity.
func (k *commandChecker) checkReadBans() {
	for _, record := range k.room.reads {
		read := record.Read
		lastCommands := map[string]*command{}
		for _, identity := range read.Banned {
			lastCommands[identity] = nil
		}
		for i, c := range k.room.commands.originals {
			if c.Start < record.Time && isBanOrUnban(c) {
				lastCommands[c.Identity] = &k.room.commands.originals[i]
			}
		}
		for _, identity := range slices.Sorted(maps.Keys(lastCommands)) {
			k.checkReadBan(record, identity, lastCommands[identity])
		}
	}
}

// checkReadBan takes the last ban or unban of identity that started before the end of the read, or nil.
func (k *commandChecker) checkReadBan(record *history.Record, identity string, last *command) {
	read := record.Read
	if last == nil {
		k.findings.reportViolation(checkModeration, nil, evidence{record}, "%s reports a ban of %q, which nobody requested", read.Node, identity)
		return
	}
	if last.reply.Time >= read.Start {
		return
	}
	check := checkModeration
	if slices.ContainsFunc(k.room.commands.retries, func(retry command) bool {
		return retry.Identity == identity && isBanOrUnban(retry) && retry.Kind != last.Kind && last.reply.Time < retry.Start && retry.Start < record.Time
	}) {
		check = checkIdempotency
	}
	k.findings.countCase(check)
	if isBanned := slices.Contains(read.Banned, identity); isBanned != (last.Kind == history.Ban) {
		k.findings.reportViolation(check, nil, evidence{last.reply, record}, "%s reports banned=%t for %q after a confirmed %s", read.Node, isBanned, identity, last.Kind)
	}
}

func isBanOrUnban(c command) bool {
	return c.Kind == history.Ban || c.Kind == history.Unban
}
