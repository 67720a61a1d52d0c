package promises_test

import (
	"errors"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// A run of packets ends after a longer silence, or a larger step of the RTP timestamp.
const (
	maxRunSilence       = 250 * time.Millisecond
	maxRunTimestampStep = 48_000
)

// recorder writes the history of one session from the SDK's callbacks.
type recorder struct {
	run *run

	mutex      sync.Mutex
	record     history.Session
	isFinished bool
}

func (r *recorder) updateRecord(update func(record *history.Session, now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isFinished {
		update(&r.record, r.run.readClock())
	}
}

func (r *recorder) finishRecord(faults []history.Fault) *history.Session {
	r.updateRecord(func(record *history.Session, _ time.Duration) { record.Faults, r.isFinished = faults, true })
	return &r.record
}

func appendTimed[T any](r *recorder, values *[]history.Timed[T], value T) {
	r.updateRecord(func(_ *history.Session, now time.Duration) {
		*values = append(*values, history.Timed[T]{At: now, Value: value})
	})
}

// newConfig returns the callbacks that record a session. onWelcome gets each welcome that the SDK accepts,
// and onStandby the URL of each standby that an owner names in a heartbeat.
func (r *recorder) newConfig(onWelcome func(protocol.Welcome), onStandby func(url string)) client.Config {
	return client.Config{
		OnEvent:       func(event protocol.Event) { appendTimed(r, &r.record.Applied, event) },
		OnStateChange: func(state client.State) { appendTimed(r, &r.record.States, string(state)) },
		OnPacket:      r.recordPacket,
		Trace: &client.Trace{
			Sent: r.recordSent,
			Received: func(generation uint64, url string, message protocol.ServerMessage) {
				r.recordReceived(generation, url, message)
				if heartbeat := message.Heartbeat; heartbeat != nil && heartbeat.Link != nil {
					onStandby(heartbeat.Link.URL)
				}
			},
			Activated: func(_ uint64, url string, _ protocol.Activation) { appendTimed(r, &r.record.Activations, url) },
			Attached: func(_ uint64, _ int64, welcome protocol.Welcome) {
				appendTimed(r, &r.record.Welcomes, welcome)
				onWelcome(welcome)
			},
			Requested: func(request protocol.Request) { appendTimed(r, &r.record.Requests, request) },
			Completed: func(outcome protocol.Outcome) { appendTimed(r, &r.record.Outcomes, outcome) },
			Transition: func(step client.SignalingTransition) {
				appendTimed(r, &r.record.Transitions, history.Transition{
					TransportID: step.TransportID, Operation: step.Operation, From: step.From, To: step.To, OfferID: step.OfferID, Cause: step.Cause,
				})
			},
			Duplicate: func(string) {
				r.updateRecord(func(record *history.Session, _ time.Duration) { record.FilteredDuplicateCount++ })
			},
		},
	}
}

func (r *recorder) recordSent(generation uint64, url string, message protocol.ClientMessage) {
	if message.Ping != nil {
		return
	}
	if hello := message.Hello; hello != nil {
		message.Hello = &protocol.Hello{Resume: hello.Resume, Epoch: hello.Epoch, Suspects: hello.Suspects, Passive: hello.Passive}
	}
	message.Negotiation = copyWithoutSDP(message.Negotiation)
	r.updateRecord(func(record *history.Session, now time.Duration) {
		record.Sent = append(record.Sent, history.Message[protocol.ClientMessage]{At: now, Generation: generation, URL: url, Value: message})
	})
}

func (r *recorder) recordReceived(generation uint64, url string, message protocol.ServerMessage) {
	if message.Heartbeat != nil {
		return
	}
	message.Negotiation = copyWithoutSDP(message.Negotiation)
	r.updateRecord(func(record *history.Session, now time.Duration) {
		record.Received = append(record.Received, history.Message[protocol.ServerMessage]{At: now, Generation: generation, URL: url, Value: message})
	})
}

func copyWithoutSDP(original *protocol.Negotiation) *protocol.Negotiation {
	if original == nil {
		return nil
	}
	var result protocol.Negotiation
	if offer := original.Offer; offer != nil {
		result.Offer = &protocol.Offer{ID: offer.ID}
	}
	if reply := original.Reply; reply != nil {
		result.Reply = &protocol.OfferReply{OfferID: reply.OfferID, Outcome: reply.Outcome}
	}
	return &result
}

func (r *recorder) recordPacket(received client.Packet) {
	number, isIntact := parsePayload(received.TrackID, received.RTP.Payload)
	r.updateRecord(func(record *history.Session, now time.Duration) {
		if !isIntact {
			record.CorruptPacketCount++
			return
		}
		packet := history.Packet{At: now, Number: number, RTPSequenceNumber: received.RTP.SequenceNumber, RTPTimestamp: received.RTP.Timestamp}
		runs := record.Streams[received.TrackID]
		if last := len(runs) - 1; last >= 0 && runs[last].Node == received.Node && isSuccessor(runs[last].Last, packet) {
			runs[last].Last = packet
		} else {
			record.Streams[received.TrackID] = append(runs, history.PacketRun{Node: received.Node, First: packet, Last: packet})
		}
	})
}

func isSuccessor(previous, next history.Packet) bool {
	return next.Number == previous.Number+1 && next.RTPSequenceNumber == previous.RTPSequenceNumber+1 &&
		next.RTPTimestamp-previous.RTPTimestamp <= maxRunTimestampStep && next.At-previous.At <= maxRunSilence
}

func (r *recorder) recordEnd(session *client.Session) {
	<-session.Done()
	r.updateRecord(func(record *history.Session, now time.Duration) {
		record.End = &history.Timed[string]{At: now, Value: describeError(session.Err())}
	})
}

// describeError returns the code of a protocol error, and the text of any other.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return string(refusal.Code)
	}
	return err.Error()
}
