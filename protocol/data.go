package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"
)

// This file defines the application's messages. A durable one is an event of the room, which ActionSend asks for.
// A lossy one is relayed by the owner, and is never stored.

// CapabilityMessages in Hello.Capabilities tells that the client takes messages. In Welcome.Capabilities or
// Heartbeat.Capabilities it tells that the node accepts ActionSend, ActionSetAttributes, ActionEnterGroup,
// ClientMessage.Lossy and ClientMessage.History.
const CapabilityMessages = "messages"

// Limits of messages.
const (
	// MaxContentBytes limits MessageContent.CountBytes of a durable message, and MaxLossyContentBytes that of a lossy one.
	MaxContentBytes      = 16 << 10
	MaxLossyContentBytes = 2 << 10
	// MaxRecipients limits MessageContent.To.
	MaxRecipients = MaxParticipants
	// BytesPerCostUnit is the size that adds 1 to MessageContent.GetCost.
	BytesPerCostUnit = 256
	// LossyRate is the cost of the lossy messages that one identity may send a second, and in a burst.
	LossyRate = 150
)

// Final rejections of ActionSend.
const (
	// CodeMessageTooLarge comes from an SDK or the admin API. A node refuses such a message with CodeInvalidMessage.
	CodeMessageTooLarge ErrorCode = "message_too_large"
	// CodeHistoryFull means that the room retains as many messages as it may.
	CodeHistoryFull ErrorCode = "history_full"
	// CodeStoreFull means that the cluster keeps its remaining storage for sessions and moderation.
	CodeStoreFull ErrorCode = "store_full"
)

// CodeUnreadableHistory answers a HistoryQuery for messages whose stored record is damaged.
const CodeUnreadableHistory ErrorCode = "unreadable_history"

var topicPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

// MessageContent is the part of a message that its sender chooses.
type MessageContent struct {
	Topic string `json:"topic"`
	// Data is any UTF-8 text. The cluster does not interpret it.
	Data string `json:"data"`
	// To, unless it is nil, makes the message private to these identities and its sender. They need not be in the room.
	To []string `json:"to,omitzero"`
	// Group limits a message without To to that breakout group and its sender. A sender may name AllGroups, and by default
	// addresses its own group. A received message for everyone has none.
	Group string `json:"group,omitempty"`
}

// Message is a message as its audience receives it.
type Message struct {
	// Sequence is that of the message's event, or 0 for a lossy message.
	Sequence uint64 `json:"sequence,omitzero"`
	// From is the sender's identity, and Name its display name. Both are empty if the application's backend is the sender.
	// A lossy message has no Name.
	From string `json:"from,omitempty"`
	Name string `json:"name,omitempty"`
	// TimeUnixMs is the owner's clock at the commit, or 0 for a lossy message.
	TimeUnixMs int64 `json:"time_unix_ms,omitzero"`
	MessageContent
}

// HistoryQuery asks the owner for one page of the durable messages that the session may read.
type HistoryQuery struct {
	// ID is returned in the HistoryPage.
	ID uint64 `json:"id"`
	// Topic, if set, selects one topic.
	Topic string `json:"topic,omitempty"`
	// After and Before are exclusive bounds of the sequence. A Before of 0 is no bound.
	After  uint64 `json:"after,omitzero"`
	Before uint64 `json:"before,omitzero"`
}

// HistoryPage answers a HistoryQuery.
type HistoryPage struct {
	ID uint64 `json:"id"`
	// Messages are in the order of their sequences.
	Messages []*Message `json:"messages,omitempty"`
	// Partial tells that the page continues in another HistoryPage with this ID.
	Partial bool `json:"partial,omitzero"`
	// Next is the After of the next page, or 0 on the last one. A page without Messages may have it.
	Next uint64 `json:"next,omitzero"`
	// Error is final, or CodeRetry.
	Error *Error `json:"error,omitzero"`
}

// CountBytes returns the size of the topic, the data and the recipients together.
func (c MessageContent) CountBytes() int {
	byteCount := len(c.Topic) + len(c.Data)
	for _, identity := range c.To {
		byteCount += len(identity)
	}
	return byteCount
}

// GetCost returns what the message counts toward a rate limit.
func (c MessageContent) GetCost() int {
	return 1 + c.CountBytes()/BytesPerCostUnit
}

// Validate checks the content against maxBytes. The error has CodeMessageTooLarge or CodeInvalidMessage.
func (c MessageContent) Validate(maxBytes int) *Error {
	if byteCount := c.CountBytes(); byteCount > maxBytes {
		return Errorf(CodeMessageTooLarge, "topic, data and to have %d bytes together, the limit is %d", byteCount, maxBytes)
	}
	if err := c.validateFields(); err != nil {
		return Errorf(CodeInvalidMessage, "%v", err)
	}
	return nil
}

func (c MessageContent) validateFields() error {
	// An empty list is refused, because sending it to everyone would disclose a message that was meant to be private.
	if c.To != nil && (len(c.To) == 0 || len(c.To) > MaxRecipients) {
		return fmt.Errorf("to has %d identities, expected 1 to %d; omit it to address everyone", len(c.To), MaxRecipients)
	}
	for _, identity := range c.To {
		if err := ValidateName("recipient", identity); err != nil {
			return err
		}
	}
	if c.Group != "" && c.To != nil {
		return errors.New("message has both to and group, expected at most one")
	}
	if err := ValidateGroup(cmp.Or(c.Group, MainGroup)); err != nil {
		return err
	}
	if !utf8.ValidString(c.Data) {
		return errors.New("data is not valid UTF-8")
	}
	return ValidateTopic(c.Topic)
}

// ValidateTopic checks the syntax of a topic.
func ValidateTopic(topic string) error {
	if !topicPattern.MatchString(topic) {
		return fmt.Errorf("topic %.80q does not match %s", topic, topicPattern)
	}
	return nil
}

// Validate checks the query's topic.
func (q HistoryQuery) Validate() error {
	if q.Topic == "" {
		return nil
	}
	return ValidateTopic(q.Topic)
}

// validateContent is MessageContent.Validate for a field that may be missing.
func validateContent(content *MessageContent, maxBytes int) error {
	if content == nil {
		return errors.New("send request has no message")
	}
	if err := content.Validate(maxBytes); err != nil {
		return errors.New(err.Message)
	}
	return nil
}
