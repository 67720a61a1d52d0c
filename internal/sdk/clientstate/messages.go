package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// SendLossy is the Input that sends a valid lossy message if the session is attached, and otherwise drops it. Like
// ReadHistory and a Submit with protocol.Action.CarriesData, it may only follow MessagesEnabled.
type SendLossy struct{ Message protocol.MessageContent }

// ReadHistory is the Input that queues a valid query, whose ID the client assigns. Tag is returned in HistoryRead.
type ReadHistory struct {
	Query protocol.HistoryQuery
	Tag   any
}

// MessagesEnabled is the Effect that tells, once, that the cluster accepts messages. If the Welcome of the join
// says so, it precedes the first Attached.
type MessagesEnabled struct{}

// LossyReceived is the Effect that reports a lossy message of another participant.
type LossyReceived struct{ Message protocol.Message }

// HistoryRead is the Effect that reports the whole page for a ReadHistory, or its final error.
type HistoryRead struct {
	Page protocol.HistoryPage
	Tag  any
}

func (MessagesEnabled) isEffect() {}
func (LossyReceived) isEffect()   {}
func (HistoryRead) isEffect()     {}

// messenger is the client's state for messages. Durable ones need none: they are requests and events.
type messenger struct {
	isEnabled bool
	// queries have no page yet. The first one is in progress, under the ID lastQueryID.
	queries     []ReadHistory
	lastQueryID uint64
	// sentTo is the attachment to which the first query was sent, and received what has arrived of its page.
	sentTo   *attachment
	received []*protocol.Message
	// resendAt is the earliest uptime of the next query.
	resendAt time.Duration
}

func (input SendLossy) applyTo(c *Client) {
	if c.primary != nil {
		c.sendOnLink(c.ownerLink, protocol.ClientMessage{Lossy: &input.Message})
	}
}

func (input ReadHistory) applyTo(c *Client) {
	c.messenger.queries = append(c.messenger.queries, input)
}

// recordCapabilities takes those of an owner. None lacks protocol.CapabilityMessages after one has had it.
func (m *messenger) recordCapabilities(c *Client, capabilities []string) {
	if !m.isEnabled && slices.Contains(capabilities, protocol.CapabilityMessages) {
		m.isEnabled = true
		c.emit(MessagesEnabled{})
	}
}

// sendQueryIfDue sends the first query once to each attachment, and again after a retry.
func (m *messenger) sendQueryIfDue(c *Client) {
	if len(m.queries) == 0 || c.primary == nil || m.sentTo == c.primary || c.uptime < m.resendAt {
		return
	}
	m.lastQueryID++
	query := m.queries[0].Query
	query.ID, m.sentTo, m.received = m.lastQueryID, c.primary, nil
	c.sendOnLink(c.ownerLink, protocol.ClientMessage{History: &query})
}

func (m *messenger) handlePage(c *Client, page protocol.HistoryPage) {
	if m.sentTo == nil || page.ID != m.lastQueryID {
		return
	}
	m.received = append(m.received, page.Messages...)
	switch {
	case page.Partial:
	case page.Error != nil && !page.Error.IsFinal():
		m.sentTo, m.resendAt = nil, c.uptime+resendDelay
	default:
		page.Messages = m.received
		c.emit(HistoryRead{Page: page, Tag: m.queries[0].Tag})
		m.queries, m.sentTo, m.received = m.queries[1:], nil, nil
	}
}

// handleLossy omits the session's own messages, which the owner sends along with those of others.
func (*messenger) handleLossy(c *Client, messages []*protocol.Message) {
	for _, message := range messages {
		if message != nil && message.From != c.welcome.Identity {
			c.emit(LossyReceived{Message: *message})
		}
	}
}
