package clientstate

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
)

// Transitioned effects describe the transport to the owner. When that becomes another one, the previous one is
// reported as superseded, and the new one starts stable, or with the offer that it has outstanding.

// setOwnerLink records the link of the last Welcome from an owner, or nil once that link has closed.
func (c *Client) setOwnerLink(l *link) {
	if l == c.ownerLink {
		return
	}
	if previous := c.ownerLink; previous != nil {
		transition := negotiation.Transition{Operation: "supersede", From: negotiation.Stable, To: "closed"}
		if transition.OfferID = previous.transport.negotiator.PendingOfferID(); transition.OfferID != 0 {
			transition.From = negotiation.HaveLocalOffer
		}
		c.reportTransitions(previous, transition)
	}
	if c.ownerLink = l; l != nil && l.transport.negotiator.PendingOfferID() != 0 {
		// A collision outlives its transport, so the chain of offers does not start anew.
		l.transport.stableAt = min(l.transport.stableAt, c.ownerStableAt)
		c.reportTransitions(l, negotiation.Transition{
			Operation: negotiation.LocalOffer, From: negotiation.Stable, To: negotiation.HaveLocalOffer, OfferID: l.transport.negotiator.PendingOfferID(),
		})
	}
}

func (c *Client) reportTransitions(l *link, transitions ...negotiation.Transition) {
	if l == c.ownerLink {
		for _, transition := range transitions {
			c.emit(Transitioned{TransportID: l.transport.id, Transition: transition})
		}
	}
}

// markSettledTransition sets Transitioned.IsSettled at the end of a Step.
func (c *Client) markSettledTransition() {
	for index, effect := range slices.Backward(c.effects) {
		if last, isTransition := effect.(Transitioned); isTransition {
			last.IsSettled = c.ownerLink != nil && c.ownerLink.transport.negotiator.PendingOfferID() == 0
			c.effects[index] = last
			return
		}
	}
}
