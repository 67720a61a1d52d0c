package sim

import (
	"container/heap"
	"time"
)

// scheduler is the virtual clock and its queue of events.
type scheduler struct {
	now       time.Duration
	events    eventHeap
	lastOrder uint64
}

type scheduledEvent struct {
	at    time.Duration
	order uint64
	run   func()
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.lastOrder++
	heap.Push(&s.events, &scheduledEvent{at: s.now + delay, order: s.lastOrder, run: run})
}

func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		event := heap.Pop(&s.events).(*scheduledEvent)
		s.now = event.at
		event.run()
	}
	s.now = end
}

type eventHeap []*scheduledEvent

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*scheduledEvent)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
