package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// messageOracle checks messages against what their senders asked for, and shares no logic with package messages. The
// oracle's general checks add that every client applies the committed events once and in order.
type messageOracle struct {
	simulation  *simulation
	finalizedAt time.Duration
	// sent is keyed by data.
	sent map[string]*sentMessage
	// attributes is nil in a run without them.
	attributes *attributeOracle
}

type sentMessage struct {
	content  protocol.MessageContent
	roomName string
	// sender is nil for the backend.
	sender    *client
	isDurable bool
	// sequence is the event of a durable message, or 0. receivers are those of a lossy one.
	sequence  uint64
	receivers map[*client]bool
}

// historyRequest is the tag of a query. The page must have all up to knownSequence, which its client had applied.
type historyRequest struct {
	query         protocol.HistoryQuery
	knownSequence uint64
}

func (m *sentMessage) getSenderIdentity() string {
	if m.sender == nil {
		return ""
	}
	return m.sender.claims.Identity
}

func (m *sentMessage) isFor(c *client) bool {
	identity := c.claims.Identity
	return c.claims.Room == m.roomName && (len(m.content.To) == 0 || identity == m.getSenderIdentity() || slices.Contains(m.content.To, identity))
}

// findOriginal fails unless message is one that was sent, unchanged.
func (o *messageOracle) findOriginal(message *protocol.Message) *sentMessage {
	sent := o.sent[message.Data]
	if sent == nil || !reflect.DeepEqual(sent.content, message.MessageContent) || message.From != sent.getSenderIdentity() || sent.isDurable != (message.Sequence != 0) {
		failf("nobody has sent %.200v", fmt.Sprint(*message))
	}
	return sent
}

// checkCommitted handles a newly saved event that has a message.
func (o *messageOracle) checkCommitted(history *roomHistory, event protocol.Event) {
	sent := o.findOriginal(event.Message)
	if sent.sequence != 0 || event.Message.Sequence != event.Sequence {
		failf("message of event %d was already saved as event %d, or names the sequence %d", event.Sequence, sent.sequence, event.Message.Sequence)
	}
	sent.sequence = event.Sequence
	o.simulation.counts["message saved"]++
	if c := sent.sender; c != nil && (c.endReason != "" || history.clients[event.Identity] != c) {
		failf("message of %s was saved as event %d after its session had ended with %q", c, event.Sequence, c.endReason)
	}
	for _, r := range history.restrictions {
		if r.Identity == event.Identity && r.Grants != nil && !slices.Contains(r.Grants.Send, event.Message.Topic) && !slices.Contains(r.Grants.Send, "*") {
			failf("message of event %d bypasses the grants of event %d", event.Sequence, r.Sequence)
		}
	}
}

// restoreSkipped returns the committed event for which a node sends event to c. It fails if c must not get it in that form.
func (o *messageOracle) restoreSkipped(history *roomHistory, c *client, event protocol.Event) protocol.Event {
	if event.Type != protocol.EventSkipped || event.Sequence > uint64(len(history.events)) {
		return event
	}
	committed := history.events[event.Sequence-1]
	isBare := reflect.DeepEqual(event, protocol.Event{Sequence: committed.Sequence, Epoch: committed.Epoch, Type: protocol.EventSkipped})
	if isBare && isHiddenFrom(c, committed.Identity) {
		o.simulation.counts["hidden event skipped"]++
		return committed
	}
	if !isBare || committed.Message == nil || o.findOriginal(committed.Message).isFor(c) {
		failf("%s was sent %+v in place of a %s event", c, event, committed.Type)
	}
	o.simulation.counts["private message skipped"]++
	return committed
}

// checkPrivacy checks everything that a node writes to c, whether or not the SDK would accept it.
func (o *messageOracle) checkPrivacy(c *client, message protocol.ServerMessage) {
	checkRecorderHidden(c, message)
	disclosed := slices.Clone(message.Lossy)
	if message.History != nil {
		disclosed = append(disclosed, message.History.Messages...)
	}
	for _, event := range message.Events {
		if event.Message != nil {
			disclosed = append(disclosed, event.Message)
		}
	}
	for _, item := range disclosed {
		if !o.findOriginal(item).isFor(c) {
			failf("%s was sent the message %d of %q to %q", c, item.Sequence, item.From, item.To)
		}
	}
}

func (o *messageOracle) checkClientEffect(c *client, effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.MessagesEnabled:
		if c.hasMessagesEnabled = true; o.simulation.now < o.finalizedAt {
			failf("%s may send messages before the finalization", c)
		}
	case clientstate.Attached:
		if c.joinSequence == 0 {
			c.joinSequence = effect.Welcome.Sequence
		}
	case clientstate.LossyReceived:
		o.checkLossy(c, effect.Message)
	case clientstate.HistoryRead:
		o.checkPage(c, effect.Tag.(historyRequest), effect.Page)
	}
}

func (o *messageOracle) checkLossy(c *client, message protocol.Message) {
	sent := o.findOriginal(&message)
	if sent.receivers[c] || sent.sender == c {
		failf("%s received a lossy message of %s twice, or its own", c, sent.sender)
	}
	sent.receivers[c] = true
	o.simulation.counts["lossy message received"]++
	for _, event := range o.simulation.oracle.getRoom(c.claims.Room).events[:c.appliedSequence] {
		if event.Identity == message.From && event.Reason == protocol.CodeBanned {
			failf("%s received a lossy message of %s after its ban", c, sent.sender)
		}
	}
}

// checkPage requires exactly the selected messages up to the end of the page, and asks for the next one.
func (o *messageOracle) checkPage(c *client, request historyRequest, page protocol.HistoryPage) {
	c.pendingQueryCount--
	query, end := request.query, page.Next
	var actual, expected []uint64
	for _, message := range page.Messages {
		actual = append(actual, message.Sequence)
	}
	if end == 0 {
		end = slices.Max(append(slices.Clone(actual), request.knownSequence))
	}
	for _, event := range o.simulation.oracle.getRoom(c.claims.Room).events[query.After:end] {
		if message := event.Message; message != nil && o.findOriginal(message).isFor(c) &&
			(query.Topic == "" || query.Topic == message.Topic) && (query.Before == 0 || event.Sequence < query.Before) {
			expected = append(expected, event.Sequence)
		}
	}
	if page.Error != nil || !slices.Equal(actual, expected) {
		failf("%s read the messages %v and the error %v for %+v, expected %v", c, actual, page.Error, query, expected)
	}
	o.simulation.counts["history page checked"]++
	if query.After = page.Next; page.Next != 0 {
		o.simulation.schedule(0, func() { c.readHistory(query) })
	}
}

// checkBackendResult checks the accepted result of the backend's message or attribute change.
func (o *messageOracle) checkBackendResult(command room.Moderation, result room.ModerationResult) {
	if command.Attributes != nil {
		o.attributes.checkBackendResult(command, result)
		return
	}
	if saved := o.sent[command.Message.Data].sequence; saved != result.Sequence {
		failf("message of the backend has the result %d, but the log has sequence %d", result.Sequence, saved)
	}
	o.simulation.counts["backend message saved"]++
}
