package checker

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

type logEntry struct {
	protocol.Event
	// The event committed between requestedAt and seenAt. requestedAt is 0 if no call caused it.
	requestedAt, seenAt time.Duration
}

type epoch struct {
	number int64
	// seenAt is the first time at which a client saw the number, even in a redirect.
	seenAt time.Duration
	url    string
	node   protocol.Node
}

func (c *roomChecker) collectEpochs() {
	epochs := map[int64]epoch{}
	observeEpoch := func(number int64, at time.Duration) epoch {
		known := epochs[number]
		known.number, known.seenAt = number, min(cmp.Or(known.seenAt, at), at)
		epochs[number] = known
		return known
	}
	for _, session := range c.Sessions {
		for _, received := range session.Received {
			message := received.Value
			if message.Redirect != nil {
				observeEpoch(message.Redirect.Epoch, received.At)
			}
			if message.NewOwner != nil {
				observeEpoch(message.NewOwner.Epoch, received.At)
			}
			known := observeEpoch(message.Epoch, received.At)
			if message.Welcome == nil && message.Events == nil && message.Outcome == nil {
				continue
			}
			if message.Epoch == 0 {
				isRetry := message.Outcome != nil && message.Outcome.Error != nil && message.Outcome.Error.Code == protocol.CodeRetry
				c.expect(SingleOwner, message.Welcome != nil || isRetry, received.At, "%s sent %+v without an epoch", received.URL, message)
				continue
			}
			known.url = cmp.Or(known.url, received.URL)
			c.expect(SingleOwner, known.url == received.URL, received.At, "epoch %d is used by %s and %s", known.number, known.url, received.URL)
			if welcome := message.Welcome; welcome != nil {
				known.node = cmp.Or(known.node, welcome.Node)
				c.expect(SingleOwner, known.node == welcome.Node, received.At, "epoch %d is used by %v and %v", known.number, known.node, welcome.Node)
			}
			epochs[known.number] = known
		}
	}
	delete(epochs, 0)
	c.epochs = slices.SortedFunc(maps.Values(epochs), func(a, b epoch) int { return cmp.Compare(a.number, b.number) })
	c.result.Totals["owner changes"] += len(c.epochs) - 1
}

func (c *roomChecker) collectLog() {
	c.log, c.sessionsByID = map[uint64]*logEntry{}, map[string]*history.Session{}
	for _, session := range c.Sessions {
		if len(session.Welcomes) > 0 {
			c.sessionsByID[getSessionID(session)] = session
		}
		for _, received := range session.Received {
			for _, event := range received.Value.Events {
				c.addEvent(session, event, received.At)
			}
		}
		for _, applied := range session.Applied {
			c.addEvent(session, applied.Value, applied.At)
		}
	}
	c.result.Totals["events"] += len(c.log)
}

func (c *roomChecker) addEvent(session *history.Session, event protocol.Event, at time.Duration) {
	entry := c.log[event.Sequence]
	if entry == nil {
		c.log[event.Sequence] = &logEntry{Event: event, seenAt: at}
		return
	}
	entry.seenAt = min(entry.seenAt, at)
	c.expect(SingleOrder, reflect.DeepEqual(entry.Event, event), at, "%s got %+v, another client got %+v", session.Identity, event, entry.Event)
}

// replayLog runs the model from the first session's welcome, and links each event to its cause.
func (c *roomChecker) replayLog() {
	welcome := c.Sessions[0].Welcomes[0].Value
	c.firstSequence, c.lastSequence = welcome.Sequence, welcome.Sequence
	c.rosters = map[uint64]roster{welcome.Sequence: newRoster(welcome.Participants)}
	for entry := c.log[c.lastSequence+1]; entry != nil; entry = c.log[c.lastSequence+1] {
		next, err := c.rosters[c.lastSequence].applyEvent(entry.Event)
		c.expect(SingleOrder, err == nil, entry.seenAt, "event %+v is impossible: %v", entry.Event, err)
		c.lastSequence++
		c.rosters[c.lastSequence] = next
		entry.requestedAt = c.findRequestTime(entry)
	}
	for sequence, entry := range c.log {
		if sequence > c.lastSequence {
			c.expect(GaplessEvents, false, entry.seenAt, "event %d exists, but nobody received event %d", sequence, c.lastSequence+1)
			break
		}
	}
}

