package checker

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// eventLog is the final order of one room instance, merged from everything that the clients received
// and from the audit. It lacks the events that nobody received and the store has trimmed.
type eventLog struct {
	instance int64
	clients  []*client
	entries  map[uint64]*logEntry
	// assignments is set by replayLog.
	assignments assignmentLog
}

type logEntry struct {
	*protocol.Event
	// seen is the first record that has the event.
	seen *history.Record
	// sentByCommitter is the first that came from the owner that committed it, or nil.
	sentByCommitter *history.Record
	// replayLog sets these. client is nil if no client holds the event's session.
	client  *client
	request *request
	command *command
	// sessionEnd is set for one of room.unclaimedJoins. It is the event that removed or replaced that session.
	sessionEnd *logEntry
}

// getRequestTime returns when the application or the backend asked for the event, or 0 if that is unknown.
func (e *logEntry) getRequestTime() history.Time {
	switch {
	case e.request != nil:
		return e.request.requested.Time
	case e.command != nil:
		return e.command.Start
	case e.client != nil && e.Participant != nil:
		return e.client.joinCall.Time
	default:
		return 0
	}
}

// findLastSeenBefore returns the event with the highest sequence that a client had received before the given time, or nil.
func (l *eventLog) findLastSeenBefore(at history.Time) (last *logEntry) {
	for _, entry := range l.entries {
		if entry.seen.Time < at && (last == nil || entry.Sequence > last.Sequence) {
			last = entry
		}
	}
	return last
}

