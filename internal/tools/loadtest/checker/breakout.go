package checker

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// A change of breakout groups starts and ends subscriptions, so the checks of packets and negotiated tracks cover its
// media, and those of messages use its audiences. This file has the checker's own model of docs/groups.md, and checks the change itself.

// assignment has the group of each identity that is not in the main one. It is never modified.
type assignment map[string]string

func (a assignment) getGroup(identity string) string {
	return cmp.Or(a[identity], protocol.MainGroup)
}

// receivesGroup reports whether identity gets the media and the messages of the members of group.
func (a assignment) receivesGroup(identity, group string) bool {
	own := a.getGroup(identity)
	return group == protocol.AllGroups || group == own || own == protocol.AllGroups && group == protocol.MainGroup
}

func (a assignment) receivesMedia(subscriber, publisher string) bool {
	return a.receivesGroup(subscriber, a.getGroup(publisher))
}

// assign returns a copy of a with targets, which may name the main group.
func (a assignment) assign(targets map[string]string) assignment {
	next := assignment(maps.Collect(maps.All(a)))
	maps.Copy(next, targets)
	maps.DeleteFunc(next, func(_, group string) bool { return group == protocol.MainGroup })
	return next
}

// addressMessage returns the content that the audience must get if sender sends content.
func (a assignment) addressMessage(sender string, content protocol.MessageContent) protocol.MessageContent {
	if content.Group == "" && content.To == nil && len(a) > 0 {
		content.Group = a.getGroup(sender)
	}
	if content.Group == protocol.AllGroups {
		content.Group = ""
	}
	return content
}

// assignmentLog has each assignment of a room instance with the sequence from which it holds, in order.
type assignmentLog []sequencedAssignment

type sequencedAssignment struct {
	sequence   uint64
	assignment assignment
}

// listBetween returns the assignments that hold at any sequence from first to last. It has at least one.
func (l assignmentLog) listBetween(first, last uint64) []assignment {
	assignments := []assignment{nil}
	for _, entry := range l {
		if entry.sequence <= first {
			assignments[0] = entry.assignment
		} else if entry.sequence <= last {
			assignments = append(assignments, entry.assignment)
		}
	}
	return assignments
}

func (l assignmentLog) getAt(sequence uint64) assignment {
	return l.listBetween(sequence, sequence)[0]
}

func (p *replay) getAssignment() assignment {
	return assignment(p.info.Groups)
}

func (p *replay) setAssignment(sequence uint64, next assignment) {
	p.info.Groups = protocol.Groups(next)
	if !maps.Equal(p.log.assignments.getAt(sequence), next) {
		p.log.assignments = append(p.log.assignments, sequencedAssignment{sequence, next})
	}
}

// applyGroupEntry replaces the rest of applyEntry.
func (p *replay) applyGroupEntry(entry *logEntry, current commit) {
	p.findings.countCase(checkGroups)
	entry.client = p.room.findClient(p.state[entry.Identity])
	p.requestChecker.linkRequest(entry)
	p.commandChecker.linkCommand(entry)
	before, targets := p.getAssignment(), map[string]string{}
	for _, change := range entry.GroupChanges {
		targets[change.Identity] = change.Group
		if previous := before.getGroup(change.Identity); p.exact && (change.PreviousGroup != previous || change.Group == previous) {
			p.findings.reportViolation(checkGroups, entry.client, evidence{entry.seen}, "event %d has the change %+v, but that identity was in %s", entry.Sequence, change, previous)
		}
	}
	p.setAssignment(entry.Sequence, before.assign(targets))
	if p.exact {
		p.checkGroupCause(entry, before)
	}
	var expectedWebhooks []string
	if len(targets) > 0 {
		expectedWebhooks = []string{summarizeWebhook("groups.changed", p.state.copyParticipant(entry.Identity).SessionID, "")}
	}
	p.compareWebhooks(entry, expectedWebhooks)

	current.client, current.requested = entry.client, entry.getRequestTime()
	if entry.command != nil {
		current.confirmation = entry.command.reply
	}
	p.updateAllTracks(current)
}

// checkGroupCause requires the groups that the request or the command of entry asked for.
func (p *replay) checkGroupCause(entry *logEntry, before assignment) {
	var expected assignment
	switch {
	case entry.command != nil:
		expected = assignment{}.assign(entry.command.Groups)
	case entry.request != nil:
		expected = before.assign(map[string]string{entry.Identity: entry.request.Group})
		if !entry.client.mayEnter(entry.request.Group, entry.Sequence) {
			p.findings.reportViolation(checkGroups, entry.client, evidence{entry.seen}, "event %d enters the group %s without a grant", entry.Sequence, entry.request.Group)
		}
	default:
		if entry.Identity != "" && (p.state[entry.Identity] == nil || entry.RequestID == 0) {
			p.findings.reportViolation(checkGroups, entry.client, evidence{entry.seen}, "event %d is no request of a live session of its author %q", entry.Sequence, entry.Identity)
		}
		return
	}
	if actual := p.getAssignment(); !maps.Equal(actual, expected) {
		p.findings.reportViolation(checkGroups, entry.client, evidence{entry.seen}, "event %d gives the groups %v, but its cause asked for %v", entry.Sequence, actual, expected)
	}
}

// mayEnter needs the lifecycle of c up to sequence.
func (c *client) mayEnter(group string, sequence uint64) bool {
	granted := c.getGrantsBefore(sequence).Groups
	return slices.Contains(granted, group) || slices.Contains(granted, protocol.AllGroups)
}

// checkMessageGroup checks that the durable message of entry is for the group that its sender chose or was in, and that its sender may address that.
func (p *replay) checkMessageGroup(entry *logEntry) {
	groups, sender := p.getAssignment(), entry.client
	if entry.request == nil || !p.exact || len(groups) == 0 && entry.request.Message.Group == "" && entry.Message.Group == "" {
		return
	}
	p.findings.countCase(checkGroups)
	if expected := groups.addressMessage(entry.Identity, *entry.request.Message); !reflect.DeepEqual(expected, entry.Message.MessageContent) {
		p.findings.reportViolation(checkGroups, sender, evidence{entry.seen}, "message %d is for the group %q, expected %q", entry.Sequence, entry.Message.Group, expected.Group)
	}
	own := groups.getGroup(entry.Identity)
	mayAddress := func(group string) bool {
		return own == protocol.AllGroups || own == group || sender.mayEnter(group, entry.Sequence) || len(groups) == 0 && group == protocol.AllGroups
	}
	isAllowed := entry.Message.To != nil || mayAddress(cmp.Or(entry.Message.Group, protocol.AllGroups))
	for _, identity := range entry.Message.To {
		// The grants of a session that no client holds are unknown.
		recipient, group := p.room.findClient(p.state[identity]), groups.getGroup(identity)
		mayVisit := p.state[identity] != nil && (recipient == nil || recipient.mayEnter(own, entry.Sequence))
		isAllowed = isAllowed && (mayAddress(group) || group == protocol.AllGroups || mayVisit)
	}
	if !isAllowed {
		p.findings.reportViolation(checkGroups, sender, evidence{entry.seen}, "message %d leaves its sender's group %s without a grant", entry.Sequence, own)
	}
}
