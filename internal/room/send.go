package room

import (
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// messageReceiptRetention is how long a room remembers the idempotency key of a message from the backend. These keys
// have their own list, so that messages cannot displace those of moderation.
const messageReceiptRetention = time.Hour

// maxGrantedTopicBytes limits the topics, attribute keys and groups in the grants of all of a room's restrictions, which bounds a
// snapshot. Each counts topicFramingBytes more than its length.
const (
	maxGrantedTopicBytes = 32 << 10
	topicFramingBytes    = 3
)

// CodeInvalidSequence rejects a deletion of messages that do not exist yet.
const CodeInvalidSequence protocol.ErrorCode = "invalid_sequence"

// errFinalizationUnknown answers a command that the admin API sends only after the finalization.
var errFinalizationUnknown = protocol.Errorf(protocol.CodeRetry, "owner has not yet learned of the finalization")

// Admit is the owner's last check of a message or an attribute change that the room's state allows. Its error rejects it.
type Admit func() *protocol.Error

// Send takes the place of Request for an action with protocol.Action.CarriesData.
func (b *BatchBuilder) Send(hash SecretHash, request protocol.Request, admit Admit) (outcome protocol.Outcome, decided bool) {
	session, isNext := b.findRequester(hash, request.ID)
	if !isNext {
		return protocol.Outcome{}, false
	}
	if err := b.appendSessionData(session, request, admit); err != nil {
		return b.appendRejection(session, request.ID, err), true
	}
	return protocol.Outcome{RequestID: request.ID, Sequence: b.State.Sequence}, true
}

func (b *BatchBuilder) appendSessionData(session *Session, request protocol.Request, admit Admit) *protocol.Error {
	if err := b.State.CheckFinalized(); err != nil {
		return err
	}
	if request.Action == protocol.ActionSetAttributes {
		if err := checkAttributeGrants(session, *request.Attributes); err != nil {
			return err
		}
		return b.appendAttributeChange(session.Identity, request.ID, *request.Attributes, admit)
	}
	if topic := request.Message.Topic; !session.Grants.CanSend(topic) {
		return protocol.Errorf(protocol.CodePermissionDenied, "grants do not allow sending on topic %s", topic)
	}
	return b.appendMessage(session.Identity, request.ID, *request.Message, admit)
}

// SendAsBackend takes the place of Moderate for an action with ModerationAction.CarriesData. A rejection stores no
// receipt, because its cause passes and the backend then repeats the command with the same key.
func (b *BatchBuilder) SendAsBackend(command Moderation, admit Admit) ModerationResult {
	receipt := &Receipt{
		keyDigest: computeDigest(command.IdempotencyKey), commandDigest: command.computeDigest(), expiresAt: b.Batch.Time.Add(messageReceiptRetention),
	}
	if result, found := b.State.findResult(receipt); found {
		return result
	}
	var err *protocol.Error
	switch {
	case !b.State.IsFinalized:
		err = errFinalizationUnknown
	case command.Action == ModerationSetAttributes:
		err = b.appendAttributeChange("", 0, *command.Attributes, admit)
	default:
		err = b.appendMessage("", 0, *command.Message, admit)
	}
	if err != nil {
		return ModerationResult{Error: err}
	}
	receipt.result.Sequence = b.State.Sequence
	b.appendRecord(Record{MessageReceipt: receipt})
	return receipt.result
}

// BuildMessage returns the message with content as its audience gets it, or its rejection. sender is empty for the
// backend. A hidden participant's message has no From and no Name, so it looks like the backend's.
func (s State) BuildMessage(sender string, content protocol.MessageContent) (*protocol.Message, *protocol.Error) {
	content, err := s.addressMessage(sender, content)
	if err != nil {
		return nil, err
	}
	message := &protocol.Message{MessageContent: content}
	if participant, _ := s.FindParticipant(sender); !participant.Kind.IsHidden() {
		message.From, message.Name = participant.Identity, participant.Name
	}
	return message, nil
}

// appendMessage appends the event of a message by sender, which is empty for the backend, or returns why it cannot be stored.
func (b *BatchBuilder) appendMessage(sender string, requestID uint64, content protocol.MessageContent, admit Admit) *protocol.Error {
	message, err := b.State.BuildMessage(sender, content)
	if err != nil {
		return err
	}
	if err := b.State.History.CheckCapacity(message); err != nil {
		return err
	}
	if err := admit(); err != nil {
		return err
	}
	b.DataByteCount += messages.CountBytes(message)
	message.Sequence, message.TimeUnixMs = b.State.Sequence+1, b.Batch.Time.UnixMilli()
	b.appendEvent(protocol.Event{Type: protocol.EventMessage, Identity: sender, RequestID: requestID, Message: message}, nil)
	return nil
}

// deleteMessages decides a command with ModerationDeleteMessages.
func (b *BatchBuilder) deleteMessages(throughSequence uint64) *protocol.Error {
	if throughSequence > b.State.Sequence {
		return protocol.Errorf(CodeInvalidSequence, "through is %d, but the room's last sequence is %d", throughSequence, b.State.Sequence)
	}
	if !b.State.History.IsEmpty() {
		b.appendRecord(Record{MessagesDeletedThrough: throughSequence})
	}
	return nil
}

// ArchiveMessages moves the recent messages, if there are any, from the state into the returned segment. That must be
// committed with the batch.
func (b *BatchBuilder) ArchiveMessages() (segment store.Segment) {
	if b.State.History.HasRecentMessages() {
		segment = b.State.History.BuildSegment()
		b.appendRecord(Record{ArchivedThrough: segment.LastSequence})
	}
	return segment
}

// updateHistory follows the roster's change by event.
func (s *State) updateHistory(now time.Time, event protocol.Event) {
	if event.Message != nil {
		s.History = s.History.Append(event.Message)
	}
	s.History = s.History.SetOccupancy(!s.IsEmpty(), now)
}

func (s *State) forgetExpiredMessages(now time.Time) {
	s.History = s.History.Expire(now)
	if len(s.messageReceipts) > 0 && !s.messageReceipts[0].expiresAt.After(now) {
		s.messageReceipts = copyWithout(s.messageReceipts, func(receipt *Receipt) bool { return !receipt.expiresAt.After(now) })
	}
}

// checkGrantedTopics rejects a command whose topics and attribute keys the room cannot store. Grants without any always pass.
func (s State) checkGrantedTopics(command Moderation) *protocol.Error {
	topics := slices.Concat(command.Grants.Send, command.Grants.Attributes.ListKeys(), command.Grants.Groups)
	for _, restriction := range s.restrictions {
		if restriction.Grants != nil && restriction.Identity != command.Identity {
			topics = append(topics, slices.Concat(restriction.Grants.Send, restriction.Grants.Attributes.ListKeys(), restriction.Grants.Groups)...)
		}
	}
	if len(strings.Join(topics, ""))+len(topics)*topicFramingBytes > maxGrantedTopicBytes {
		return protocol.Errorf(CodeTooManyRestrictions, "the room's changed grants would have more than %d bytes of topics and keys", maxGrantedTopicBytes)
	}
	return nil
}

// intersectTopics returns the topics, attribute keys or groups that both lists allow.
func intersectTopics(first, second []string) []string {
	if slices.Contains(first, protocol.AnyTopic) {
		return second
	}
	return copyWithout(first, func(topic string) bool { return !protocol.MatchesTopic(second, topic) })
}
