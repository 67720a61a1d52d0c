package messages

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/platform/compression"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// HasRecentMessages reports whether h has messages that are in no segment.
func (h History) HasRecentMessages() bool {
	return len(h.recent) > 0
}

// IsSegmentDue reports whether the recent messages fill a segment.
func (h History) IsSegmentDue() bool {
	byteCount := 0
	for _, message := range h.recent {
		byteCount += CountBytes(message)
	}
	return byteCount >= segmentBytes
}

// BuildSegment returns the recent messages, of which h has at least one, as a compressed segment.
func (h History) BuildSegment() store.Segment {
	data, err := proto.Marshal(&roompb.Segment{Messages: encodeMessages(h.recent)})
	if err != nil {
		// Only invalid UTF-8 fails, and every string was validated on entry.
		panic(fmt.Sprintf("messages: encode a segment: %v", err))
	}
	return store.Segment{LastSequence: h.recent[len(h.recent)-1].Sequence, Data: compression.Compress(data)}
}

// MarkArchived returns h after the commit of its BuildSegment, which has lastSequence.
func (h History) MarkArchived(lastSequence uint64) History {
	h.ArchivedThrough, h.recent = lastSequence, nil
	return h
}

// DecodeSegment is the inverse of BuildSegment. Its error wraps store.ErrUnreadableRecord.
func DecodeSegment(segment store.Segment) ([]*protocol.Message, error) {
	var stored roompb.Segment
	data, err := compression.Decompress(segment.Data, MaxHistoryBytes)
	if err == nil {
		err = proto.Unmarshal(data, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: segment %d: %w", store.ErrUnreadableRecord, segment.LastSequence, err)
	}
	return decodeMessages(stored.Messages), nil
}
