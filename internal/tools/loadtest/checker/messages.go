package checker

import (
	"reflect"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// A durable message is an event, so the other checks cover its order, its durability and its single delivery. This
// file checks its audience and its sender, the pages of the history, and lossy messages.

func isMessageOrSkipped(event *protocol.Event) bool {
	return event.Type == protocol.EventMessage || event.Type == protocol.EventSkipped
}

// isPlaceholderOf reports whether event is what a client outside the audience of message gets for it.
func isPlaceholderOf(event, message *protocol.Event) bool {
	return message.Message != nil && reflect.DeepEqual(*event, protocol.Event{Sequence: message.Sequence, Epoch: message.Epoch, Type: protocol.EventSkipped})
}

func (c *client) isInAudience(message *protocol.Message, groups assignment) bool {
	if message.From == c.Identity || slices.Contains(message.To, c.Identity) {
		return true
	}
	return len(message.To) == 0 && (message.Group == "" || groups.receivesGroup(c.Identity, message.Group))
}

// hasSameContent ignores the group, which depends on the room's state.
func hasSameContent(sent, received protocol.MessageContent) bool {
	sent.Group = received.Group
	return reflect.DeepEqual(sent, received)
}

// matchesMessage reports whether event carries the content of q unchanged, under its true sender and sequence.
func (q *request) matchesMessage(event *protocol.Event) bool {
	message := event.Message
	return event.Type == protocol.EventMessage && message != nil && hasSameContent(*q.Message, message.MessageContent) &&
		message.From == event.Identity && message.Sequence == event.Sequence
}

// applyMessageEntry replaces the rest of applyEntry, because a message changes no state. One that nobody in its
// audience has received stays a placeholder.
func (p *replay) applyMessageEntry(entry *logEntry) {
	if entry.Identity == "" {
		return
	}
	p.findings.countCase(checkMessages)
	if p.state[entry.Identity] == nil && p.exact {
		p.findings.reportViolation(checkMessages, nil, evidence{entry.seen}, "message %d follows the end of the session of its sender %q", entry.Sequence, entry.Identity)
	}
	entry.client = p.room.findClient(p.state[entry.Identity])
	p.requestChecker.linkRequest(entry)
	p.checkMessageGroup(entry)
}

// messageChecker checks that no connection carries a message or a participant that its client may not know of.
type messageChecker struct {
	room     *room
	findings *findings
}

// checkReceivedMessages checks everything on c's connections, whether or not its SDK has accepted it.
func (k *messageChecker) checkReceivedMessages(c *client) {
	pages := map[uint64][]*protocol.Message{}
	lossy := lossyReceiver{
		room: k.room, findings: k.findings, messageChecker: k, client: c,
		received: map[string]*history.Record{}, sequenceByGeneration: map[uint64]uint64{},
	}
	for _, record := range c.received {
		for _, event := range record.Received.Events {
			k.checkEventAudience(c, record, event)
		}
		lossy.checkRecord(record)
		if page := record.Received.History; page != nil {
			// The owner reads a page for the group that the client is in at some time between the query and the reply.
			candidates := c.log.assignments.listBetween(c.getAppliedSequence(getTime(c.historyQueries[page.ID])), lossy.sequenceByGeneration[record.Generation])
			k.checkAudience(c, record, candidates, page.Messages...)
			if pages[page.ID] = append(pages[page.ID], page.Messages...); !page.Partial && page.Error == nil {
				k.checkPage(c, record, candidates, pages[page.ID])
			}
		}
	}
}

// checkAudience requires that c is in the audience of each message under one of candidates.
func (k *messageChecker) checkAudience(c *client, record *history.Record, candidates []assignment, messages ...*protocol.Message) {
	for _, message := range messages {
		k.findings.countCase(checkMessages)
		switch {
		case slices.ContainsFunc(candidates, func(groups assignment) bool { return c.isInAudience(message, groups) }):
		case message.To != nil:
			k.findings.reportViolation(checkMessages, c, evidence{record}, "it was sent a private message from %q to %q", message.From, message.To)
		default:
			k.findings.reportViolation(checkMessages, c, evidence{record}, "it was sent a message from %q for the group %s, which it is not in", message.From, message.Group)
		}
	}
}

func (k *messageChecker) checkEventAudience(c *client, record *history.Record, event protocol.Event) {
	groups := c.log.assignments.getAt(event.Sequence)
	if event.Message != nil {
		k.checkAudience(c, record, []assignment{groups}, event.Message)
	} else if entry := c.log.entries[event.Sequence]; event.Type == protocol.EventSkipped && entry.Message != nil && c.isInAudience(entry.Message, groups) {
		k.findings.reportViolation(checkMessages, c, evidence{entry.seen, record}, "it was sent a placeholder for message %d, although it is in the audience", event.Sequence)
	}
}

// checkPage requires exactly the selected messages of the log, up to the page's end. The last page reaches at least
// the last event that c had applied when it asked.
func (k *messageChecker) checkPage(c *client, record *history.Record, candidates []assignment, messages []*protocol.Message) {
	page := record.Received.History
	sent := c.historyQueries[page.ID]
	if sent == nil {
		k.findings.reportViolation(checkMessages, c, evidence{record}, "it was sent page %d without a query", page.ID)
		return
	}
	k.findings.countCase(checkMessages)
	query, end := sent.Sent.History, page.Next
	if end == 0 {
		end = c.getAppliedSequence(sent.Time)
	}
	bySequence := map[uint64]*protocol.Message{}
	for _, message := range messages {
		bySequence[message.Sequence], end = message, max(end, message.Sequence)
	}
	var expected []*protocol.Message
	for _, groups := range candidates {
		if expected = c.listExpectedMessages(*query, end, groups, bySequence); reflect.DeepEqual(expected, messages) {
			return
		}
	}
	k.findings.reportViolation(checkMessages, c, evidence{sent, record}, "its page of the history has the messages %v, expected %v and their events' content",
		listSequences(messages), listSequences(expected))
}

// listExpectedMessages returns the messages up to end that query selects for c. bySequence has those that c was sent.
func (c *client) listExpectedMessages(query protocol.HistoryQuery, end uint64, groups assignment, bySequence map[uint64]*protocol.Message) (expected []*protocol.Message) {
	for sequence := query.After + 1; sequence <= end && (query.Before == 0 || sequence < query.Before); sequence++ {
		// Only the page shows a message that nobody in its audience has received as an event.
		message := bySequence[sequence]
		if entry := c.log.entries[sequence]; entry != nil && entry.Type != protocol.EventSkipped {
			message = entry.Message
		}
		if message != nil && (c.isInAudience(message, groups) || bySequence[sequence] != nil) && (query.Topic == "" || query.Topic == message.Topic) {
			expected = append(expected, message)
		}
	}
	return expected
}

func listSequences(messages []*protocol.Message) (sequences []uint64) {
	for _, message := range messages {
		sequences = append(sequences, message.Sequence)
	}
	return sequences
}

// lossyReceiver follows the records of one client. The workload gives each message its own data.
type lossyReceiver struct {
	room           *room
	findings       *findings
	messageChecker *messageChecker
	client         *client
	// received is keyed by data.
	received map[string]*history.Record
	// sequenceByGeneration has the last event or welcome on each connection.
	sequenceByGeneration map[uint64]uint64
}

func (l *lossyReceiver) checkRecord(record *history.Record) {
	if welcome := record.Received.Welcome; welcome != nil {
		l.sequenceByGeneration[record.Generation] = welcome.Sequence
	}
	if events := record.Received.Events; len(events) > 0 {
		l.sequenceByGeneration[record.Generation] = events[len(events)-1].Sequence
	}
	if len(record.Received.Lossy) == 0 {
		return
	}
	// An owner relays a lossy message before the events of its next commit.
	groups := l.client.log.assignments.getAt(l.sequenceByGeneration[record.Generation])
	l.messageChecker.checkAudience(l.client, record, []assignment{groups}, record.Received.Lossy...)
	for _, message := range record.Received.Lossy {
		sent := l.room.lossyMessages[message.Data]
		if sent == nil || !reflect.DeepEqual(*message, protocol.Message{From: l.room.clients[sent.Client-1].Identity, MessageContent: groups.addressMessage(message.From, *sent.Sent.Lossy)}) {
			l.findings.reportViolation(checkMessages, l.client, evidence{sent, record}, "it was sent a lossy message that %q has not sent", message.From)
			continue
		}
		if first := l.received[message.Data]; first != nil {
			l.findings.reportViolation(checkMessages, l.client, evidence{sent, first, record}, "it was sent a lossy message twice")
		}
		l.received[message.Data] = record
		if end := l.room.clients[sent.Client-1].findSessionEnd(); end != nil && end.Sequence <= l.sequenceByGeneration[record.Generation] {
			l.findings.reportViolation(checkMessages, l.client, evidence{sent, end.seen, record}, "it was sent a lossy message of %q after the end of that session", message.From)
		}
	}
}

// findSessionEnd returns the event that removed or replaced c's session, or nil.
func (c *client) findSessionEnd() *logEntry {
	for _, entry := range c.lifecycle {
		if entry.Type == protocol.EventLeft || entry.Type == protocol.EventReplaced && entry.client != c {
			return entry
		}
	}
	return nil
}