// listEntries returns the replayed events in order.
func (c *roomChecker) listEntries() (entries []*logEntry) {
	for sequence := c.firstSequence + 1; sequence <= c.lastSequence; sequence++ {
		entries = append(entries, c.log[sequence])
	}
	return entries
}

// findSession returns the session that a replayed event starts or changes, or nil if it got no welcome.
func (c *roomChecker) findSession(entry *logEntry) *history.Session {
	if entry.Participant != nil {
		return c.sessionsByID[entry.Participant.SessionID]
	}
	return c.sessionsByID[c.rosters[entry.Sequence-1][entry.Identity].SessionID]
}

func (c *roomChecker) findRequestTime(entry *logEntry) time.Duration {
	session := c.findSession(entry)
	if entry.Participant != nil {
		if session != nil {
			return session.Join.Start
		}
		for _, other := range c.Sessions {
			if !slices.Contains(c.removedJoins, other) && c.isEventOfRemovedJoin(entry, other) {
				c.removedJoins = append(c.removedJoins, other)
				return other.Join.Start
			}
		}
		c.expect(RequestOutcome, false, entry.seenAt, "%s joined at sequence %d, but no Join returned that session", entry.Identity, entry.Sequence)
	} else if command := c.findCommand(entry); command != nil {
		return command.Start
	} else if session != nil && entry.RequestID != 0 {
		for _, request := range session.Requests {
			if request.Value.ID == entry.RequestID {
				return request.At
			}
		}
	}
	return 0
}

// isEventOfRemovedJoin reports whether entry can be the join of session, and the log then ends its
// session for the reason with which that join failed.
func (c *roomChecker) isEventOfRemovedJoin(entry *logEntry, session *history.Session) bool {
	if session.Identity != entry.Identity || !c.isRemovedDuringJoin(session) || entry.seenAt < session.Join.Start || entry.seenAt > addRecoveryTime(session.Join).End {
		return false
	}
	for later := c.log[entry.Sequence+1]; later != nil; later = c.log[later.Sequence+1] {
		if later.Identity == entry.Identity && (later.Type == protocol.EventLeft || later.Participant != nil) {
			return string(later.Reason) == session.JoinError
		}
	}
	return false
}

func (c *roomChecker) checkOrder() {
	var previous, lastRequested logEntry
	for _, entry := range c.listEntries() {
		c.expect(SingleOwner, entry.Epoch >= previous.Epoch, entry.seenAt, "event %d has epoch %d after epoch %d", entry.Sequence, entry.Epoch, previous.Epoch)
		c.expect(RealTimeOrder, entry.seenAt >= lastRequested.requestedAt, entry.seenAt,
			"event %d was seen before event %d was requested at %v", entry.Sequence, lastRequested.Sequence, lastRequested.requestedAt)
		previous = *entry
		if entry.requestedAt > lastRequested.requestedAt {
			lastRequested = *entry
		}
		for _, later := range c.epochs {
			if later.number > entry.Epoch && entry.requestedAt != 0 {
				c.expect(Fencing, entry.requestedAt <= later.seenAt, entry.requestedAt,
					"event %d committed under epoch %d, but was requested after epoch %d was seen at %v", entry.Sequence, entry.Epoch, later.number, later.seenAt)
			}
		}
	}
}

// findLastSequenceBefore returns the highest sequence that any client had received before at.
func (c *roomChecker) findLastSequenceBefore(at time.Duration) (last uint64) {
	for sequence, entry := range c.log {
		if entry.seenAt < at {
			last = max(last, sequence)
		}
	}
	return last
}

func (c *roomChecker) checkReads() {
	for _, read := range c.Reads {
		expected := c.findLastSequenceBefore(read.Start)
		c.expect(Durability, read.Sequence >= expected, read.Start, "%s read sequence %d after a client saw %d", read.Node, read.Sequence, expected)
		if read.IsAudit {
			difference := c.rosters[c.lastSequence].describeDifference(read.Participants)
			c.expect(Durability, read.Sequence == c.lastSequence && difference == "", read.Start,
				"the audit through %s has sequence %d, expected %d; roster difference: %q", read.Node, read.Sequence, c.lastSequence, difference)
		}
	}
}
