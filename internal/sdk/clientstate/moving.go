package clientstate

import (
	"net/netip"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/protocol"
)

// replacedLifetime is how long the second transport still receives after a move. It brings the audio of the publishers that
// have not moved yet.
const replacedLifetime = time.Second

// CheckStandbyPath is the Effect that makes a transport keep a path to Node, instead of any earlier one. Without Candidates
// it keeps none. It leads to StandbyPathChanged, and to TransportMoved if that node starts to send.
type CheckStandbyPath struct {
	TransportID uint64
	Node        protocol.Node
	Candidates  []netip.AddrPort
}

// MoveTransport is the Effect that makes a transport continue at Node, unless it already does. Generation is that of the
// last connection to Node. ReplacedID is the second transport, which only receives from now on.
type MoveTransport struct {
	TransportID, ReplacedID, Generation uint64
	Node                                protocol.Node
	Candidates                          []netip.AddrPort
}

// StandbyPathChanged is the Input that tells whether the node of the last CheckStandbyPath answers.
type StandbyPathChanged struct {
	TransportID uint64
	URL         string
	IsAnswered  bool
}

// TransportMoved is the Input that tells that a transport has followed the node at URL by itself.
type TransportMoved struct {
	TransportID uint64
	URL         string
}

func (CheckStandbyPath) isEffect() {}
func (MoveTransport) isEffect()    {}

// mover is a client's state of the moving transport.
type mover struct {
	// checked is the transport that has a path to the node of checkedLink. Both are nil without one.
	checked     *transport
	checkedLink *link
	isAnswered  bool
	replaced    []replacedTransport
	// leftURL is the node that the transport has left in a planned move. If that becomes the standby, its first dial has no delay,
	// because a client on two links would still have its link there.
	leftURL string
}

// replacedTransport is a second transport whose link has got the first one.
type replacedTransport struct {
	id      uint64
	closeAt time.Duration
}

// linkMove is a link's state of the same.
type linkMove struct {
	// continuedID is that of the last heartbeat's protocol.Continuation, or 0. candidates are those of the last one.
	continuedID uint64
	candidates  []netip.AddrPort
	// lastGeneration is that of the link's last connection.
	lastGeneration uint64
}

func (m *linkMove) recordContinuation(continuation *protocol.Continuation) {
	if m.continuedID = 0; continuation == nil {
		return
	}
	m.continuedID, m.candidates = continuation.TransportID, nil
	for _, text := range continuation.Candidates {
		if candidate, err := netip.ParseAddrPort(text); err == nil {
			m.candidates = append(m.candidates, candidate)
		}
	}
}

func (input StandbyPathChanged) applyTo(c *Client) {
	if m := &c.mover; m.checked != nil && m.checked.id == input.TransportID && m.checkedLink.node.URL == input.URL {
		m.isAnswered = input.IsAnswered
	}
}

func (input TransportMoved) applyTo(c *Client) {
	switch source, target := c.findLinkByTransport(input.TransportID), c.findLinkByURL(input.URL); {
	case source == nil || source == target:
	case target == nil || target.transport.hasLeft:
		c.closeLink(source)
	default:
		c.moveTransport(source, target)
	}
}

// handleMove continues the negotiation with the replica of l, if that has the same state of it.
func (c *Client) handleMove(l *link, move protocol.TransportVersion) {
	source := c.findLinkByTransport(move.TransportID)
	if source == nil || !source.transport.mayMove || l.transport.hasLeft {
		c.closeLink(l)
		return
	}
	if source != l {
		c.moveTransport(source, l)
	}
	if l.transport.negotiator.GetServerVersion() != move.Version {
		c.closeLink(l)
		return
	}
	l.transport.awaitsMove = false
	c.sendOnLink(l, protocol.ClientMessage{Moved: &move})
	c.setIntent(l.transport.negotiator)
	c.applyNegotiation(l, l.transport.negotiator.Resend())
}

