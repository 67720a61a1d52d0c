package replica

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// A batch takes no further message from maxRecordsBeforeMessage records or maxBatchMessageBytes on. The rest of
	// it is left to moderation and the other changes, which therefore never wait for more than one batch of messages.
	maxRecordsBeforeMessage = maxBatchRecords * 3 / 4
	maxBatchMessageBytes    = 32 << 10
	// A batch takes no further assignment from maxBatchGroupChanges on, which bounds its size.
	maxBatchGroupChanges = 64
	// backendIdentity queues and limits the backend's messages apart from its moderation. No participant can have it.
	backendIdentity = "\x00backend"
	// minBackendCost limits the backend to 25 messages a second, so that the room's last 1,000 idempotency keys cover
	// twice the time for which the admin API repeats a command.
	minBackendCost = 8
	// lossyFlushInterval separates the signaling messages that carry lossy ones to a client. A busy room then costs one
	// write per client and interval, instead of one per client and message.
	lossyFlushInterval = 2 * time.Millisecond
)

var errStoreFull = protocol.Errorf(protocol.CodeStoreFull, "the cluster's store is too full to take messages and attributes")

// DataKind is a kind of the application's data.
type DataKind string

// Kinds of data. The first two are messages.
const (
	DataDurable    DataKind = "durable"
	DataLossy      DataKind = "lossy"
	DataAttributes DataKind = "attributes"
)

// MessageResult is the owner's decision on one message or attribute change. Unless it is lossy, an accepted one still needs its commit.
type MessageResult struct {
	Kind DataKind
	// Rejection is empty if the message was accepted.
	Rejection protocol.ErrorCode
}

// messenger is the part of a writer that admits durable messages and attribute changes, and relays lossy messages.
type messenger struct {
	replica                      *Replica
	durableLimiter, lossyLimiter messages.Limiter
	// lossy are the messages since the last flush, and nextFlushAt is the earliest uptime of the next one.
	lossy       []*protocol.Message
	nextFlushAt time.Duration
}

func newMessenger(r *Replica) messenger {
	return messenger{replica: r, durableLimiter: messages.NewLimiter(messages.DurableRates), lossyLimiter: messages.NewLimiter(messages.LossyRates)}
}

// carriesData reports whether c is a durable message or an attribute change.
func (c command) carriesData() bool {
	return c.request != nil && c.request.Action.CarriesData() || c.moderation != nil && c.moderation.Command.Action.CarriesData()
}

// describeData returns the kind and the cost of a command that carries data.
func (c command) describeData() (kind DataKind, cost int) {
	switch {
	case c.request != nil && c.request.Action == protocol.ActionSend:
		return DataDurable, c.request.Message.GetCost()
	case c.request != nil:
		return DataAttributes, c.request.Attributes.GetCost()
	case c.moderation.Command.Action == room.ModerationSend:
		return DataDurable, max(c.moderation.Command.Message.GetCost(), minBackendCost)
	default:
		return DataAttributes, max(c.moderation.Command.Attributes.GetCost(), minBackendCost)
	}
}

// needsLaterBatch reports whether c carries data or changes of groups for which batch has no space.
func (c command) needsLaterBatch(batch *room.BatchBuilder) bool {
	if c.changesGroups() {
		return batch.GroupChangeCount >= maxBatchGroupChanges
	}
	return c.carriesData() && (len(batch.Batch.Records) >= maxRecordsBeforeMessage || batch.DataByteCount >= maxBatchMessageBytes)
}

// decideData decides a command that carries data. One above its rate is rejected and not delayed, because the sender's
// other requests would wait behind it.
func (m *messenger) decideData(batch *room.BatchBuilder, c *command) {
	kind, cost := c.describeData()
	admit := func() *protocol.Error {
		if m.replica.storeStatus.IsNearlyFull {
			return errStoreFull
		}
		return m.durableLimiter.Spend(c.identity, cost, m.replica.now)
	}
	if c.moderation != nil {
		c.result = batch.SendAsBackend(c.moderation.Command, admit)
		m.reportResult(kind, c.result.Error)
	} else if outcome, decided := batch.Send(c.hash, *c.request, admit); decided {
		c.outcome = &outcome
		m.reportResult(kind, outcome.Error)
	}
}

func (m *messenger) reportResult(kind DataKind, rejection *protocol.Error) {
	result := MessageResult{Kind: kind}
	if rejection != nil {
		result.Rejection = rejection.Code
	}
	m.replica.effects.MessageResults = append(m.replica.effects.MessageResults, result)
}

// relayLossy drops a message that its sender's grants, group or rate do not allow.
func (m *messenger) relayLossy(sender *session, content protocol.MessageContent) {
	r := m.replica
	if stored, _ := r.state.FindSession(sender.hash); !stored.Grants.CanSend(content.Topic) {
		m.reportResult(DataLossy, &protocol.Error{Code: protocol.CodePermissionDenied})
		return
	}
	message, rejection := r.state.BuildMessage(sender.identity, content)
	if rejection == nil {
		rejection = m.lossyLimiter.Spend(sender.identity, content.GetCost(), r.now)
	}
	if rejection == nil {
		message.Name = ""
		m.lossy = append(m.lossy, message)
	}
	m.reportResult(DataLossy, rejection)
}

// flushLossyIfDue sends the waiting lossy messages, or asks for the Step that will.
func (m *messenger) flushLossyIfDue() {
	if r := m.replica; len(m.lossy) > 0 && r.uptime < m.nextFlushAt {
		r.effects.NextStepDelay = m.nextFlushAt - r.uptime
	} else {
		m.flushLossy()
	}
}

// flushLossy must precede the events of a commit, so that no message follows its sender's ban, or reaches a later session or a later member of its group.
func (m *messenger) flushLossy() {
	if len(m.lossy) == 0 {
		return
	}
	r := m.replica
	for _, session := range r.sessions {
		linkLimit := 0.0
		if session.transport != nil {
			linkLimit = session.transport.linkLimit
		}
		if selected := r.getReader(session).SelectLossy(m.lossy); len(selected) > 0 && session.lossyBudget.Spend(selected, linkLimit, r.uptime) {
			// This leaves connection.sentAt, because the driver may drop the message.
			r.sendMessage(session.connection.id, protocol.ServerMessage{Lossy: selected})
		}
	}
	m.lossy, m.nextFlushAt = nil, r.uptime+lossyFlushInterval
}

// getReader returns a reader of nothing if s has no connection.
func (r *Replica) getReader(s *session) messages.Reader {
	reader := messages.Reader{Identity: s.identity, After: s.closedThrough, SkipsMessages: s.connection == nil || !s.connection.takesMessages}
	if !s.isHidden {
		reader.Group = r.state.Room.Groups.GetGroup(s.identity)
	}
	return reader
}

// addHistoryChanges completes the commit of batch, which follows previous. It must precede the encoding of the batch.
func addHistoryChanges(commit *store.Commit, batch *room.BatchBuilder, previous messages.History, archivesAll bool) {
	if archivesAll || batch.State.History.IsSegmentDue() {
		commit.Segment = batch.ArchiveMessages()
	}
	if deletedThrough := batch.State.History.DeletedThrough; deletedThrough > previous.DeletedThrough {
		commit.DeleteSegmentsThrough = deletedThrough
	}
}
