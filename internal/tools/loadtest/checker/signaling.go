package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// side is one end of a transport.
type side int

const (
	clientSide side = iota
	serverSide
	sideCount
)

func (s side) getPeer() side {
	return serverSide - s
}

func (s side) String() string {
	return [...]string{"client", "server"}[s]
}

// signaling reconstructs the offer/answer exchanges of one client from its messages.
type signaling struct {
	// transport is the one in use, or nil before the join.
	transport *transport
	// offers and descriptions cover all transports, in time order.
	offers       []*offer
	descriptions []description
	transitions  []*history.Record
	// unsettled are the client's offers whose collision has not settled.
	unsettled []*offer
}

type transport struct {
	id         uint64
	superseded *history.Record
	offers     [sideCount]map[uint64]*offer
	lastOffers [sideCount]*offer
	// tracks has each side's last answered map from mid to track id.
	tracks [sideCount]map[string]string
}

// offer is one offer id. Of its records, only sent is never nil.
type offer struct {
	id        uint64
	side      side
	transport *transport
	// sections is released when the offer has its reply.
	sections []history.Section
	// trackIDs are the tracks of a client's offer, and negotiatedTrackIDs those that the transport
	// carried from the client when the offer was sent.
	trackIDs, negotiatedTrackIDs []string

	sent, reply, rollback *history.Record
	outcome               protocol.OfferOutcome
	// overtaken is the same side's previous offer, if that was still outstanding.
	overtaken *offer
	// mismatch tells how the answer fails to match.
	mismatch string
	// collided and settled are the detection and the end of a collision of a client's offer.
	collided, settled *history.Record
}

func (o *offer) isOutstanding() bool {
	return o != nil && o.reply == nil && o.rollback == nil
}

// description has the sorted ids of the tracks that each side sends from record on.
type description struct {
	record *history.Record
	tracks [sideCount][]string
}

// useTransport handles an accepted welcome. firstOffer is void unless the transport is new.
func (s *signaling) useTransport(record *history.Record, id uint64, firstOffer *protocol.Offer) error {
	if s.transport != nil {
		if s.transport.id == id {
			return nil
		}
		s.transport.superseded = record
	}
	s.transport = &transport{id: id, offers: [sideCount]map[uint64]*offer{{}, {}}}
	s.descriptions = append(s.descriptions, description{record: record})
	if firstOffer == nil {
		s.settleCollisions(record)
		return nil
	}
	return s.addOffer(record, clientSide, firstOffer)
}

func (s *signaling) addTransition(record *history.Record) {
	s.transitions = append(s.transitions, record)
	transition := record.Transition
	if transition.Settled && s.transport != nil && s.transport.id == transition.TransportID {
		s.settleCollisions(record)
	}
	if transition.Operation == operationRollback && transition.From == stateHaveLocalOffer && s.transport != nil && s.transport.id == transition.TransportID {
		if rolledBack := s.transport.offers[clientSide][transition.OfferID]; rolledBack != nil {
			rolledBack.rollback = record
		}
	}
}

func (s *signaling) addMessage(record *history.Record, sender side, message *protocol.Negotiation) error {
	if reply := message.Reply; reply != nil {
		if replied := s.transport.offers[sender.getPeer()][reply.OfferID]; replied != nil && replied.reply == nil {
			if err := s.addReply(record, replied, reply); err != nil {
				return err
			}
		}
	}
	if message.Offer == nil || s.transport.offers[sender][message.Offer.ID] != nil {
		return nil
	}
	return s.addOffer(record, sender, message.Offer)
}

func (s *signaling) addOffer(record *history.Record, sender side, message *protocol.Offer) error {
	sections, err := history.ParseSummary(message.SDP)
	if err != nil {
		return err
	}
	t := s.transport
	added := &offer{id: message.ID, side: sender, transport: t, sections: sections, sent: record}
	if sender == clientSide {
		added.negotiatedTrackIDs = s.descriptions[len(s.descriptions)-1].tracks[clientSide]
		for _, section := range sections {
			if section.Sends() && section.TrackID != "" {
				added.trackIDs = append(added.trackIDs, section.TrackID)
			}
		}
	}
	if previous := t.lastOffers[sender]; previous.isOutstanding() {
		added.overtaken = previous
	}
	t.offers[sender][added.id], t.lastOffers[sender] = added, added
	s.offers = append(s.offers, added)
	if t.lastOffers[sender.getPeer()].isOutstanding() {
		s.addCollision(record, t.lastOffers[clientSide])
	}
	return nil
}

func (s *signaling) addReply(record *history.Record, replied *offer, reply *protocol.OfferReply) error {
	offered := replied.sections
	replied.reply, replied.outcome, replied.sections = record, reply.Outcome, nil
	if reply.Outcome == protocol.OfferCollided && replied.side == clientSide {
		s.addCollision(record, replied)
	}
	if reply.Outcome != protocol.OfferAnswered {
		return nil
	}
	answered, err := history.ParseSummary(reply.SDP)
	if err != nil {
		return err
	}
	if replied.mismatch = describeAnswerMismatch(offered, answered); replied.mismatch == "" {
		s.descriptions = append(s.descriptions, description{record, s.transport.applyExchange(replied.side, offered, answered)})
	}
	return nil
}

func (s *signaling) addCollision(record *history.Record, collided *offer) {
	if collided.collided == nil {
		collided.collided = record
		s.unsettled = append(s.unsettled, collided)
	}
}

func (s *signaling) settleCollisions(record *history.Record) {
	for _, collided := range s.unsettled {
		collided.settled = record
	}
	s.unsettled = nil
}

// describeAnswerMismatch applies the rules of RFC 3264, section 6. It returns "" for a valid answer.
func describeAnswerMismatch(offered, answered []history.Section) string {
	if len(offered) != len(answered) {
		return fmt.Sprintf("it has %d sections, expected %d", len(answered), len(offered))
	}
	for i, offer := range offered {
		answer := answered[i]
		if answer.Mid != offer.Mid || answer.Media != offer.Media || answer.Sends() && !offer.Receives() || answer.Receives() && !offer.Sends() {
			return fmt.Sprintf("section %d is %v in the offer and %v in the answer", i, offer, answer)
		}
	}
	return ""
}

// applyExchange returns the tracks that each side sends after a valid exchange.
func (t *transport) applyExchange(offerer side, offered, answered []history.Section) (tracks [sideCount][]string) {
	answerer := offerer.getPeer()
	t.tracks[offerer] = map[string]string{}
	for i, offer := range offered {
		if offer.Sends() && answered[i].Receives() && offer.TrackID != "" {
			t.tracks[offerer][offer.Mid] = offer.TrackID
			tracks[offerer] = append(tracks[offerer], offer.TrackID)
		}
		if trackID := t.tracks[answerer][offer.Mid]; answered[i].Sends() && trackID != "" {
			tracks[answerer] = append(tracks[answerer], trackID)
		}
	}
	slices.Sort(tracks[clientSide])
	slices.Sort(tracks[serverSide])
	return tracks
}

// listDescriptions returns those that were in effect during period. After a join there is at least one.
func (s *signaling) listDescriptions(period interval) []description {
	findIndex := func(at history.Time) int {
		count, _ := slices.BinarySearchFunc(s.descriptions, at+1, func(d description, at history.Time) int { return cmp.Compare(d.record.Time, at) })
		return max(0, count-1)
	}
	return s.descriptions[findIndex(period.start) : findIndex(max(period.start, period.end))+1]
}
