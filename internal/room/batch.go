package room

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// Batch is the unit of commit.
type Batch struct {
	Epoch int64
	// Time is the owner's wall clock. It is compared with tokens, and decides what is forgotten.
	Time    time.Time
	Records []Record
	// IsFinalized tells that the batch has format 3.
	IsFinalized bool
	// FinishedWebhooks are numbers that were delivered or dropped while an earlier one held the delivery cursor.
	// No snapshot has them, because the log is not trimmed past that cursor.
	FinishedWebhooks []uint64
}

// Events returns the events of the batch, with its epoch.
func (b Batch) Events() []protocol.Event {
	var events []protocol.Event
	for _, record := range b.Records {
		if record.Event != nil {
			event := *record.Event
			event.Epoch = b.Epoch
			events = append(events, event)
		}
	}
	return events
}

// Record is one change of the State. Exactly one field besides Credentials is set.
type Record struct {
	Event *protocol.Event
	// Credentials accompany a joined or replaced event.
	Credentials *Credentials
	// Rejection is a rejected request.
	Rejection *Rejection
	// Refusal is a refused join.
	Refusal *EndedSession
	// Restriction replaces the one of its identity.
	Restriction    *Restriction
	Closure        *Closure
	Receipt        *Receipt
	Webhook        *Webhook
	DeliveryCursor uint64
	// ArchivedThrough is the LastSequence of the segment in the batch's commit.
	ArchivedThrough        uint64
	MessagesDeletedThrough uint64
	MessageReceipt         *Receipt
	RecordingChoice        *RecordingChoice
	Quality                QualitySummaries
}

// Rejection stores the final outcome of a request that produced no event.
type Rejection struct {
	Identity string
	Outcome  protocol.Outcome
}
