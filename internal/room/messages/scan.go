package messages

import (
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// segmentsPerPage bounds the work of one page, whatever its query selects. That is about 256 KiB.
const segmentsPerPage = 16

// Scan is the read of one page of a room's history. It needs no access to the room, so it can run on any goroutine.
type Scan struct {
	Room    string
	History History
	// Epoch is that of the History. A segment from a later one may belong to a new room with the same name.
	Epoch  int64
	Reader Reader
	Query  protocol.HistoryQuery
	// Limit, unless it is 0, is the most messages in the page.
	Limit int
}

func (s Scan) getAfter() uint64 {
	return max(s.Query.After, s.Reader.After, s.History.DeletedThrough)
}

// NeedsStore reports whether Run reads segments.
func (s Scan) NeedsStore() bool {
	return s.getAfter() < s.History.ArchivedThrough && !s.isPastEnd(s.getAfter()+1)
}

func (s Scan) isPastEnd(sequence uint64) bool {
	return s.Query.Before != 0 && sequence >= s.Query.Before
}

// Run returns the page. It calls readSegments once if NeedsStore, and otherwise not at all.
func (s Scan) Run(readSegments func(store.SegmentRange) ([]store.Segment, error)) (protocol.HistoryPage, error) {
	page := protocol.HistoryPage{ID: s.Query.ID}
	if s.NeedsStore() {
		segments, err := readSegments(store.SegmentRange{Room: s.Room, After: s.getAfter(), Limit: segmentsPerPage})
		if err != nil {
			return page, err
		}
		for index, segment := range segments {
			if segment.LastSequence > s.History.ArchivedThrough || segment.Epoch > s.Epoch {
				break
			}
			messages, err := DecodeSegment(segment)
			if err != nil || s.addMessages(&page, messages) {
				return page, err
			}
			if index+1 == segmentsPerPage {
				page.Next = segment.LastSequence
				return page, nil
			}
		}
	}
	s.addMessages(&page, s.History.recent)
	return page, nil
}

// addMessages adds the messages that s selects, and reports whether that completes page.
func (s Scan) addMessages(page *protocol.HistoryPage, messages []*protocol.Message) (isComplete bool) {
	after := s.getAfter()
	for _, message := range messages {
		switch {
		case s.isPastEnd(message.Sequence):
			return true
		case message.Sequence <= after || s.Query.Topic != "" && message.Topic != s.Query.Topic || !s.Reader.MayRead(message):
		case s.Limit != 0 && len(page.Messages) == s.Limit:
			page.Next = page.Messages[s.Limit-1].Sequence
			return true
		default:
			page.Messages = append(page.Messages, message)
		}
	}
	return false
}
