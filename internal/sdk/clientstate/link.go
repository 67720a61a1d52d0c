package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// unusedLinkTimeout is how long a link stays open after its last use, for the packets of publishers that
// switch later, and for retransmissions.
const unusedLinkTimeout = 3 * time.Second

// link is the client's connection and transport to one replica of the room. There is one per node URL.
type link struct {
	node protocol.Node
	// connection is nil after it has closed. The transport outlives it, so that a resume needs no handshake.
	connection *connection
	transport  *transport
	// activation is the highest one that the replica has announced, or zero.
	activation protocol.Activation
	// activationReceivedAt is when one last arrived on the media path, or nil.
	activationReceivedAt *time.Duration
	paused               *protocol.Paused
	layerCounts          map[string]int
	usedAt               time.Duration
	move                 linkMove
}

// connection is a WebSocket that has been welcomed.
type connection struct {
	generation             uint64
	receivedAt, nextPingAt time.Duration
	// reported is the last ping, without its sequence.
	reported protocol.Ping
	// predatesNetworkChange tells that the connection, which was not the primary one, may use an address that is about to fail.
	predatesNetworkChange bool
	// replyDeadline, if not 0, closes the connection unless a message arrives before it.
	replyDeadline time.Duration
	preferences   preferenceState
	speakers      []string
	packetTime    protocol.PacketTime
	// pendingQuality is the last such message, until it has been applied.
	pendingQuality *protocol.Quality
}

// findLink returns the first link that matches, or nil.
func (c *Client) findLink(matches func(*link) bool) *link {
	if index := slices.IndexFunc(c.links, matches); index >= 0 {
		return c.links[index]
	}
	return nil
}

func (c *Client) findLinkByURL(url string) *link {
	return c.findLink(func(l *link) bool { return l.node.URL == url })
}

func (c *Client) findLinkByGeneration(generation uint64) *link {
	return c.findLink(func(l *link) bool { return l.connection != nil && l.connection.generation == generation })
}

func (c *Client) findLinkByTransport(transportID uint64) *link {
	return c.findLink(func(l *link) bool { return l.transport.id == transportID })
}

// hasReceivedWithin reports whether l, which may be nil, has a connection whose last message is younger than timeout.
func (c *Client) hasReceivedWithin(l *link, timeout time.Duration) bool {
	return l != nil && l.connection != nil && c.uptime-l.connection.receivedAt < timeout
}

// hasCurrentConnection reports whether l, which may be nil, has a connection that needs no replacement.
func (l *link) hasCurrentConnection() bool {
	return l != nil && l.connection != nil && !l.connection.predatesNetworkChange
}

// attachLink gives the connection of welcomed to the link to the node that sent welcome.
func (c *Client) attachLink(welcomed *attempt, welcome protocol.Welcome) *link {
	attached := c.findLinkByURL(welcome.Node.URL)
	if attached != nil && attached.transport.id != welcome.TransportID {
		c.closeLink(attached)
		attached = nil
	}
	if attached != nil {
		c.closeConnection(attached)
	} else {
		attached = &link{node: welcome.Node, transport: newTransport(welcomed, c.uptime)}
		attached.transport.mayMove = c.config.MovesTransport && welcome.HasCapability(protocol.CapabilityMovingTransport)
		c.links = append(c.links, attached)
	}
	attached.move.lastGeneration = welcomed.generation
	attached.connection = &connection{generation: welcomed.generation, receivedAt: c.uptime, nextPingAt: c.uptime + protocol.PingInterval}
	attached.paused, attached.usedAt = nil, c.uptime
	c.restartPreferences(attached)
	return attached
}

