package mirror

import (
	"math/rand/v2"
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
)

const (
	// transportIDLimit keeps an id short in a message.
	transportIDLimit = 1 << 48
	// A message takes no further transport from about maxMessageBytes on. A downlink's checkpoint and position have about downlinkBytes.
	maxMessageBytes, downlinkBytes = 256 << 10, 100
)

// Sender is the active replica's end. It holds the index grants, and so lasts as long as the keys of its transports. It
// has at most one message in flight.
type Sender struct {
	random     *rand.Rand
	transports []*Transport
	epoch      int64
	// token is nil until the current standby has replied.
	token *indexgrant.Token
	// next has the session, the last sequence, and the closed ids for the next message.
	next message
	// pending is the encoded message that has no reply yet.
	pending []byte
	// recordedBytes estimates the large parts of the next message.
	recordedBytes int
	// uplinks is a buffer of Transport.RecordState.
	uplinks []UplinkState
}

// NewSender returns a Sender without transports, which needs Redirect before its first message.
func NewSender(random *rand.Rand) *Sender { return &Sender{random: random} }

// OpenTransport adds a transport whose handshake this replica has completed. Its block of SSRCs starts at firstSSRC.
func (s *Sender) OpenTransport(association Association, firstSSRC uint32) *Transport {
	return s.addTransport(1+s.random.Uint64N(transportIDLimit-1), association, indexgrant.NewHolder[Mapping](firstSSRC))
}

// InheritTransport adds a transport of Receiver.Activate.
func (s *Sender) InheritTransport(inheritance *Inheritance) *Transport {
	return s.addTransport(inheritance.id, inheritance.Association, inheritance.holder)
}

func (s *Sender) addTransport(id uint64, association Association, holder *indexgrant.Holder[Mapping]) *Transport {
	t := &Transport{Holder: holder, sender: s, id: id, association: association}
	s.transports = append(s.transports, t)
	return t
}

// CloseTransport makes the standby drop t with its keys.
func (s *Sender) CloseTransport(t *Transport) {
	s.transports = slices.DeleteFunc(s.transports, func(other *Transport) bool { return other == t })
	if t.sent != nil {
		s.next.closedIDs = append(s.next.closedIDs, t.id)
	}
}

// Redirect starts again with another standby, or with one that has lost its state. Its grants name epoch. A transport whose
// earlier grant is still open is mirrored only after a release or a vote.
func (s *Sender) Redirect(epoch int64) {
	s.epoch, s.token, s.next, s.pending = epoch, nil, message{session: s.random.Uint64()}, nil
	for _, t := range s.transports {
		t.sent, t.change, t.staleSSRCs = nil, transportChange{}, nil
	}
}

// GetToken returns that of the current standby, if it has replied.
func (s *Sender) GetToken() (token indexgrant.Token, found bool) {
	if s.token == nil {
		return token, false
	}
	return *s.token, true
}

// HasOpenGrant reports whether a transport has an open grant for the standby with token.
func (s *Sender) HasOpenGrant(token indexgrant.Token) bool {
	return slices.ContainsFunc(s.transports, func(t *Transport) bool {
		grant, isOpen := t.GetOpenGrant()
		return isOpen && grant.Token == token
	})
}

// ReceiveRelease closes the grants of the standby with token.
func (s *Sender) ReceiveRelease(token indexgrant.Token) {
	for _, t := range s.transports {
		t.ReceiveRelease(indexgrant.Release{Token: token})
	}
}

// GetPendingMessage returns the last result of BuildMessage until ReceiveReply, and otherwise nil.
func (s *Sender) GetPendingMessage() []byte { return s.pending }

// IsMessageFull reports whether the remaining transports should record their state for a later message.
func (s *Sender) IsMessageFull() bool { return s.recordedBytes >= maxMessageBytes }

// BuildMessage returns the changes that the transports have recorded under the table with tableSequence, or nil if the
// standby needs no message. It always needs one that has the event changedAt. There must be no pending message.
// isComplete tells that every transport has recorded its state.
//
// A message may have keys, and must never be logged or stored.
func (s *Sender) BuildMessage(tableSequence, changedAt uint64, isComplete bool) []byte {
	m, isGranted := s.next, false
	if s.recordedBytes = 0; !isComplete {
		tableSequence = m.tableSequence
	}
	for _, t := range s.transports {
		if isGranted = isGranted || t.sent != nil; !t.change.isEmpty() {
			t.change.id = t.id
			m.changes, t.change = append(m.changes, t.change), transportChange{}
		}
	}
	if len(m.changes)+len(m.closedIDs) > 0 || s.token == nil && len(s.transports) > 0 || isGranted && changedAt > m.tableSequence {
		m.sequence, m.tableSequence = m.sequence+1, tableSequence
		s.pending, s.next = encode(&m, visitMessage), message{session: m.session, sequence: m.sequence, tableSequence: tableSequence}
	}
	return s.pending
}

// ReceiveReply takes the reply to the pending message. If it returns false, the standby has lost its state, and needs Redirect.
func (s *Sender) ReceiveReply(data []byte) (canContinue bool) {
	r, err := decode(data, visitReply)
	if err != nil || r.isRefused || (s.token == nil) == (r.token == nil) {
		return false
	}
	if s.pending = nil; r.token != nil {
		s.token = r.token
	}
	for _, a := range r.acknowledgements {
		if i := slices.IndexFunc(s.transports, func(t *Transport) bool { return t.id == a.transportID }); i >= 0 {
			s.transports[i].ReceiveAcknowledgement(a.Acknowledgement)
		}
	}
	return true
}
