//go:build unix

package udp

const (
	// A Batch flushes by itself at either of these. Its data thus stays in the processor's cache,
	// and a message stays below the kernel's limit of 64 KiB.
	arenaBytes       = 60 << 10
	messagesPerFlush = 32
	// maxSegmentCount is the kernel's limit for a GSO message.
	maxSegmentCount = 64
)

// message is a run of datagrams of segmentBytes each, except that the last may be shorter.
type message struct {
	route        Route
	data         []byte
	segmentBytes int
}

// Batch queues outgoing datagrams and sends them in order. Consecutive datagrams on one route cost
// much less if they have one size, or only the last is shorter. It is not safe for concurrent use.
type Batch struct {
	// AllowWrite, if set, is called directly before each write to the socket. If it returns false, the
	// datagrams are discarded.
	AllowWrite func(datagramCount int) bool

	writer        writer
	datagramCount int
	arena         []byte
	messages      []message
	failedCount   int
}

// NewBatch returns an empty batch. Several batches of one socket may be used concurrently.
func (s *Socket) NewBatch() *Batch {
	return &Batch{writer: s.newWriter(), arena: make([]byte, 0, arenaBytes)}
}

// Reserve returns an empty buffer with a capacity of MaxDatagramBytes. A datagram that is built in it
// and passed to the next Add is not copied.
func (b *Batch) Reserve() []byte {
	if cap(b.arena)-len(b.arena) < MaxDatagramBytes || len(b.messages) == messagesPerFlush {
		b.writeMessages()
	}
	end := len(b.arena)
	return b.arena[end : end : end+MaxDatagramBytes]
}

// Add queues a datagram of 1 to MaxDatagramBytes bytes. It does not retain the caller's buffer.
func (b *Batch) Add(route Route, datagram []byte) {
	if queued := b.Reserve()[:len(datagram)]; &queued[0] != &datagram[0] {
		copy(queued, datagram)
	}
	b.datagramCount++
	start := len(b.arena)
	b.arena = b.arena[:start+len(datagram)]
	if count := len(b.messages); count > 0 && b.messages[count-1].canAppend(route, len(datagram)) {
		last := &b.messages[count-1]
		last.data = last.data[:len(last.data)+len(datagram)]
		return
	}
	b.messages = append(b.messages, message{route, b.arena[start:], len(datagram)})
}

// Flush sends every queued datagram, and returns how many the system has refused since the last call.
// A failure affects no other datagram.
func (b *Batch) Flush() (failedCount int) {
	b.writeMessages()
	failedCount, b.failedCount = b.failedCount, 0
	return failedCount
}

func (b *Batch) writeMessages() {
	if b.datagramCount > 0 && (b.AllowWrite == nil || b.AllowWrite(b.datagramCount)) {
		b.failedCount += b.writer.writeMessages(b.messages)
	}
	b.arena, b.messages, b.datagramCount = b.arena[:0], b.messages[:0], 0
}

func (m *message) canAppend(route Route, byteCount int) bool {
	return m.route == route && byteCount <= m.segmentBytes &&
		len(m.data)%m.segmentBytes == 0 && len(m.data) < maxSegmentCount*m.segmentBytes
}
