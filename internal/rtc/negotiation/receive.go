package negotiation

import (
	"errors"
	"fmt"

	"github.com/wovenleaf/rsfu/protocol"
)

// receiveReply ends the pending offer. It ignores a reply to an offer that has already ended.
func (n *Negotiator) receiveReply(reply *protocol.OfferReply, output *Output) error {
	switch {
	case reply.OfferID == 0 || reply.OfferID > n.lastOfferID:
		return fmt.Errorf("no such offer was sent, the last offer id is %d", n.lastOfferID)
	case reply.OfferID != n.PendingOfferID():
		return nil
	case reply.Outcome == protocol.OfferAnswered:
		return n.receiveAnswer(reply, output)
	case reply.Outcome == protocol.OfferRejected:
		return n.receiveRejection(reply, output)
	case reply.Outcome == protocol.OfferCollided && n.config.Role == Polite:
		n.rollBackOffer(protocol.OfferCollided, output)
		return nil
	default:
		return fmt.Errorf("outcome %.40q is not valid from this peer", reply.Outcome)
	}
}

func (n *Negotiator) receiveAnswer(reply *protocol.OfferReply, output *Output) error {
	exchange, err := n.prepareExchange(RemoteAnswer, n.pending.sections, reply.SDP, nil)
	if err != nil {
		return err
	}
	if _, err := n.checkRemoteTracks(exchange.sections); err != nil {
		return err
	}
	n.pending = nil
	n.commitExchange(exchange, output)
	output.addTransition(RemoteAnswer, HaveLocalOffer, Stable, reply.OfferID)
	return nil
}

// receiveRejection requires that the reply names an offered track. Otherwise the next offer would
// be the same, and be rejected forever.
func (n *Negotiator) receiveRejection(reply *protocol.OfferReply, output *Output) error {
	offered, rejected := map[string]bool{}, map[string]bool{}
	for _, id := range n.pending.message.Tracks {
		offered[id] = true
	}
	for _, id := range reply.TrackIDs {
		if offered[id] {
			rejected[id] = true
		}
	}
	if len(rejected) == 0 {
		return fmt.Errorf("track_ids of the rejection names no offered track, reason %.200q", reply.Reason)
	}
	n.rollBackOffer(protocol.OfferRejected, output)
	n.intent.rejectTracks(rejected, reply.Reason, output)
	return nil
}

// receiveOffer returns the outcome of offer. A repeated offer is not a collision: a pending local
// offer was made after its outcome.
func (n *Negotiator) receiveOffer(offer *protocol.Offer, output *Output) (*protocol.OfferReply, error) {
	switch {
	case offer.ID == 0:
		return nil, errors.New("id must be at least 1")
	case n.lastReply != nil && offer.ID == n.lastReply.OfferID:
		return n.lastReply, nil
	case n.lastReply != nil && offer.ID < n.lastReply.OfferID:
		// A gap is valid: an offer that was lost and then rolled back is never resent.
		return nil, fmt.Errorf("id is below the previous offer id %d", n.lastReply.OfferID)
	case n.pending != nil && n.config.Role == Impolite:
		return &protocol.OfferReply{OfferID: offer.ID, Outcome: protocol.OfferCollided}, nil
	case n.pending != nil:
		n.rollBackOffer(protocol.OfferCollided, output)
	}
	return n.answerOffer(offer, output)
}

// answerOffer applies and answers offer, or rejects it without any effect.
func (n *Negotiator) answerOffer(offer *protocol.Offer, output *Output) (*protocol.OfferReply, error) {
	exchange, err := n.prepareExchange(RemoteOffer, n.sections, offer.SDP, offer.Tracks)
	if err != nil {
		return nil, err
	}
	reply := &protocol.OfferReply{OfferID: offer.ID}
	trackIDs, reason := checkCodecs(exchange.remote, offer.Tracks)
	if len(trackIDs) == 0 {
		trackIDs, reason = n.checkRemoteTracks(exchange.sections)
	}
	if len(trackIDs) > 0 {
		reply.Outcome, reply.TrackIDs, reply.Reason = protocol.OfferRejected, trackIDs, reason.Error()
		return reply, nil
	}
	output.addTransition(RemoteOffer, Stable, HaveRemoteOffer, offer.ID)
	n.commitExchange(exchange, output)
	reply.Outcome, reply.SDP = protocol.OfferAnswered, n.marshalDescription(LocalAnswer, n.sections)
	output.addTransition(LocalAnswer, HaveRemoteOffer, Stable, offer.ID)
	return reply, nil
}
