package messages

import (
	"iter"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxFrameBytes and maxFrameElements end a signaling message with events or history. On a slow link a longer one
	// would look like silence.
	maxFrameBytes    = 32 << 10
	maxFrameElements = 256
	// groupChangeBytes is the JSON of a protocol.GroupChange with names of a usual length.
	groupChangeBytes = 128
)

// Reader is someone to whom messages and events may be shown. Every path from the log, the history or a sender to a
// reader asks MayRead or RedactEvents.
type Reader struct {
	Identity string
	// After hides the durable messages, and the changes of attributes and groups, up to that sequence.
	After uint64
	// Group is the breakout group that Identity is in now. A hidden participant has none, and reads every group.
	Group string
	// IsBackend tells that the reader is the application's backend, which reads private messages too.
	IsBackend bool
	// SkipsMessages tells that the client lacks protocol.CapabilityMessages.
	SkipsMessages bool
}

// MayRead reports whether r is in the audience of message.
func (r Reader) MayRead(message *protocol.Message) bool {
	if r.SkipsMessages || message.Sequence != 0 && message.Sequence <= r.After {
		return false
	}
	if message.To != nil {
		return r.IsBackend || message.From == r.Identity || slices.Contains(message.To, r.Identity)
	}
	return message.Group == "" || r.Group == "" || message.Group == protocol.GetReceivedGroup(r.Group) || message.From == r.Identity
}

// RedactEvents returns events as r may see them. They must end with the room's last event, because each message is judged
// by the group that r was in at its sequence. If that changes none it returns the same slice, so that all such readers
// share one encoding.
func (r Reader) RedactEvents(events []protocol.Event) []protocol.Event {
	var redacted []protocol.Event
	for index, event := range slices.Backward(events) {
		if !r.mayReadContent(event) || !r.mayKnowIdentity(event) {
			if redacted == nil {
				redacted = slices.Clone(events)
			}
			redacted[index] = r.redactEvent(event)
		}
		r.Group = r.getGroupBefore(event)
	}
	if redacted == nil {
		return events
	}
	return redacted
}

// redactEvent returns the replacement of an event whose content or identity r may not see.
func (r Reader) redactEvent(event protocol.Event) protocol.Event {
	if hasData := event.Message != nil || event.Attributes != nil; !hasData || !r.mayReadContent(event) {
		return protocol.Event{Sequence: event.Sequence, Epoch: event.Epoch, Type: protocol.EventSkipped}
	}
	// The data of a hidden participant looks like the backend's.
	event.Identity, event.RequestID, event.IsHidden = "", 0, false
	return event
}

// getGroupBefore returns the Group that r had before event, given that it has its current one after event.
func (r Reader) getGroupBefore(event protocol.Event) string {
	for _, change := range event.GroupChanges {
		if change.Identity == r.Identity && r.Group != "" {
			return change.PreviousGroup
		}
	}
	return r.Group
}

func (r Reader) mayReadContent(event protocol.Event) bool {
	switch {
	case event.Message != nil:
		return r.MayRead(event.Message)
	case event.Attributes != nil, event.Type == protocol.EventGroups:
		return event.Sequence > r.After
	default:
		return true
	}
}

func (r Reader) mayKnowIdentity(event protocol.Event) bool {
	return !event.IsHidden || event.Identity == r.Identity
}

// SelectLossy returns the messages to send to r. It keeps r's own among those of others, and returns the same slice
// if it removes nothing, for the same reason as RedactEvents.
func (r Reader) SelectLossy(messages []*protocol.Message) []*protocol.Message {
	isHidden := func(message *protocol.Message) bool { return !r.MayRead(message) }
	if slices.ContainsFunc(messages, isHidden) {
		messages = slices.DeleteFunc(slices.Clone(messages), isHidden)
	}
	if !slices.ContainsFunc(messages, func(message *protocol.Message) bool { return message.From != r.Identity }) {
		return nil
	}
	return messages
}

// SplitEvents yields the parts of events that each fit one signaling message.
func SplitEvents(events []protocol.Event) iter.Seq[[]protocol.Event] {
	return splitIntoFrames(events, func(event protocol.Event) int {
		switch {
		case event.Message != nil:
			return CountBytes(event.Message)
		case event.Attributes != nil:
			return event.Attributes.GetCost() * protocol.BytesPerCostUnit
		case event.GroupChanges != nil:
			return len(event.GroupChanges) * groupChangeBytes
		case event.Participant != nil:
			return event.Participant.Attributes.CountBytes()
		default:
			return 0
		}
	})
}

// SplitPage returns the signaling messages that carry page.
func SplitPage(page protocol.HistoryPage) []protocol.HistoryPage {
	var parts []protocol.HistoryPage
	for part := range splitIntoFrames(page.Messages, CountBytes) {
		parts = append(parts, protocol.HistoryPage{ID: page.ID, Messages: part, Partial: true})
	}
	if len(parts) > 0 {
		page.Messages, parts = parts[len(parts)-1].Messages, parts[:len(parts)-1]
	}
	return append(parts, page)
}

func splitIntoFrames[T any](items []T, countBytes func(T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		start, byteCount := 0, 0
		for index, item := range items {
			if byteCount += countBytes(item); byteCount < maxFrameBytes && index+1-start < maxFrameElements && index+1 < len(items) {
				continue
			}
			if !yield(items[start : index+1 : index+1]) {
				return
			}
			start, byteCount = index+1, 0
		}
	}
}