// handleLinkMessage handles what any replica may send, and leaves the rest to handleOwnerMessage.
func (c *Client) handleLinkMessage(l *link, message protocol.ServerMessage) {
	if !c.hasReceivedWithin(l, silenceTimeout) {
		// The answer may be queued behind this message.
		l.transport.offeredAt = c.uptime
	}
	l.connection.receivedAt, l.connection.replyDeadline = c.uptime, 0
	if c.isPrimary(l) && message.Epoch == 0 && message.Error == nil {
		c.primary = nil // The replica has lost the room.
	}
	switch {
	case message.Welcome != nil && message.Epoch >= c.epoch && l.transport.hasLeft:
		// The owner has reversed the move, and needs a new transport.
		c.closeLink(l)
		c.followRedirect(protocol.Redirect{Node: message.Welcome.Node, Epoch: message.Epoch})
	case message.Welcome != nil && message.Epoch >= c.epoch:
		l.paused = nil
		c.restartPreferences(l)
		c.acceptOwner(l, message.Epoch, *message.Welcome, 0)
	case message.Negotiation != nil:
		c.handleNegotiation(l, *message.Negotiation)
	case message.Move != nil:
		c.handleMove(l, *message.Move)
	case message.Ballot != nil:
		if l.transport.id == message.Ballot.TransportID && l.transport.tryVote(message.Ballot.Number) {
			c.sendOnLink(l, protocol.ClientMessage{Vote: message.Ballot})
		}
	case message.Paused != nil:
		l.paused = message.Paused
	case message.Speakers != nil:
		l.connection.speakers = message.Speakers.Identities
	case message.PacketTime != nil:
		l.connection.packetTime = *message.PacketTime
	case message.Quality != nil:
		l.connection.pendingQuality = message.Quality
	case message.Layers != nil:
		l.layerCounts = message.Layers.Counts
	case message.NewOwner != nil:
		c.handleNewOwner(*message.NewOwner)
	case message.Redirect != nil:
		c.closeConnection(l)
		c.followRedirect(*message.Redirect)
	case message.Error != nil && message.Error.Code == protocol.CodeTransportFailed:
		c.closeLink(l)
	case c.isPrimary(l):
		c.handleOwnerMessage(message)
	case message.Error != nil:
		c.closeConnection(l)
	case message.Heartbeat != nil:
		l.move.recordContinuation(message.Heartbeat.Continues)
		c.handleActivation(l, message.Heartbeat.Activation)
	}
}

// advanceLinks negotiates on every link, and closes those that are dead or unused.
func (c *Client) advanceLinks() {
	for _, l := range slices.Clone(c.links) {
		if l.connection != nil && c.hasTimedOut(l.connection) {
			c.closeConnection(l)
		}
		switch {
		case c.isObsolete(l):
			c.closeLink(l)
		case l == c.ownerLink || l == c.activeLink || c.isStandbyExpected() && l.node.URL == c.welcome.Link.URL:
			l.usedAt = c.uptime
		case l.connection == nil || c.uptime-l.usedAt >= unusedLinkTimeout || c.enteredGroupAt != nil && l.usedAt <= *c.enteredGroupAt:
			c.closeLink(l)
		}
		if l.connection != nil {
			c.sendPreferencesIfDue(l)
			c.advanceNegotiation(l)
		}
	}
}

func (c *Client) hasTimedOut(open *connection) bool {
	return c.uptime-open.receivedAt >= abandonTimeout || open.replyDeadline != 0 && c.uptime >= open.replyDeadline
}

func (c *Client) sendOnLink(l *link, message protocol.ClientMessage) {
	c.emit(Send{Generation: l.connection.generation, Message: message})
}

func (c *Client) closeConnection(l *link) {
	if l.connection == nil {
		return
	}
	c.emit(Close{Generation: l.connection.generation})
	l.connection = nil
	if l == c.ownerLink {
		c.primary = nil
	} else if c.isStandbyExpected() && l.node.URL == c.welcome.Link.URL {
		c.scheduleStandby(firstRetryDelay)
	}
}

// closeLink discards the transport. Only a Hello creates one, so the connection goes too.
func (c *Client) closeLink(l *link) {
	c.closeConnection(l)
	if l == c.ownerLink {
		c.ownerLink = nil
	}
	if l.transport == c.ownerTransport {
		c.setOwnerTransport(nil)
	}
	if l == c.activeLink {
		c.activeLink = nil
	}
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	if !l.transport.hasLeft {
		c.emit(CloseTransport{TransportID: l.transport.id})
	}
}
