package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// checkPriority is that of a peer-reflexive candidate for component 1 (RFC 8445, section 5.1.2).
	checkPriority = 110<<24 | 65535<<8 | 255
	// maxPendingChecks is how many unanswered requests a Checker remembers.
	maxPendingChecks = 32
)

// Checker is the controlling side of connectivity checks. Every request has its
// own transaction id, so every response measures the round trip.
type Checker struct {
	attributes []stun.Setter
	integrity  stun.MessageIntegrity
	message    stun.Message
	// pending is in sending order.
	pending []pendingCheck
}

type pendingCheck struct {
	id     transactionID
	sentAt time.Time
}

// NewChecker returns a Checker for the ICE credentials of local and remote. Its requests nominate their path
// over every path with a lower nomination. With a nomination of 0, they only test the path.
func NewChecker(local, remote sdp.Endpoint, nomination uint32) *Checker {
	return newChecker(local.Ufrag, table.Credentials{Ufrag: remote.Ufrag, Password: remote.Password}, rand.Uint64(), nomination,
		stun.RawAttribute{Type: parityAttribute}, stun.RawAttribute{Type: packetIDAttribute})
}

func newChecker(localUfrag string, remote table.Credentials, tieBreaker uint64, nomination uint32, features ...stun.Setter) *Checker {
	attributes := append([]stun.Setter{
		stun.BindingRequest,
		stun.TransactionID,
		stun.NewUsername(remote.Ufrag + ":" + localUfrag),
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: binary.BigEndian.AppendUint64(nil, tieBreaker)},
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, checkPriority)},
	}, features...)
	if nomination != 0 {
		attributes = append(attributes, stun.RawAttribute{Type: stun.AttrUseCandidate},
			stun.RawAttribute{Type: nominationAttribute, Value: binary.BigEndian.AppendUint32(nil, nomination)})
	}
	integrity := stun.NewShortTermIntegrity(remote.Password)
	return &Checker{integrity: integrity, attributes: append(attributes, integrity, stun.Fingerprint)}
}

// BuildRequest returns a binding request, which is valid until the next call of any method.
func (c *Checker) BuildRequest(now time.Time) ([]byte, error) {
	if err := c.message.Build(c.attributes...); err != nil {
		return nil, err
	}
	c.pending = appendBounded(c.pending, pendingCheck{c.message.TransactionID, now}, maxPendingChecks)
	return c.message.Raw, nil
}

// ReceiveResponse authenticates the response to a pending request. That request and all earlier ones
// stop being pending.
func (c *Checker) ReceiveResponse(now time.Time, datagram []byte) (roundTripTime time.Duration, err error) {
	if !decodeSTUN(datagram, stun.BindingSuccess, &c.message) {
		return 0, ErrMalformed
	}
	if c.integrity.Check(&c.message) != nil {
		return 0, ErrUnauthenticated
	}
	i := slices.IndexFunc(c.pending, func(p pendingCheck) bool { return p.id == c.message.TransactionID })
	if i < 0 {
		return 0, ErrReplayed
	}
	roundTripTime = now.Sub(c.pending[i].sentAt)
	c.pending = slices.Delete(c.pending, 0, i+1)
	return roundTripTime, nil
}

// appendBounded appends element, after removing the first one if queue has maxLength elements.
func appendBounded[T any](queue []T, element T, maxLength int) []T {
	if len(queue) == maxLength {
		queue = slices.Delete(queue, 0, 1)
	}
	return append(queue, element)
}
