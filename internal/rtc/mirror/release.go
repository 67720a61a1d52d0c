package mirror

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
)

// Outcome is how a standby's part in its grants has ended.
type Outcome uint8

// The outcomes.
const (
	// Unknown tells nothing: the standby may use its grants.
	Unknown Outcome = iota
	// Released tells that the standby has not used its grants, and never will.
	Released
	// Activated tells that the standby continues the transports.
	Activated
)

// Ledger holds the outcomes of a node's recent standbys, which outlive their rooms.
type Ledger interface {
	RecordOutcome(now time.Time, token indexgrant.Token, outcome Outcome)
	GetOutcome(token indexgrant.Token) Outcome
}

// AnswerRelease is Receiver.ReceiveMessage for a room that has no Receiver. It returns nil unless data is a release request.
func AnswerRelease(ledger Ledger, data []byte) (encodedReply []byte) {
	if m, err := decode(data, visitMessage); err == nil && m.release != nil {
		return []byte{byte(ledger.GetOutcome(*m.release))}
	}
	return nil
}

// BuildReleaseRequest returns the message that asks for the Outcome of the standby with token. If isForced, a passive standby
// releases its grants first.
func BuildReleaseRequest(token indexgrant.Token, isForced bool) []byte {
	return encode(&message{release: &token, isReleaseForced: isForced}, visitMessage)
}

// ParseOutcome takes the reply to a release request, or nil if there is none.
func ParseOutcome(encodedReply []byte) Outcome {
	if len(encodedReply) != 1 || Outcome(encodedReply[0]) > Activated {
		return Unknown
	}
	return Outcome(encodedReply[0])
}
