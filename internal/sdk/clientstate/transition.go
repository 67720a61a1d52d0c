package clientstate

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
)

// Transitioned effects describe the transport to the owner. When that becomes another one, the previous one is
// reported as superseded, and the new one starts stable, or with the offer that it has outstanding.

// setOwnerTransport records the transport of the last Welcome from an owner, or nil once that has closed.
func (c *Client) setOwnerTransport(t *transport) {
	if t == c.ownerTransport {
		return
	}
	if previous := c.ownerTransport; previous != nil {
		transition := negotiation.Transition{Operation: "supersede", From: negotiation.Stable, To: "closed"}
		if transition.OfferID = previous.negotiator.PendingOfferID(); transition.OfferID != 0 {
			transition.From = negotiation.HaveLocalOffer
		}
		c.reportTransitions(previous, transition)
	}
	if c.ownerTransport = t; t != nil && t.negotiator.PendingOfferID() != 0 {
		// A collision outlives its transport, so the chain of offers does not start anew.
		t.stableAt = min(t.stableAt, c.ownerStableAt)
		c.reportTransitions(t, negotiation.Transition{
			Operation: negotiation.LocalOffer, From: negotiation.Stable, To: negotiation.HaveLocalOffer, OfferID: t.negotiator.PendingOfferID(),
		})
	}
}

func (c *Client) reportTransitions(t *transport, transitions ...negotiation.Transition) {
	if t == c.ownerTransport {
		for _, transition := range transitions {
			c.emit(Transitioned{TransportID: t.id, Transition: transition})
		}
	}
}

// markSettledTransition sets Transitioned.IsSettled at the end of a Step.
func (c *Client) markSettledTransition() {
	for index, effect := range slices.Backward(c.effects) {
		if last, isTransition := effect.(Transitioned); isTransition {
			last.IsSettled = c.ownerTransport != nil && c.ownerTransport.negotiator.PendingOfferID() == 0
			c.effects[index] = last
			return
		}
	}
}
