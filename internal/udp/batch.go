package udp

import (
	"net/netip"
	"sync"
	"sync/atomic"
)

const (
	// arenaBytes is how much a Batch queues before it flushes by itself.
	arenaBytes = 1 << 20
	// maxSegmentCount keeps a GSO message within the kernel's limits of 64 segments and 64 KiB.
	maxSegmentCount = 40
	// messagesPerShard is about 1 ms of kernel time. A flush with more messages uses more threads.
	messagesPerShard = 128
)

// Lane is an ordering class. Datagrams to one Destination keep their order within a lane. Separating
// sizes into lanes makes longer runs of equal sizes, which GSO sends as one message.
type Lane int

// The lanes, in sending order.
const (
	LargeLane Lane = iota
	SmallLane
	laneCount
)

// Destination is the queue for one remote address. It may be used with only one Batch.
type Destination struct {
	// Address is read when the batch is flushed.
	Address netip.AddrPort
	lanes   [laneCount][][]byte
}

// message is a run of datagrams of equal size, except that the last may be shorter.
type message struct {
	address   netip.AddrPort
	datagrams [][]byte
}

// shard is the part of a flush that one thread sends.
type shard struct {
	messages []message
	// write sends messages. It is a field so that starting it as a goroutine does not allocate.
	write func()
}

// Batch queues outgoing datagrams and sends them grouped by destination. Only Counts is safe for
// concurrent use.
type Batch struct {
	arena        []byte
	destinations []*Destination
	datagrams    [][]byte
	shards       []shard
	activeShards sync.WaitGroup

	flushedCount, failedCount atomic.Uint64
}

// NewBatch returns a batch that sends a large flush on up to maxThreadCount threads.
func (s *Socket) NewBatch(maxThreadCount int) *Batch {
	b := &Batch{arena: make([]byte, 0, arenaBytes), shards: make([]shard, maxThreadCount)}
	for i := range b.shards {
		shard, shardWriter := &b.shards[i], s.newWriter()
		shard.write = func() {
			defer b.activeShards.Done()
			b.failedCount.Add(uint64(shardWriter.writeMessages(shard.messages)))
			shard.messages = shard.messages[:0]
		}
	}
	return b
}

// Reserve returns an empty buffer with a capacity of MaxDatagramBytes. A datagram that is built in it
// and passed to the next Add is not copied.
func (b *Batch) Reserve() []byte {
	if cap(b.arena)-len(b.arena) < MaxDatagramBytes {
		b.Flush()
	}
	end := len(b.arena)
	return b.arena[end : end : end+MaxDatagramBytes]
}

// Add queues a datagram of 1 to MaxDatagramBytes bytes. It does not retain the caller's buffer.
func (b *Batch) Add(destination *Destination, lane Lane, datagram []byte) {
	queued := b.Reserve()[:len(datagram)]
	if &queued[0] != &datagram[0] {
		copy(queued, datagram)
	}
	b.arena = b.arena[:len(b.arena)+len(queued)]
	if len(destination.lanes[LargeLane])+len(destination.lanes[SmallLane]) == 0 {
		b.destinations = append(b.destinations, destination)
	}
	destination.lanes[lane] = append(destination.lanes[lane], queued)
}

// Flush returns when every queued datagram is sent or has failed. A failure affects no other datagram.
func (b *Batch) Flush() {
	if len(b.destinations) == 0 {
		return
	}
	messageCount := 0
	for _, destination := range b.destinations {
		messageCount += b.moveToShard(destination, &b.shards[messageCount/messagesPerShard%len(b.shards)])
	}
	b.flushedCount.Add(uint64(len(b.datagrams)))
	for i := 1; i < len(b.shards); i++ {
		if len(b.shards[i].messages) > 0 {
			b.activeShards.Add(1)
			go b.shards[i].write()
		}
	}
	b.activeShards.Add(1)
	b.shards[0].write()
	b.activeShards.Wait()
	clear(b.destinations)
	b.arena, b.destinations, b.datagrams = b.arena[:0], b.destinations[:0], b.datagrams[:0]
}

// Counts returns how many datagrams were flushed, and how many of those the system refused.
func (b *Batch) Counts() (flushedCount, failedCount uint64) {
	return b.flushedCount.Load(), b.failedCount.Load()
}

// moveToShard empties destination's lanes into messages of target.
func (b *Batch) moveToShard(destination *Destination, target *shard) (messageCount int) {
	start := len(b.datagrams)
	for lane, datagrams := range destination.lanes {
		b.datagrams = append(b.datagrams, datagrams...)
		destination.lanes[lane] = datagrams[:0]
	}
	for datagrams := b.datagrams[start:]; len(datagrams) > 0; messageCount++ {
		segmentCount := countSegments(datagrams)
		target.messages = append(target.messages, message{destination.Address, datagrams[:segmentCount]})
		datagrams = datagrams[segmentCount:]
	}
	return messageCount
}

// countSegments returns how many leading datagrams fit in one message.
func countSegments(datagrams [][]byte) int {
	segmentBytes, limit := len(datagrams[0]), min(len(datagrams), maxSegmentCount)
	count := 1
	for count < limit && len(datagrams[count]) == segmentBytes {
		count++
	}
	if count < limit && len(datagrams[count]) < segmentBytes {
		count++
	}
	return count
}
