package messages

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

// EncodeMessage returns the stored form of message.
func EncodeMessage(message *protocol.Message) *roompb.Message {
	return &roompb.Message{
		Sequence: message.Sequence, From: message.From, Name: message.Name, TimeUnixMs: message.TimeUnixMs,
		Topic: message.Topic, Data: message.Data, To: message.To, Group: message.Group,
	}
}

// DecodeMessage is the inverse of EncodeMessage.
func DecodeMessage(stored *roompb.Message) *protocol.Message {
	return &protocol.Message{
		Sequence: stored.Sequence, From: stored.From, Name: stored.Name, TimeUnixMs: stored.TimeUnixMs,
		MessageContent: protocol.MessageContent{Topic: stored.Topic, Data: stored.Data, To: stored.To, Group: stored.Group},
	}
}

func encodeMessages(messages []*protocol.Message) (stored []*roompb.Message) {
	for _, message := range messages {
		stored = append(stored, EncodeMessage(message))
	}
	return stored
}

func decodeMessages(stored []*roompb.Message) (messages []*protocol.Message) {
	for _, message := range stored {
		messages = append(messages, DecodeMessage(message))
	}
	return messages
}

// Encode returns the stored form of h, or nil if the room has never had a message or been closed.
func (h History) Encode() *roompb.History {
	if h.IsEmpty() && h.DeletedThrough == 0 && h.ClosedThrough == 0 {
		return nil
	}
	stored := &roompb.History{
		ArchivedThrough: h.ArchivedThrough, DeletedThrough: h.DeletedThrough, ClosedThrough: h.ClosedThrough, Recent: encodeMessages(h.recent),
	}
	if !h.EmptySince.IsZero() {
		stored.EmptySinceUnixMs = h.EmptySince.UnixMilli()
	}
	for _, span := range h.spans {
		stored.Spans = append(stored.Spans, &roompb.Span{
			LastSequence: span.lastSequence, ByteCount: uint32(span.byteCount), StartedUnixMs: span.startedAt.UnixMilli(),
			Senders: span.senders.encode(),
		})
	}
	return stored
}

// DecodeHistory is the inverse of History.Encode.
func DecodeHistory(stored *roompb.History) History {
	h := History{
		ArchivedThrough: stored.GetArchivedThrough(), DeletedThrough: stored.GetDeletedThrough(), ClosedThrough: stored.GetClosedThrough(),
		recent: decodeMessages(stored.GetRecent()),
	}
	if unixMs := stored.GetEmptySinceUnixMs(); unixMs != 0 {
		h.EmptySince = time.UnixMilli(unixMs)
	}
	for _, item := range stored.GetSpans() {
		h.spans = append(h.spans, span{
			lastSequence: item.LastSequence, byteCount: int(item.ByteCount), startedAt: time.UnixMilli(item.StartedUnixMs), senders: decodeSenderUsages(item.Senders),
		})
	}
	return h
}
