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

// signaling reconstructs the offer/answer exchanges of one client, on all its links, from its messages.
type signaling struct {
	transports map[uint64]*transport
	// primary is the transport of the last attachment, and selected that of the last selection. Both are nil before the join.
	primary, selected *transport
	// offers covers all transports, in time order.
	offers []*offer
	// descriptions are those of the selected transport.
	descriptions descriptionList
	transitions  []*history.Record
}

type transport struct {
	id uint64
	// links are the connections that were welcomed with the transport. Only the last one negotiates.
	links []transportLink
	// primaryPeriods is when it was the primary transport. The SDK reports its transitions only then.
	primaryPeriods intervalSet
	offers         [sideCount]map[uint64]*offer
	lastOffers     [sideCount]*offer
	// tracks has each side's last answered map from mid to track id.
	tracks       [sideCount]map[string]string
	descriptions descriptionList
	// unsettled are the client's offers whose collision has not settled.
	unsettled []*offer
}

// transportLink is a connection while it has a transport, unless it closes earlier.
type transportLink struct {
	*connection
	joinedAt, leftAt history.Time
}

func (t *transport) getLink() *connection {
	return t.links[len(t.links)-1].connection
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
	// superseded is the attachment that replaced the offer's transport while the offer was the client's last one.
	superseded *history.Record
	// carriedTrackIDs are the tracks of the client's last offer on the transport of superseded.
	carriedTrackIDs []string
	outcome         protocol.OfferOutcome
	// overtaken is the same side's previous offer, if that was still outstanding.
	overtaken *offer
	// mismatch tells how the answer fails to match.
	mismatch string
	// collided and settled are the detection and the end of a collision of a client's offer.
	collided, settled *history.Record
	// isPassiveCollision tells that the collision began on a link that was not primary.
	isPassiveCollision bool
}

func (o *offer) isOutstanding() bool {
	return o != nil && o.reply == nil && o.rollback == nil
}

// description has the sorted ids of the tracks that each side sends from record on.
type description struct {
	record *history.Record
	tracks [sideCount][]string
}

// descriptionList is in time order.
type descriptionList []description

// linkTransport handles a welcome. The offer of the hello is void unless the transport is new.
func (s *signaling) linkTransport(link *connection, welcome *history.Record) error {
	id := welcome.Received.Welcome.TransportID
	t := s.transports[id]
	isNew := t == nil
	if isNew {
		t = &transport{id: id, offers: [sideCount]map[uint64]*offer{{}, {}}, descriptions: descriptionList{{record: welcome}}}
		s.transports[id] = t
	}
	if link.transport != t && (isNew || link.closed == nil) {
		t.links = append(t.links, transportLink{connection: link, joinedAt: link.firstWelcome.Time, leftAt: never})
	}
	link.transport = t
	if firstOffer := link.hello.Sent.Hello.Offer; isNew && firstOffer != nil {
		return s.addOffer(t, welcome, clientSide, firstOffer)
	}
	return nil
}

// setPrimary handles an attachment. The collisions of the previous primary transport settle on the new one.
func (s *signaling) setPrimary(t *transport, record *history.Record) {
	s.selectTransport(t, record)
	previous := s.primary
	if previous == t {
		return
	}
	s.primary, t.primaryPeriods = t, append(t.primaryPeriods, interval{record.Time, never})
	if previous == nil {
		return
	}
	previous.primaryPeriods[len(previous.primaryPeriods)-1].end = record.Time
	if last := previous.lastOffers[clientSide]; last != nil {
		if last.superseded = record; t.lastOffers[clientSide] != nil {
			last.carriedTrackIDs = t.lastOffers[clientSide].trackIDs
		}
	}
	t.unsettled, previous.unsettled = append(t.unsettled, previous.unsettled...), nil
	t.settleIfIdle(record)
}

func (s *signaling) selectTransport(t *transport, record *history.Record) {
	if s.selected != t {
		s.selected, s.descriptions = t, append(s.descriptions, description{record, t.descriptions.getLast().tracks})
	}
}

func (s *signaling) addTransition(record *history.Record) {
	step := record.Transition
	if t := s.transports[step.TransportID]; t != nil {
		if step.Settled {
			t.settleCollisions(record)
		}
		if rolledBack := t.offers[clientSide][step.OfferID]; rolledBack != nil && step.Operation == operationRollback && step.From == stateHaveLocalOffer {
			rolledBack.rollback = record
		}
	}
	s.transitions = append(s.transitions, record)
}

// addMessage ignores a link that is nil, closed, not welcomed, or displaced from its transport.
func (s *signaling) addMessage(link *connection, record *history.Record, sender side, message *protocol.Negotiation) error {
	if link == nil || link.closed != nil || link.transport == nil || link.awaitsMove || link != link.transport.getLink() {
		return nil
	}
	t := link.transport
	if reply := message.Reply; reply != nil {
		if replied := t.offers[sender.getPeer()][reply.OfferID]; replied != nil && replied.reply == nil {
			if err := s.addReply(record, replied, reply); err != nil {
				return err
			}
		}
	}
	if message.Offer != nil && t.offers[sender][message.Offer.ID] == nil {
		if err := s.addOffer(t, record, sender, message.Offer); err != nil {
			return err
		}
	}
	if t != s.primary {
		// Without transitions, the messages show the rollback and the end of a collision.
		if crossed := t.lastOffers[clientSide]; crossed.isOutstanding() && crossed.collided != nil {
			crossed.rollback = record
		}
		t.settleIfIdle(record)
	}
	return nil
}

func (s *signaling) addOffer(t *transport, record *history.Record, sender side, message *protocol.Offer) error {
	sections, err := history.ParseSummary(message.SDP)
	if err != nil {
		return err
	}
	added := &offer{id: message.ID, side: sender, transport: t, sections: sections, sent: record}
	if sender == clientSide {
		added.negotiatedTrackIDs = t.descriptions.getLast().tracks[clientSide]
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
		t := replied.transport
		if t.descriptions = append(t.descriptions, description{record, t.applyExchange(replied.side, offered, answered)}); t == s.selected {
			s.descriptions = append(s.descriptions, t.descriptions.getLast())
		}
	}
	return nil
}

func (s *signaling) addCollision(record *history.Record, collided *offer) {
	if collided.collided == nil {
		t := collided.transport
		collided.collided, collided.isPassiveCollision, t.unsettled = record, t != s.primary, append(t.unsettled, collided)
	}
}

func (t *transport) settleIfIdle(record *history.Record) {
	if !t.lastOffers[clientSide].isOutstanding() && !t.lastOffers[serverSide].isOutstanding() {
		t.settleCollisions(record)
	}
}

func (t *transport) settleCollisions(record *history.Record) {
	for _, collided := range t.unsettled {
		collided.settled = record
	}
	t.unsettled = nil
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

func (l descriptionList) getLast() description {
	return l[len(l)-1]
}

// listInEffect returns those that were in effect during period. After a welcome there is at least one.
func (l descriptionList) listInEffect(period interval) []description {
	findIndex := func(at history.Time) int {
		count, _ := slices.BinarySearchFunc(l, at+1, func(d description, at history.Time) int { return cmp.Compare(d.record.Time, at) })
		return max(0, count-1)
	}
	return l[findIndex(period.start) : findIndex(max(period.start, period.end))+1]
}
