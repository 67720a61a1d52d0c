// Package messages holds the rules for the application's messages: who may read one, how long it is retained, how
// the history is paged, and how fast messages may be sent. Like package room it is pure, and its values are immutable
// unless they say otherwise.
//
// A durable message is an event in the room's log, from which it is delivered and replayed like any other. The log is
// trimmed, so the History keeps the message too: first in the room's state, and then in a store.Segment.
package messages

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// Limits of the retention.
const (
	// MaxHistoryBytes limits the retained messages of a room, as counted by CountBytes.
	MaxHistoryBytes = 32 << 20
	// MinRetention is how long a message is retained in a room that is in use. It may stay for spanDuration longer.
	MinRetention = 24 * time.Hour
	// EmptyRoomRetention is how long the history of a room without participants is retained.
	EmptyRoomRetention = time.Hour
)

const (
	// segmentBytes is the size at which the recent messages become a segment. It bounds their part of a snapshot. A
	// smaller one would make more keys, each of which slows the store's compaction.
	segmentBytes = 16 << 10
	// metadataBytes is the stored size of a message's sequence, time and framing.
	metadataBytes = 24
	// A span ends at spanBytes or after spanDuration, so a History has fewer than 100.
	spanBytes    = MaxHistoryBytes / 64
	spanDuration = time.Hour
)

// History is the part of a room's state that describes its retained messages. Its size does not grow with theirs.
type History struct {
	// ArchivedThrough is the LastSequence of the newest segment. The messages after it are in recent.
	ArchivedThrough uint64
	recent          []*protocol.Message
	// DeletedThrough hides the messages up to that sequence from every reader.
	DeletedThrough uint64
	// ClosedThrough is the room's sequence at its last closing. It hides the earlier lesson from participants.
	ClosedThrough uint64
	// EmptySince is when the last participant left, or the time of a later message. It is zero while the room has one.
	EmptySince time.Time
	// spans cover the retained messages, oldest first.
	spans []span
}

// span accounts for consecutive messages, which expire together.
type span struct {
	lastSequence uint64
	byteCount    int
	startedAt    time.Time
	senders      senderUsages
}

// CountBytes returns what message counts toward MaxHistoryBytes.
func CountBytes(message *protocol.Message) int {
	return metadataBytes + len(message.From) + len(message.Name) + len(message.Group) + message.CountBytes()
}

// IsEmpty reports whether h retains no message.
func (h History) IsEmpty() bool {
	return len(h.spans) == 0
}

// CheckCapacity returns the rejection of message if h cannot retain it. A participant may hold as many bytes as remain
// free, so one sender takes at most half of the history, and those who have sent less can still send.
func (h History) CheckCapacity(message *protocol.Message) *protocol.Error {
	byteCount, senderByteCount, senderHash := CountBytes(message), CountBytes(message), hashIdentity(message.From)
	for _, span := range h.spans {
		byteCount += span.byteCount
		senderByteCount += span.senders.getByteCount(senderHash)
	}
	if byteCount > MaxHistoryBytes {
		return protocol.Errorf(protocol.CodeHistoryFull, "the room's message history has reached its limit of %d MiB", MaxHistoryBytes>>20)
	}
	if message.From != "" && senderByteCount > MaxHistoryBytes-byteCount {
		return protocol.Errorf(protocol.CodeHistoryFull, "sender has used its share of the room's message history, %d KiB", senderByteCount>>10)
	}
	return nil
}

// Append returns h with message, which has the highest sequence so far and must not be modified.
func (h History) Append(message *protocol.Message) History {
	sentAt := time.UnixMilli(message.TimeUnixMs)
	last, earlierCount := span{startedAt: sentAt}, len(h.spans)
	if index := earlierCount - 1; index >= 0 && h.spans[index].byteCount < spanBytes && sentAt.Sub(h.spans[index].startedAt) < spanDuration {
		last, earlierCount = h.spans[index], index
	}
	last.lastSequence, last.byteCount = message.Sequence, last.byteCount+CountBytes(message)
	last.senders = last.senders.add(hashIdentity(message.From), CountBytes(message))
	h.spans, h.recent = append(slices.Clip(h.spans[:earlierCount]), last), append(slices.Clip(h.recent), message)
	return h
}

// SetOccupancy returns h after a join, a leave or a message at the time now.
func (h History) SetOccupancy(hasParticipants bool, now time.Time) History {
	if h.EmptySince = now; hasParticipants || h.IsEmpty() {
		h.EmptySince = time.Time{}
	}
	return h
}

// MarkClosed returns h after the closing of the room at sequence.
func (h History) MarkClosed(sequence uint64) History {
	h.ClosedThrough = sequence
	return h
}

// DeleteThrough returns h without the messages up to sequence. A span counts toward MaxHistoryBytes until all of it is deleted.
func (h History) DeleteThrough(sequence uint64) History {
	if sequence <= h.DeletedThrough {
		return h
	}
	h.DeletedThrough = sequence
	h.spans = dropWhile(h.spans, func(span span) bool { return span.lastSequence <= sequence })
	h.recent = dropWhile(h.recent, func(message *protocol.Message) bool { return message.Sequence <= sequence })
	return h
}

// Expire returns h without the messages whose retention has ended at the time now.
func (h History) Expire(now time.Time) History {
	expiry := h.GetExpiry()
	for _, span := range slices.Backward(h.spans) {
		if !expiry.IsZero() && !expiry.After(now) || now.Sub(span.startedAt) >= MinRetention+spanDuration {
			return h.DeleteThrough(span.lastSequence)
		}
	}
	return h
}

// GetExpiry returns when all of h expires unless someone joins, or the zero time if it is empty or the room is not.
func (h History) GetExpiry() time.Time {
	if h.IsEmpty() || h.EmptySince.IsZero() {
		return time.Time{}
	}
	return h.EmptySince.Add(EmptyRoomRetention)
}

// dropWhile returns items without its leading elements that match, or nil if none remain.
func dropWhile[T any](items []T, matches func(T) bool) []T {
	if index := slices.IndexFunc(items, func(item T) bool { return !matches(item) }); index >= 0 {
		return items[index:]
	}
	return nil
}
