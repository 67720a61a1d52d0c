package checker

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// client is the indexed history of one SDK session.
type client struct {
	history.ClientInfo
	number int
	// end is when the client called Leave or Close, or the SDK ended the session, or the run ended.
	end history.Time

	// These records are nil if they do not exist. departure is the first Leave or Close call.
	joinCall, joinReturn, firstHello, departure, closed, ended, roster *history.Record
	received, applied, states, corruptPackets                          []*history.Record

	// acceptedRuns are the sent runs that the SDK is known to have accepted.
	acceptedRuns []*history.Record

	connections map[uint64]*connection
	// attachments are the welcomes of owners that the SDK accepted, in order.
	attachments []*attachment
	// selections are its attachments, and its activations of another transport, in order.
	selections []*selection
	// standbyNames are the welcomes of its attachments, and the heartbeats on them that named a standby.
	standbyNames []*history.Record
	requests     map[uint64]*request
	// historyQueries are the records that sent one, by its id.
	historyQueries map[uint64]*history.Record
	streams        map[string]*stream
	signaling      signaling

	// findOutages sets these. Each includes the one before it.
	disconnected     intervalSet // its own network was down
	offline          intervalSet // or it reached only some nodes, or was starved
	signalingOutages intervalSet // or its node had a fault, or it reconnected other than to rebuild a transport
	outages          intervalSet // or it rebuilt a transport, or the SDK reported "reconnecting"
	// mediaOutages are the outages without the time for which an activated replica served the client.
	mediaOutages intervalSet
	// interruptions are the media outages without the time for which a restarting node still served the client.
	interruptions intervalSet

	// explainedOutages are the times around the injected faults that can affect the client.
	explainedOutages intervalSet

	// pauseRecords have the paused tracks of the selected link after each change. A welcome has none.
	pauseRecords []*history.Record
	// trackSelections are derived from them by resolveStreams.
	trackSelections []trackSelection
	// downlinks are the changes of its rate limit. saturated is when that limit could not carry its
	// subscriptions, and congested adds probeAllowance.
	downlinks            []*history.Record
	saturated, congested intervalSet

	// buildLogs and replayLog set these.
	log *eventLog
	// lifecycle has the events that joined, replaced or removed the session or changed its presence.
	lifecycle []*logEntry

	moves       []move
	unrecovered bool
}

// request is one request id of a client. Only requested is never nil.
type request struct {
	protocol.Request
	requested, firstSent, completed *history.Record
	// outcomes are the final outcomes that arrived on the wire.
	outcomes []*history.Record
	// entry is the first event in the final order that names the request.
	entry *logEntry
}

func newClient(record *history.Record, runEnd history.Time) *client {
	return &client{
		ClientInfo:     *record.Info,
		number:         record.Client,
		end:            runEnd,
		connections:    map[uint64]*connection{},
		requests:       map[uint64]*request{},
		historyQueries: map[uint64]*history.Record{},
		streams:        map[string]*stream{},
		signaling:      signaling{transports: map[uint64]*transport{}},
	}
}

func (c *client) addRecord(record *history.Record) error {
	switch record.Kind {
	case history.KindJoinCall:
		c.joinCall = record
	case history.KindJoinReturn:
		c.joinReturn = record
	case history.KindLeaveCall, history.KindClose:
		c.departure, c.end = cmp.Or(c.departure, record), min(c.end, record.Time)
		if record.Kind == history.KindClose {
			c.closed = cmp.Or(c.closed, record)
		}
	case history.KindState:
		c.states = append(c.states, record)
		if record.State == history.StateEnded {
			c.ended, c.end = record, min(c.end, record.Time)
		}
	case history.KindDownlink:
		c.downlinks = append(c.downlinks, record)
	case history.KindRoster:
		c.roster = record
	case history.KindApplied:
		c.applied = append(c.applied, record)
	case history.KindTransition:
		c.signaling.addTransition(record)
	case history.KindRequested:
		c.requests[record.Request.ID] = &request{Request: *record.Request, requested: record}
	case history.KindCompleted:
		return c.updateRequest(record.Outcome.RequestID, func(q *request) { q.completed = record })
	case history.KindPacketsReceived:
		stream := c.getStream(record.TrackID)
		stream.runs = append(stream.runs, record)
	case history.KindCorruptPacket:
		c.corruptPackets = append(c.corruptPackets, record)
	case history.KindSent:
		return c.addSent(record)
	case history.KindReceived:
		return c.addReceived(record)
	case history.KindAttached:
		return c.addAttached(record)
	case history.KindMoved:
		return c.addMoved(record)
	case history.KindActivated:
		return c.addActivated(record)
	case history.KindDisconnected:
		if connection := c.connections[record.Generation]; connection != nil {
			connection.closed = cmp.Or(connection.closed, record)
		}
	}
	return nil
}

