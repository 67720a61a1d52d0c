package rtpstream

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// closedSenderCount is how many closed Senders continue exactly where they ended if they reopen.
	closedSenderCount = 128
	// maxFirstIndex keeps the start of a new stream far from its first rollover.
	maxFirstIndex = SequenceNumberCount / 2
)

// SenderRegistry creates the Senders that share one SRTP key. It guarantees that an SSRC that is
// closed and opened again, as in a quick unsubscribe and subscribe, never reuses an index.
//
// It remembers the most recently closed SSRCs, and forgets an older one by starting all unknown SSRCs
// above that one's last index. Only an SSRC that ended above maxFirstIndex is remembered for good.
// The zero value is ready to use.
type SenderRegistry struct {
	firstIndex uint64
	// closed is in order of closing.
	closed []closedSender
	// longStreams maps the SSRCs that cannot be forgotten to their next index.
	longStreams map[uint32]uint64
}

type closedSender struct {
	ssrc uint32
	end  position
}

// OpenSender returns a Sender for stream, whose SSRC must not be open.
func (r *SenderRegistry) OpenSender(stream table.Stream) *Sender {
	start := position{nextIndex: max(r.firstIndex, r.longStreams[stream.SSRC])}
	if i := slices.IndexFunc(r.closed, func(c closedSender) bool { return c.ssrc == stream.SSRC }); i >= 0 {
		start = r.closed[i].end
		r.closed = slices.Delete(r.closed, i, i+1)
	}
	return &Sender{stream: stream, position: start}
}

// CloseSender records where sender ended. The caller must not use sender again.
func (r *SenderRegistry) CloseSender(sender *Sender) {
	if len(r.closed) == closedSenderCount {
		r.evictOldest()
	}
	r.closed = append(r.closed, closedSender{sender.stream.SSRC, sender.position})
}

func (r *SenderRegistry) evictOldest() {
	oldest := r.closed[0]
	r.closed = slices.Delete(r.closed, 0, 1)
	if oldest.end.nextIndex <= maxFirstIndex {
		r.firstIndex = max(r.firstIndex, oldest.end.nextIndex)
		return
	}
	if r.longStreams == nil {
		r.longStreams = map[uint32]uint64{}
	}
	r.longStreams[oldest.ssrc] = oldest.end.nextIndex
}

// ReconcileStreams makes states, which is keyed by SSRC, match streams. It first closes the states
// whose stream is absent or differs in any field, then opens the missing ones. Of several streams with
// one SSRC, only the last counts.
func ReconcileStreams[State interface{ Stream() table.Stream }](
	states map[uint32]State, streams []table.Stream, openState func(table.Stream) State, closeState func(State),
) {
	expected := make(map[uint32]*table.Stream, len(streams))
	for i := range streams {
		expected[streams[i].SSRC] = &streams[i]
	}
	for _, ssrc := range slices.Sorted(maps.Keys(states)) {
		if stream := expected[ssrc]; stream == nil || *stream != states[ssrc].Stream() {
			closeState(states[ssrc])
			delete(states, ssrc)
		}
	}
	for _, stream := range streams {
		if _, isOpen := states[stream.SSRC]; !isOpen {
			states[stream.SSRC] = openState(*expected[stream.SSRC])
		}
	}
}
