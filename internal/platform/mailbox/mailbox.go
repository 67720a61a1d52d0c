// Package mailbox provides a queue whose senders never block, so that goroutines that send to each
// other cannot deadlock, and whose receiver takes everything at once, so that work batches under load.
package mailbox

import "sync"

// Mailbox is a queue with many senders and one receiver. Senders must bound what they put.
type Mailbox[T any] struct {
	ready chan struct{}

	mutex  sync.Mutex
	items  []T
	closed bool
}

// New returns an empty mailbox.
func New[T any]() *Mailbox[T] {
	return &Mailbox[T]{ready: make(chan struct{}, 1)}
}

// Put appends item and returns the new length, or 0 if the mailbox is closed.
func (m *Mailbox[T]) Put(item T) (length int) {
	length = m.Append(item)
	m.Wake()
	return length
}

// Wake makes Ready receive a value.
func (m *Mailbox[T]) Wake() {
	select {
	case m.ready <- struct{}{}:
	default:
	}
}

// Append is Put without waking the receiver.
func (m *Mailbox[T]) Append(item T) (length int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.closed {
		return 0
	}
	m.items = append(m.items, item)
	return len(m.items)
}

// Ready receives a value after a Put. The next TakeAll may still return nothing.
func (m *Mailbox[T]) Ready() <-chan struct{} {
	return m.ready
}

// TakeAll removes and returns the items in the order in which they were put.
func (m *Mailbox[T]) TakeAll() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items = nil
	return items
}

// Close makes every later Put fail. Items that were put before remain for TakeAll.
func (m *Mailbox[T]) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closed = true
}
