package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// maxOfferDelay is how long an offer may wait for a commit that would outdate it.
const maxOfferDelay = 30 * time.Millisecond

// sendOfferIfDue offers a changed intent. Offers cost far more than events and outcomes, so they follow
// those in a Step of their own, and a burst of track changes shares one.
func (o *Owner) sendOfferIfDue(session *session) {
	switch transport := session.transport; {
	case !transport.needsOffer:
	case o.hasPublishedCommit:
		o.effects.NeedsStep = true
	case o.uptime-transport.intentChangedAt < maxOfferDelay && o.write != nil && slices.ContainsFunc(o.write.commands, command.changesTracks):
	default:
		transport.needsOffer = false
		o.applyNegotiation(session, transport.negotiator.Negotiate())
	}
}

func (c command) changesTracks() bool {
	return c.join != nil || c.request != nil && (c.request.Action == protocol.ActionPublish || c.request.Action == protocol.ActionUnpublish)
}
