package clientstate

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// promotionTimeout is how long the client waits, without a search, for the Welcome of a replica that is
// taking the room over.
const promotionTimeout = time.Second

// handleActivation records the activation of the replica of l, which may be zero or repeated.
func (c *Client) handleActivation(l *link, activation protocol.Activation) {
	if activation.Compare(l.activation) <= 0 {
		return
	}
	l.activation = activation
	c.observeEpoch(activation.Epoch)
	if activation.Epoch == c.epoch {
		c.promotionDeadline, c.promotedIncarnation = c.uptime+promotionTimeout, l.node.Incarnation
	}
}

// handleMediaActivation handles an activation that has overtaken the one on the link's connection.
func (c *Client) handleMediaActivation(input Activated) {
	if l := c.findLinkByTransport(input.TransportID); l != nil {
		l.activationReceivedAt = new(c.uptime)
		c.handleActivation(l, input.Activation)
	}
}

// handleNewOwner waits for the Welcome on an existing link to the new owner, or else looks for that node.
func (c *Client) handleNewOwner(owner protocol.Redirect) {
	l := c.findLinkByURL(owner.Node.URL)
	switch {
	case owner.Epoch < c.epoch, owner.Epoch == c.epoch && c.primary != nil:
	case l != nil && l.connection != nil && l.node == owner.Node:
		c.observeEpoch(owner.Epoch)
		c.promotionDeadline, c.promotedIncarnation = c.uptime+promotionTimeout, l.node.Incarnation
	default:
		c.followRedirect(owner)
	}
}

// selectActiveLink chooses the link to send on: the responsive one with the highest activation of the current epoch.
// The client thus returns to the owner if the standby that it has followed fails before its claim.
func (c *Client) selectActiveLink() {
	best := c.activeLink
	for _, l := range c.links {
		if l.activation.Epoch == c.epoch && !l.transport.hasLeft && (best == nil || c.isPreferred(l, best)) {
			best = l
		}
	}
	c.activeLink = best

	var selection SelectTransports
	var paused *protocol.Paused
	if best != nil {
		selection.SendID, selection.URL, selection.Activation = best.transport.id, best.node.URL, best.activation
		paused = best.paused
	}
	if c.primary != nil {
		selection.PrimaryID = c.ownerLink.transport.id
	}
	if selection != c.selection {
		c.selection = selection
		c.emit(selection)
	}
	if c.pauses.update(paused, c.roster, c.welcome) {
		c.emit(PausedChanged{TrackIDs: c.pauses.trackIDs})
	}
}

func (c *Client) isPreferred(l, other *link) bool {
	if l.activation.Epoch == other.activation.Epoch && c.isReplicaAlive(l) != c.isReplicaAlive(other) {
		return c.isReplicaAlive(l)
	}
	return l.activation.Compare(other.activation) > 0
}

func (c *Client) isReplicaAlive(l *link) bool {
	hasRecentActivation := l.activationReceivedAt != nil && c.uptime-*l.activationReceivedAt < reconnectingTimeout
	return hasRecentActivation || c.hasReceivedWithin(l, reconnectingTimeout)
}

func (c *Client) isAwaitingPromotion() bool {
	return c.uptime < c.promotionDeadline
}
