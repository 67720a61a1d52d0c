package client

import (
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// Trace observes a session's signaling, for debugging and testing. Each function may be nil. A
// connection is identified by its generation. Messages include the token and the secret.
// After a Join whose context ended, it also observes the leave that undoes that join.
type Trace struct {
	// Sent is called before a message is written.
	Sent func(generation uint64, url string, message protocol.ClientMessage)
	// Received is called for every message, also those that the SDK then ignores.
	Received func(generation uint64, url string, message protocol.ServerMessage)
	Closed   func(generation uint64)
	// Attached is called when the SDK accepts a welcome from the room's owner.
	Attached func(generation uint64, epoch int64, welcome protocol.Welcome)
	// Moved is called when the replica of a connection continues the transport that led to the owner.
	Moved func(generation, transportID uint64)
	// Activated is called when the SDK starts to send on another transport or to another replica, which is at url.
	Activated func(transportID uint64, url string, activation protocol.Activation)
	// Requested is called when a change gets its request id, and Completed with its final outcome.
	Requested func(protocol.Request)
	Completed func(protocol.Outcome)
	// Transition is called for the transport to the owner.
	Transition func(SignalingTransition)
	// Duplicate is called for a packet that is dropped because it arrived before. Unlike the others,
	// it runs on a media goroutine.
	Duplicate func(trackID string)
}

// SignalingTransition is one step of the JSEP state machine.
type SignalingTransition struct {
	TransportID uint64
	// Operation is local-offer, remote-offer, local-answer, remote-answer, rollback or supersede.
	// From and To are stable, have-local-offer, have-remote-offer or closed.
	Operation, From, To string
	OfferID             uint64
	// Cause is the reason for a rollback.
	Cause protocol.OfferOutcome
	// Settled tells that the client is now stable and does not offer again at once. That ends any collision.
	Settled bool
}

func (t *Trace) reportSent(url string, send clientstate.Send) {
	if t != nil && t.Sent != nil {
		t.Sent(send.Generation, url, send.Message)
	}
}

func (t *Trace) reportActivated(selection clientstate.SelectTransports) {
	if t != nil && t.Activated != nil {
		t.Activated(selection.SendID, selection.URL, selection.Activation)
	}
}

func (t *Trace) reportDuplicate(trackID string) {
	if t != nil {
		callIfSet(t.Duplicate, trackID)
	}
}

func (t *Trace) reportEffect(effect clientstate.Effect) {
	if t == nil {
		return
	}
	switch effect := effect.(type) {
	case clientstate.Received:
		if t.Received != nil {
			t.Received(effect.Generation, effect.URL, effect.Message)
		}
	case clientstate.Close:
		callIfSet(t.Closed, effect.Generation)
	case clientstate.Attached:
		if t.Attached != nil {
			t.Attached(effect.Generation, effect.Epoch, effect.Welcome)
		}
	case clientstate.MoveTransport:
		if t.Moved != nil {
			t.Moved(effect.Generation, effect.TransportID)
		}
	case clientstate.Requested:
		callIfSet(t.Requested, effect.Request)
	case clientstate.Completed:
		callIfSet(t.Completed, effect.Outcome)
	case clientstate.Transitioned:
		callIfSet(t.Transition, SignalingTransition{
			TransportID: effect.TransportID, OfferID: effect.OfferID, Cause: effect.Cause, Settled: effect.IsSettled,
			Operation: string(effect.Operation), From: string(effect.From), To: string(effect.To),
		})
	}
}

func callIfSet[T any](callback func(T), value T) {
	if callback != nil {
		callback(value)
	}
}