func (l *eventLog) listEntries() []*logEntry {
	return slices.SortedFunc(maps.Values(l.entries), func(a, b *logEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// logChecker merges the events of a room into one order per instance, and checks that order and its delivery.
type logChecker struct {
	room           *room
	findings       *findings
	viewChecker    *viewChecker
	requestChecker *requestChecker
	commandChecker *commandChecker
}

// buildLogs returns one log per room instance.
func (k *logChecker) buildLogs() []*eventLog {
	logs := map[int64]*eventLog{}
	for _, c := range k.room.clients {
		if !c.hasJoined() {
			continue
		}
		instance := c.getJoinWelcome().RoomInstance
		if logs[instance] == nil {
			logs[instance] = &eventLog{instance: instance, entries: map[uint64]*logEntry{}}
		}
		c.log = logs[instance]
		c.log.clients = append(c.log.clients, c)
		for _, record := range c.received {
			k.addEvents(c.log, c, record, record.Received.Events...)
		}
		for _, record := range c.applied {
			k.addEvents(c.log, c, record, *record.Event)
		}
	}
	if log := logs[k.room.audit.Audit.Instance]; log != nil {
		k.addEvents(log, nil, k.room.audit, redactHidden(k.room.audit.Audit.Events)...)
	}
	return slices.SortedFunc(maps.Values(logs), func(a, b *eventLog) int { return cmp.Compare(a.instance, b.instance) })
}

// addEvents checks that all copies of an event are equal, or placeholders of a message. Of two that differ, the final order has
// the audit's, or else the one with the higher epoch.
func (k *logChecker) addEvents(log *eventLog, receiver *client, record *history.Record, events ...protocol.Event) {
	for i := range events {
		event := &events[i]
		entry := log.entries[event.Sequence]
		isFirstCopy := entry == nil
		if isFirstCopy {
			entry = &logEntry{Event: event, seen: record}
			log.entries[event.Sequence] = entry
		}
		if record.Received != nil && record.Received.Epoch == event.Epoch && record.Time < getTime(entry.sentByCommitter) {
			entry.sentByCommitter = record
		}
		if isFirstCopy {
			continue
		}
		k.findings.countCase(checkOneOrder)
		if isPlaceholderOf(entry.Event, event) {
			entry.Event = event
		}
		if !reflect.DeepEqual(entry.Event, event) && !isPlaceholderOf(event, entry.Event) {
			k.findings.reportViolation(checkOneOrder, receiver, evidence{entry.seen, record},
				"sequence %d is both %s and %s", event.Sequence, formatJSON(entry.Event), formatJSON(event))
			if record == k.room.audit || event.Epoch > entry.Epoch {
				entry.Event, entry.seen = event, record
			}
		} else if record.Time < entry.seen.Time {
			entry.seen = record
		}
	}
}

// checkEventDelivery checks the order of the events that c received and applied.
func (k *logChecker) checkEventDelivery(c *client) {
	k.checkReceivedEvents(c)
	previous, last := c.attachments[0].welcome, c.getJoinWelcome().Sequence
	for _, record := range c.applied {
		k.findings.countCase(checkNoGap)
		k.findings.countCase(checkNoDuplicate)
		sequence := record.Event.Sequence
		if sequence <= last {
			k.findings.reportViolation(checkNoDuplicate, c, evidence{previous, record}, "applied sequence %d again after %d", sequence, last)
			continue
		}
		if sequence > last+1 {
			k.findings.reportViolation(checkNoGap, c, evidence{previous, record}, "applied sequence %d directly after %d", sequence, last)
		}
		previous, last = record, sequence
	}
}

// checkReceivedEvents finds a gap on the wire, which the SDK might hide by resuming again.
func (k *logChecker) checkReceivedEvents(c *client) {
	lastByGeneration := map[uint64]uint64{}
	for _, record := range c.received {
		connection := c.connections[record.Generation]
		if welcome := record.Received.Welcome; welcome != nil {
			k.checkNotWithdrawn(c, connection, record)
			switch resume := connection.hello.Sent.Hello.Resume; {
			case record != connection.firstWelcome:
				lastByGeneration[record.Generation] = c.getAppliedSequence(record.Time)
			case resume != nil:
				lastByGeneration[record.Generation] = resume.Sequence
			default:
				lastByGeneration[record.Generation] = welcome.Sequence
			}
		}
		for _, event := range record.Received.Events {
			last := lastByGeneration[record.Generation]
			if event.Sequence > last+1 {
				k.findings.reportViolation(checkNoGap, c, evidence{connection.hello, record}, "received sequence %d directly after %d", event.Sequence, last)
			}
			lastByGeneration[record.Generation] = max(last, event.Sequence)
		}
	}
}

// checkNotWithdrawn checks that a welcome's sequence includes every event that its sender must know.
// checkDurability judges the observer's welcome. A replica that is not the owner may lag.
func (k *logChecker) checkNotWithdrawn(c *client, connection *connection, record *history.Record) {
	welcome, epoch := record.Received.Welcome, record.Received.Epoch
	next := c.log.entries[welcome.Sequence+1]
	if next == nil || c.Observer || welcome.RoomInstance != c.log.instance {
		return
	}
	// An owner whose commit has an unknown outcome does not know an event that only its successor has sent.
	if next.Epoch < epoch || next.Epoch == epoch && getTime(next.sentByCommitter) < connection.hello.Time {
		k.findings.reportViolation(checkOneOrder, c, evidence{next.seen, connection.hello, record},
			"event %d of epoch %d was withdrawn: the log of epoch %d ends at %d", next.Sequence, next.Epoch, epoch, welcome.Sequence)
	}
}

// checkDurability checks that the observer and the store have every event that was seen before the
// end of the quiet period. A room instance may disappear once it has no live client.
func (k *logChecker) checkDurability(log *eventLog) {
	checkView := func(view *history.Record, instance int64, sequence uint64) {
		if instance != log.instance {
			if !slices.ContainsFunc(log.clients, func(c *client) bool { return c.end >= view.Time }) {
				return
			}
			sequence = 0
		}
		for _, entry := range log.listEntries() {
			if entry.seen.Time > k.room.quiet.end {
				continue
			}
			check := checkOneOrder
			if entry.Participant != nil || entry.request != nil && len(entry.request.outcomes) > 0 {
				check = k.room.selectDurabilityCheck(entry.seen.Time)
			}
			k.findings.countCase(check)
			if entry.Sequence > sequence {
				k.findings.reportViolation(check, entry.client, evidence{entry.seen, view},
					"event %d is lost: the final log of room instance %d ends at %d", entry.Sequence, log.instance, sequence)
			}
		}
	}
	for _, c := range k.room.clients {
		if c.Observer && c.hasJoined() {
			checkView(c.attachments[0].welcome, c.getJoinWelcome().RoomInstance, c.getJoinWelcome().Sequence)
		}
	}
	if audit := k.room.audit.Audit; !audit.Skipped {
		checkView(k.room.audit, audit.Instance, audit.Sequence)
	}
}

// selectDurabilityCheck returns the check that covers a change saved at the given time.
func (r *room) selectDurabilityCheck(saved history.Time) checkID {
	for _, fault := range r.faults {
		if (fault.Action == history.KillNode || fault.Action == history.KillStoreMember) && fault.End >= saved {
			return checkCrashDurability
		}
	}
	return checkAcknowledged
}

// checkEpochOwners checks that one node incarnation sent all welcomes, events and outcomes of an epoch, and that
// only owners sent events and final outcomes.
// It returns the first welcomed connection of each epoch.
func (k *logChecker) checkEpochOwners() map[int64]*connection {
	epochOwners := map[int64]*connection{}
	for _, c := range k.room.clients {
		for _, record := range c.received {
			message, sender := record.Received, c.connections[record.Generation]
			if message.Welcome == nil && message.Outcome == nil && message.Events == nil {
				continue
			}
			k.findings.countCase(checkOneOwner)
			if getTime(sender.firstWelcome) > record.Time {
				k.findings.reportViolation(checkOneOwner, c, evidence{sender.hello, record}, "%s sent an event or an outcome without a welcome", sender.hello.URL)
				continue
			}
			if message.Epoch == 0 {
				if outcome := message.Outcome; message.Events != nil || outcome != nil && (outcome.Error == nil || outcome.Error.IsFinal()) {
					k.findings.reportViolation(checkOneOwner, c, evidence{sender.lastWelcome, record}, "%s sent an event or a final outcome without an epoch", sender.getNode().Name)
				}
				continue
			}
			owner := cmp.Or(epochOwners[message.Epoch], sender)
			epochOwners[message.Epoch] = owner
			if a, b := owner.getNode(), sender.getNode(); a.Name != b.Name || a.Incarnation != b.Incarnation {
				k.findings.reportViolation(checkOneOwner, c, evidence{owner.firstWelcome, sender.firstWelcome, record},
					"epoch %d has two owners: %s (%s) and %s (%s)", message.Epoch, a.Name, a.Incarnation, b.Name, b.Incarnation)
			}
		}
	}
	return epochOwners
}
