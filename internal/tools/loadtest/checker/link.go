package checker

import (
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// connection is one WebSocket. Only hello is never nil. It has a second welcome if its replica becomes the owner.
type connection struct {
	hello, firstWelcome, lastWelcome, closed *history.Record
	// pauses is its last welcome or announcement of paused tracks.
	pauses *history.Record
	// transport is that of its last welcome or move. awaitsMove lasts from a move until the node's message about it.
	transport                  *transport
	awaitsMove, hasMoveMessage bool
}

// getNode needs a welcome.
func (c *connection) getNode() protocol.Node {
	return c.firstWelcome.Received.Welcome.Node
}

// attachment is a connection as the primary link of one epoch.
type attachment struct {
	*connection
	// demoted is nil unless the node told the client that it had lost the room.
	welcome, attached, demoted *history.Record
	// reconnectStart is the first sign of the outage that this attachment ended.
	reconnectStart history.Time
}

func (a *attachment) getWelcome() *protocol.Welcome {
	return a.welcome.Received.Welcome
}

func (a *attachment) getEpoch() int64 {
	return a.welcome.Received.Epoch
}

// getStart returns when the client asked for the attachment. A promotion answers no request.
func (a *attachment) getStart() history.Time {
	if a.welcome == a.firstWelcome && !a.hello.Sent.Hello.Passive {
		return a.hello.Time
	}
	return a.welcome.Time
}

// isRebuildOf reports whether a replaced the transport of previous within one epoch.
func (a *attachment) isRebuildOf(previous *attachment) bool {
	return a.getEpoch() == previous.getEpoch() && a.getWelcome().TransportID != previous.getWelcome().TransportID
}

// selection is the link that serves the client from record on: that of an attachment, or of an activation.
type selection struct {
	*connection
	record *history.Record
	// attachment is nil for an activation.
	attachment *attachment
	// owner is attachment, or the one to whose transport an activation has returned while it lasted.
	owner *attachment
}

// getStart returns when the client first acted on the failure that the selection ended.
func (s *selection) getStart() history.Time {
	if s.attachment != nil {
		return s.attachment.getStart()
	}
	return s.record.Time
}

// getReconnectStart returns the first sign of the outage that the selection ended.
func (s *selection) getReconnectStart() history.Time {
	if s.attachment != nil {
		return s.attachment.reconnectStart
	}
	return s.record.Time
}

func (c *client) addAttached(record *history.Record) error {
	link := c.connections[record.Generation]
	if link == nil || link.lastWelcome == nil {
		return fmt.Errorf("attached generation %d has no welcome", record.Generation)
	}
	added := &attachment{connection: link, welcome: link.lastWelcome, attached: record}
	c.attachments, c.standbyNames = append(c.attachments, added), append(c.standbyNames, added.welcome)
	c.selectLink(&selection{link, record, added, added})
	c.signaling.setPrimary(link.transport, record)
	return nil
}

// addActivated ignores an activation of the selected transport and node, which follows an attachment.
func (c *client) addActivated(record *history.Record) error {
	activated := c.signaling.transports[record.TransportID]
	if activated == nil {
		return fmt.Errorf("activated transport %d has no welcome", record.TransportID)
	}
	if c.hasJoined() && (activated != c.signaling.selected || activated.getLink().getNode() != c.selections[len(c.selections)-1].getNode()) {
		selected := &selection{connection: activated.getLink(), record: record}
		if last := c.getLastAttachment(); c.isAttachedTo(selected.connection) && last.demoted == nil {
			selected.owner = last
		}
		c.selectLink(selected)
		c.signaling.selectTransport(activated, record)
	}
	return nil
}

func (c *client) selectLink(selected *selection) {
	c.selections = append(c.selections, selected)
	pauses := *selected.pauses
	pauses.Time = selected.record.Time
	c.pauseRecords = append(c.pauseRecords, &pauses)
}

func (c *client) setPauses(link *connection, record *history.Record) {
	link.pauses = record
	if c.hasJoined() && link.closed == nil && link.transport != nil && link.transport == c.signaling.selected {
		c.pauseRecords = append(c.pauseRecords, record)
	}
}

func (c *client) isAttachedTo(link *connection) bool {
	return c.hasJoined() && c.getLastAttachment().connection == link && link.closed == nil
}

// findLink returns the connection to url that was welcomed last until the given time, or nil.
func (c *client) findLink(url string, at history.Time) (found *connection) {
	for _, link := range c.connections {
		if link.transport == nil || link.firstWelcome.Time > at || link.hello.URL != url && link.getNode().URL != url {
			continue
		}
		if found == nil || link.hello.Generation > found.hello.Generation {
			found = link
		}
	}
	return found
}

// findSelection returns the index of the selection in effect at the given time, or -1 before the join.
func (c *client) findSelection(at history.Time) int {
	index := len(c.selections) - 1
	for index >= 0 && c.selections[index].record.Time > at {
		index--
	}
	return index
}

// findNamedStandby returns the URL of the last standby that the owner of c had named until the given time, or "".
func (c *client) findNamedStandby(at history.Time) string {
	for _, record := range slices.Backward(c.standbyNames) {
		switch message := record.Received; {
		case record.Time > at:
		case message.Heartbeat != nil:
			return message.Heartbeat.Link.URL
		case message.Welcome.Link != nil:
			return message.Welcome.Link.URL
		default:
			return ""
		}
	}
	return ""
}

// findStandbyLink returns the open link to the named standby if, at the given time, its transport had had the
// time to connect and its node had no recent fault. It returns nil otherwise.
func (m *faultModel) findStandbyLink(c *client, at history.Time) *connection {
	link := c.findLink(c.findNamedStandby(at), at-observationMargin-handshakeRoundTrips*c.RTT)
	if link == nil || getTime(link.closed) < at {
		return nil
	}
	preceding := interval{at - settleTimeout, at}
	if c.offline.overlaps(preceding) || m.findFaultsOfNode(link.getNode().Name).overlaps(preceding) {
		return nil
	}
	return link
}

// handshakeRoundTrips is the number of round trips that ICE and DTLS need after a welcome.
const handshakeRoundTrips = 4
