package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// maxOfferDelay is how long commits may defer an offer. The first Step after it sends the offer.
const maxOfferDelay = 30 * time.Millisecond

// sendOfferIfDue offers a changed intent. Offers cost far more than events and outcomes, so they follow
// those in a Step of their own, and a burst of track changes shares one.
func (o *Owner) sendOfferIfDue(session *session) {
	transport := session.transport
	switch isDeferrable := o.uptime-transport.intentChangedAt < maxOfferDelay; {
	case !transport.needsOffer:
	case isDeferrable && o.hasPublishedCommit:
		o.effects.NeedsStep = true
	case isDeferrable && o.write != nil && slices.ContainsFunc(o.write.commands, command.changesTracks):
	default:
		transport.needsOffer = false
		o.applyNegotiation(session, transport.negotiator.Negotiate())
	}
}

func (c command) changesTracks() bool {
	return c.join != nil || c.request != nil && (c.request.Action == protocol.ActionPublish || c.request.Action == protocol.ActionUnpublish)
}
