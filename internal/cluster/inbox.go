package cluster

import (
	"container/list"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

const (
	// maxBulkCost limits the bulk inputs of one Step to a few milliseconds. A Hello costs 1, and so does a reported room.
	maxBulkCost = 256
	// maxQueuedReports is several reports of every node in a large cluster. Their senders repeat them.
	maxQueuedReports = 1024
)

// Inbox queues the inputs of an Agent, so that renewals, votes, feeds and claims never wait for the work that clients
// cause. Of a call that its sender repeats, it keeps only the newest. It is not safe for concurrent use.
//
// The number of Hellos is bounded by that of the open connections.
type Inbox struct {
	urgent, hellos, reports keyedQueue
}

// The keys of inputs that replace an earlier one. A node has one call of each kind in flight, so it has abandoned the earlier one.
type (
	feedKey     struct{ sender string }
	exchangeKey struct{ sender string }
	probeKey    struct{ sender string }
	usageKey    struct{}
)

// Put adds input.
func (i *Inbox) Put(input Input) {
	switch typed := input.(type) {
	case Route:
		i.hellos.put(typed.Attach.Connection, input)
	case Disconnect:
		if !i.hellos.remove(typed.Connection) {
			i.urgent.put(nil, input)
		}
	case Probe:
		i.putReport(probeKey{typed.Sender.Incarnation}, input)
	case WaitingReport:
		i.putReport(nil, input)
	case Feed:
		i.urgent.put(feedKey{typed.Owner.Incarnation}, input)
	case Exchange:
		i.urgent.put(exchangeKey{typed.Sender}, input)
	case UsageSample:
		i.urgent.put(usageKey{}, input)
	case WorkStuck, ReplicaStuck, LateHandshake:
		i.urgent.put(input, input)
	default:
		i.urgent.put(nil, input)
	}
}

func (i *Inbox) putReport(key any, input Input) {
	if i.reports.put(key, input); i.reports.Len() > maxQueuedReports {
		i.reports.takeFirst()
	}
}

// Len returns the number of queued inputs.
func (i *Inbox) Len() int {
	return i.urgent.Len() + i.hellos.Len() + i.reports.Len()
}

// Take removes the inputs of the next Step: all urgent ones, and then Hellos and reports in turn, up to maxBulkCost.
func (i *Inbox) Take() (inputs []Input) {
	for i.urgent.Len() > 0 {
		inputs = append(inputs, i.urgent.takeFirst())
	}
	for cost := 0; cost < maxBulkCost && i.Len() > 0; {
		for _, queue := range [...]*keyedQueue{&i.hellos, &i.reports} {
			if queue.Len() > 0 {
				input := queue.takeFirst()
				inputs, cost = append(inputs, input), cost+getBulkCost(input)
			}
		}
	}
	return inputs
}

func getBulkCost(input Input) int {
	switch input := input.(type) {
	case Probe:
		return max(len(input.Waiting), 1)
	case WaitingReport:
		return max(len(input.Waiting), 1)
	default:
		return 1
	}
}

// keyedQueue is a FIFO queue with at most one input for each key other than nil.
type keyedQueue struct {
	list.List
	elements map[any]*list.Element
}

type keyedInput struct {
	key   any
	input Input
}

// put gives input the position of the one that it replaces.
func (q *keyedQueue) put(key any, input Input) {
	if element := q.elements[key]; element != nil {
		element.Value = keyedInput{key, input}
		return
	}
	element := q.PushBack(keyedInput{key, input})
	if key == nil {
		return
	}
	if q.elements == nil {
		q.elements = map[any]*list.Element{}
	}
	q.elements[key] = element
}

func (q *keyedQueue) remove(connection replica.ConnectionID) (wasQueued bool) {
	element := q.elements[connection]
	if element != nil {
		q.Remove(element)
		delete(q.elements, connection)
	}
	return element != nil
}

func (q *keyedQueue) takeFirst() Input {
	first := q.Remove(q.Front()).(keyedInput)
	delete(q.elements, first.key)
	return first.input
}