// moveTransport leaves source without a transport. Its connection carries the session until the room has a new owner.
func (c *Client) moveTransport(source, target *link) {
	moved, replacedID := source.transport, target.transport.id
	isOwnerLink := c.ownerTransport == target.transport
	c.mover = mover{replaced: append(c.mover.replaced, replacedTransport{id: replacedID, closeAt: c.uptime + replacedLifetime})}
	if c.isStandbyUrgent() {
		c.mover.leftURL = source.node.URL
	}
	source.transport, target.transport = &transport{negotiator: c.newNegotiator(), hasLeft: true}, moved
	moved.awaitsMove, target.move.continuedID, target.activationReceivedAt, c.activeLink = true, 0, new(c.uptime), target
	c.emit(MoveTransport{
		TransportID: moved.id, ReplacedID: replacedID, Generation: target.move.lastGeneration, Node: target.node, Candidates: target.move.candidates,
	})
	if isOwnerLink {
		c.setOwnerTransport(moved)
	}
}

// closeIfContinued takes a refused Welcome. Its sender may have continued the transport to the owner after the client had closed
// their link. The next Hello then asks for a new transport.
func (c *Client) closeIfContinued(message protocol.ServerMessage) {
	if welcome := message.Welcome; welcome != nil && max(message.Epoch, welcome.Activation.Epoch) >= c.epoch {
		if l := c.findLinkByTransport(welcome.TransportID); l != nil && l.transport.mayMove && l.node.URL != welcome.Node.URL {
			c.closeLink(l)
		}
	}
}

// tryVote grants at most one of the two numbers of each grant, so that only one replica ever gets the remaining indexes.
func (t *transport) tryVote(number uint32) (isGranted bool) {
	if isGranted = indexgrant.AcceptsBallot(t.lastVote, number); isGranted {
		t.lastVote = number
	}
	return isGranted
}

// isObsolete reports whether l has lost its transport, and either the room's ownership or a replica that serves that transport.
func (c *Client) isObsolete(l *link) bool {
	return l.transport.hasLeft && (l != c.ownerLink || c.activeLink == nil || !c.isReplicaAlive(c.activeLink))
}

// findContinuingLink returns the standby's link if it has offered to continue the transport to the owner, or nil.
func (c *Client) findContinuingLink() *link {
	if c.ownerLink == nil || !c.ownerLink.transport.mayMove || !c.isStandbyExpected() {
		return nil
	}
	if l := c.findLinkByURL(c.welcome.Link.URL); l != nil && l.move.continuedID == c.ownerLink.transport.id && len(l.move.candidates) > 0 {
		return l
	}
	return nil
}

// advanceMoves keeps a path to the standby that can continue the transport to the owner.
func (c *Client) advanceMoves() {
	m := &c.mover
	c.closeReplacedTransports(c.uptime)
	var expected *transport
	standby := c.findContinuingLink()
	if standby != nil {
		expected = c.ownerLink.transport
	}
	if expected == m.checked && standby == m.checkedLink {
		return
	}
	if m.checked != nil {
		c.emit(CheckStandbyPath{TransportID: m.checked.id})
	}
	if m.checked, m.checkedLink, m.isAnswered = expected, standby, false; standby != nil {
		c.emit(CheckStandbyPath{TransportID: expected.id, Node: standby.node, Candidates: standby.move.candidates})
	}
}

func (c *Client) closeReplacedTransports(until time.Duration) {
	c.mover.replaced = slices.DeleteFunc(c.mover.replaced, func(replaced replacedTransport) bool {
		if replaced.closeAt <= until {
			c.emit(CloseTransport{TransportID: replaced.id})
		}
		return replaced.closeAt <= until
	})
}

// describeMovable returns protocol.Ping.Movable for l.
func (c *Client) describeMovable(l *link) (movable protocol.TransportVersion) {
	owner := c.ownerLink
	if owner == nil || owner == l || !owner.transport.mayMove || !l.transport.mayMove {
		return movable
	}
	movable.TransportID = owner.transport.id
	if m := &c.mover; m.checkedLink == l && m.isAnswered {
		movable.Version = owner.transport.negotiator.GetServerVersion()
	}
	return movable
}