func (c *client) updateRequest(id uint64, update func(*request)) error {
	found := c.requests[id]
	if found == nil {
		return fmt.Errorf("request %d has no %s record", id, history.KindRequested)
	}
	update(found)
	return nil
}

func (c *client) addSent(record *history.Record) (err error) {
	markSent := func(q *request) { q.firstSent = cmp.Or(q.firstSent, record) }
	switch message := record.Sent; {
	case message.Hello != nil:
		if c.connections[record.Generation] != nil {
			return fmt.Errorf("generation %d has a second hello", record.Generation)
		}
		c.connections[record.Generation] = &connection{hello: record}
		c.firstHello = cmp.Or(c.firstHello, record)
		if resume := message.Hello.Resume; resume != nil {
			for _, pending := range resume.Requests {
				err = errors.Join(err, c.updateRequest(pending.ID, markSent))
			}
		}
	case message.History != nil:
		c.historyQueries[message.History.ID] = record
	case message.Request != nil:
		err = c.updateRequest(message.Request.ID, markSent)
	case message.Negotiation != nil:
		err = c.signaling.addMessage(c.connections[record.Generation], record, clientSide, message.Negotiation)
	}
	return err
}

func (c *client) addReceived(record *history.Record) error {
	connection := c.connections[record.Generation]
	if connection == nil {
		// A stopping node sends retry without waiting for the hello.
		if err := record.Received.Error; err != nil && !err.IsFinal() {
			return nil
		}
		return fmt.Errorf("generation %d has no hello", record.Generation)
	}
	if record.Received.Error != nil && connection.hello.Sent.Hello.Passive && !c.isAttachedTo(connection) {
		return nil // the end of a passive link does not concern the session
	}
	c.received = append(c.received, record)
	if c.isAttachedTo(connection) && (record.Received.Epoch == 0 || record.Received.NewOwner != nil) {
		c.getLastAttachment().demoted = cmp.Or(c.getLastAttachment().demoted, record)
	}
	switch message := record.Received; {
	case message.Welcome != nil:
		connection.firstWelcome, connection.lastWelcome = cmp.Or(connection.firstWelcome, record), record
		c.setPauses(connection, record)
		return c.signaling.linkTransport(connection, record)
	case message.Move != nil:
		connection.hasMoveMessage, connection.awaitsMove = true, false
	case message.Paused != nil:
		c.setPauses(connection, record)
	case message.Heartbeat != nil && message.Heartbeat.Link != nil && c.isAttachedTo(connection):
		c.standbyNames = append(c.standbyNames, record)
	case message.Outcome != nil && (message.Outcome.Error == nil || message.Outcome.Error.IsFinal()):
		return c.updateRequest(message.Outcome.RequestID, func(q *request) { q.outcomes = append(q.outcomes, record) })
	case message.Negotiation != nil:
		return c.signaling.addMessage(connection, record, serverSide, message.Negotiation)
	}
	return nil
}

func (c *client) hasJoined() bool {
	return len(c.attachments) > 0
}

// isOpenAt reports whether the SDK still ran the session at the given time, if only to leave.
func (c *client) isOpenAt(at history.Time) bool {
	return min(getTime(c.closed), getTime(c.ended)) >= at
}

// getEndCode returns the reason with which the SDK ended the session, or "" if that is unknown.
func (c *client) getEndCode() protocol.ErrorCode {
	if c.ended == nil || c.ended.Error == nil {
		return ""
	}
	return c.ended.Error.Code
}

func (c *client) getLastAttachment() *attachment {
	return c.attachments[len(c.attachments)-1]
}

func (c *client) getJoinWelcome() *protocol.Welcome {
	return c.attachments[0].getWelcome()
}

// getLifetime starts at the welcome, or when the SDK first reported that the transport is up.
func (c *client) getLifetime() interval {
	start := c.attachments[0].attached.Time
	if len(c.states) > 0 && c.states[0].State == history.StateConnected {
		start = max(start, c.states[0].Time)
	}
	return interval{start, c.end}
}

// getAppliedSequence returns the last sequence that the client had applied at the given time.
func (c *client) getAppliedSequence(at history.Time) uint64 {
	sequence := c.getJoinWelcome().Sequence
	for _, record := range c.applied {
		if record.Time <= at {
			sequence = max(sequence, record.Event.Sequence)
		}
	}
	return sequence
}
