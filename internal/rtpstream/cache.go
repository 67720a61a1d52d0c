package rtpstream

import (
	"slices"
	"time"
)

const (
	// maxRepairAge is the age from which a packet is not retransmitted.
	maxRepairAge = generationCount * maxGenerationAge
	// generationCount makes the completed generations span more than a process stall of 2 s.
	generationCount = 4

	// A cache generation ends at the first of these limits.
	maxGenerationAge     = 750 * time.Millisecond
	maxGenerationPackets = 256

	// A generation's buffer is released if it is above minShrinkBytes and shrinkFactor times its content.
	minShrinkBytes = 16 << 10
	shrinkFactor   = 3
)

// Cache keeps the recent packets of one stream for retransmission. It fills one generation while it
// retains the previous ones, and reuses their buffers, so its size follows the stream's bitrate and a
// steady stream causes no allocation. The zero value is empty.
type Cache struct {
	// generations is ordered newest first.
	generations [generationCount]generation
}

type generation struct {
	entries  []cacheEntry
	payloads []byte
}

type cacheEntry struct {
	addedAt                  time.Time
	index                    uint64
	timestamp                uint32
	payloadStart, payloadEnd uint32
	marker, randomAccess     bool
}

// Add stores a copy of packet.
func (c *Cache) Add(now time.Time, packet Packet) {
	g := &c.generations[0]
	if len(g.entries) == maxGenerationPackets || len(g.entries) > 0 && now.Sub(g.entries[0].addedAt) > maxGenerationAge {
		oldest := c.generations[generationCount-1]
		copy(c.generations[1:], c.generations[:])
		*g = oldest
		g.reset()
	}
	g.entries = append(g.entries, cacheEntry{
		addedAt: now, index: packet.Index, timestamp: packet.Timestamp, marker: packet.Marker, randomAccess: packet.RandomAccess,
		payloadStart: uint32(len(g.payloads)), payloadEnd: uint32(len(g.payloads) + len(packet.Payload)),
	})
	g.payloads = append(g.payloads, packet.Payload...)
}

// Find returns the packet with this index unless it is too old. Its payload is valid until the next Add.
func (c *Cache) Find(now time.Time, index uint64) (packet Packet, found bool) {
	return c.FindRecent(now, index, maxRepairAge)
}

// FindRecent is Find for a packet that was added less than maxAge ago.
func (c *Cache) FindRecent(now time.Time, index uint64, maxAge time.Duration) (packet Packet, found bool) {
	for _, g := range &c.generations {
		for _, entry := range slices.Backward(g.entries) {
			if entry.index == index && now.Sub(entry.addedAt) < maxAge {
				return Packet{
					Index: index, Timestamp: entry.timestamp, Marker: entry.marker, RandomAccess: entry.randomAccess,
					Payload: g.payloads[entry.payloadStart:entry.payloadEnd],
				}, true
			}
		}
	}
	return Packet{}, false
}

func (g *generation) reset() {
	if cap(g.payloads) > max(minShrinkBytes, shrinkFactor*len(g.payloads)) {
		*g = generation{}
	}
	g.entries, g.payloads = g.entries[:0], g.payloads[:0]
}
