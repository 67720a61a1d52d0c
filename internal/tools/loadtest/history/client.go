package history

import (
	"errors"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/protocol"
)

// Client records one SDK session. Call each Record method synchronously from the SDK callback that
// its comment names, so that the records are in causal order.
type Client struct {
	recorder *Recorder
	room     *roomBuffer
	number   int
	// boundary is the last start or end of a fault of this client. Packet runs break there.
	boundary atomic.Int64
	// degraded and standbyURL are the last values that an owner has sent.
	degraded   bool
	standbyURL string

	sent, received streamSet
}

func (c *Client) record(record Record) {
	record.Client = c.number
	c.room.appendRecord(c.recorder.clock, record)
}

// StartFault records a fault whose target is a client. Call it immediately before the client's
// traffic stops, and call end immediately before its network works again.
func (c *Client) StartFault(action string) (end func()) {
	return c.recorder.startFault(Fault{Action: action, Room: c.room.name, Client: c.number}, &c.boundary)
}

// RecordDownlink records the rate limit toward the client from now on. 0 is no limit.
func (c *Client) RecordDownlink(kbps float64) {
	c.record(Record{Kind: KindDownlink, DownKbps: kbps})
}

// RecordJoinCall precedes the call of Join.
func (c *Client) RecordJoinCall() {
	c.record(Record{Kind: KindJoinCall})
}

// RecordJoinReturn takes the error that Join returned, or nil. Any error but a final refusal is a
// violation, so a runner that cancels a join for its own reasons calls RecordClose first.
func (c *Client) RecordJoinReturn(err error) {
	c.record(Record{Kind: KindJoinReturn, Error: convertError(err)})
}

// RecordLeaveCall precedes the call of Session.Leave.
func (c *Client) RecordLeaveCall() {
	c.record(Record{Kind: KindLeaveCall})
}

// RecordClose precedes the call of Session.Close. Nothing is expected of the client afterwards.
func (c *Client) RecordClose() {
	c.record(Record{Kind: KindClose})
}

// RecordSent is Trace.Sent. It drops pings and the replies to moves and ballots, removes the token and the secret, and summarizes SDP.
func (c *Client) RecordSent(generation uint64, url string, message protocol.ClientMessage) {
	if message.Ping != nil || message.Moved != nil || message.Vote != nil {
		return
	}
	reduced := protocol.ClientMessage{Request: message.Request, Negotiation: reduceNegotiation(message.Negotiation), Lossy: message.Lossy, History: message.History}
	record := Record{Kind: KindSent, Generation: generation, Sent: &reduced}
	if message.Hello != nil {
		reduced.Hello, record.URL = reduceHello(*message.Hello), url
	}
	c.record(record)
}

// RecordReceived is Trace.Received. It summarizes SDP and keeps a heartbeat only if it is from
// an owner and changes the degraded flag or the standby. The hello's record has the connection's URL.
func (c *Client) RecordReceived(generation uint64, _ string, message protocol.ServerMessage) {
	if message.Ballot != nil || message.Heartbeat != nil && (message.Epoch == 0 || !c.applyHeartbeat(message.Heartbeat)) {
		return
	}
	if message.Welcome != nil && message.Epoch != 0 {
		c.standbyURL = "" // the next heartbeat that names one is recorded
	}
	if message.Events != nil || message.Lossy != nil || message.History != nil {
		c.room.appendEventRecord(c.recorder.clock, Record{Client: c.number, Kind: KindReceived, Generation: generation, Received: new(message)})
		return
	}
	reduced := message
	reduced.Negotiation = reduceNegotiation(message.Negotiation)
	c.record(Record{Kind: KindReceived, Generation: generation, Received: &reduced})
}

func (c *Client) applyHeartbeat(heartbeat *protocol.Heartbeat) (hasChanged bool) {
	isDegraded := heartbeat.Degraded || heartbeat.CannotCommit
	hasChanged, c.degraded = c.degraded != isDegraded, isDegraded
	if link := heartbeat.Link; link != nil && link.URL != c.standbyURL {
		hasChanged, c.standbyURL = true, link.URL
	}
	return hasChanged
}

// RecordDisconnected is Trace.Closed.
func (c *Client) RecordDisconnected(generation uint64) {
	c.record(Record{Kind: KindDisconnected, Generation: generation})
}

// RecordAttached is Trace.Attached. RecordReceived has already recorded the epoch and the welcome.
func (c *Client) RecordAttached(generation uint64, _ int64, _ protocol.Welcome) {
	c.record(Record{Kind: KindAttached, Generation: generation})
}

// RecordMoved is Trace.Moved.
func (c *Client) RecordMoved(generation, transportID uint64) {
	c.record(Record{Kind: KindMoved, Generation: generation, TransportID: transportID})
}

// RecordActivated is Trace.Activated.
func (c *Client) RecordActivated(transportID uint64, _ string, activation protocol.Activation) {
	c.record(Record{Kind: KindActivated, TransportID: transportID, Activation: &activation})
}

// RecordRequested is Trace.Requested.
func (c *Client) RecordRequested(request protocol.Request) {
	c.record(Record{Kind: KindRequested, Request: &request})
}

// RecordCompleted is Trace.Completed.
func (c *Client) RecordCompleted(outcome protocol.Outcome) {
	c.record(Record{Kind: KindCompleted, Outcome: &outcome})
}

// RecordTransition is called from Trace.Transition.
func (c *Client) RecordTransition(transition Transition) {
	c.record(Record{Kind: KindTransition, Transition: &transition})
}

// RecordApplied is called from OnEvent.
func (c *Client) RecordApplied(event protocol.Event) {
	c.room.appendEventRecord(c.recorder.clock, Record{Client: c.number, Kind: KindApplied, Event: &event})
}

// RecordState is called from OnStateChange. With StateEnded, err is Session.Err if that is
// available; it is nil otherwise.
func (c *Client) RecordState(state State, err error) {
	c.record(Record{Kind: KindState, State: state, Error: convertError(err)})
}

// RecordRoster takes Session.Participants of a live client or an observer, once, after QuietEnd.
func (c *Client) RecordRoster(participants []protocol.Participant) {
	c.record(Record{Kind: KindRoster, Roster: participants})
}

func convertError(err error) *protocol.Error {
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		return refusal
	}
	return &protocol.Error{Message: err.Error()}
}

func reduceHello(hello protocol.Hello) *protocol.Hello {
	hello.Secret = ""
	hello.Offer = reduceOffer(hello.Offer)
	if hello.Join != nil {
		join := *hello.Join
		join.Token = ""
		hello.Join = &join
	}
	return &hello
}

func reduceNegotiation(negotiation *protocol.Negotiation) *protocol.Negotiation {
	if negotiation == nil {
		return nil
	}
	reduced := &protocol.Negotiation{Offer: reduceOffer(negotiation.Offer), Started: negotiation.Started}
	if negotiation.Reply != nil {
		reply := *negotiation.Reply
		reply.SDP = SummarizeSDP(reply.SDP, nil)
		reduced.Reply = &reply
	}
	return reduced
}

func reduceOffer(offer *protocol.Offer) *protocol.Offer {
	if offer == nil {
		return nil
	}
	return &protocol.Offer{ID: offer.ID, SDP: SummarizeSDP(offer.SDP, offer.Tracks)}
}
