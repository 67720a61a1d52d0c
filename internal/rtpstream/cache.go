package rtpstream

import (
	"slices"
	"time"
)

const (
	// maxRepairAge is the age from which a packet is neither requested nor retransmitted.
	maxRepairAge = time.Second

	// A cache generation ends at the first of these limits.
	maxGenerationAge     = 750 * time.Millisecond
	maxGenerationPackets = 512

	// A generation's buffer is released if it is above minShrinkBytes and shrinkFactor times its content.
	minShrinkBytes = 16 << 10
	shrinkFactor   = 3
)

// Cache keeps the recent packets of one stream for retransmission. It fills one generation while it
// retains the previous one, and reuses their buffers, so its size follows the stream's bitrate and a
// steady stream causes no allocation. The zero value is empty.
type Cache struct {
	current, previous generation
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
	entries := c.current.entries
	if len(entries) == maxGenerationPackets || len(entries) > 0 && now.Sub(entries[0].addedAt) > maxGenerationAge {
		c.current, c.previous = c.previous, c.current
		c.current.reset()
	}
	g := &c.current
	g.entries = append(g.entries, cacheEntry{
		addedAt: now, index: packet.Index, timestamp: packet.Timestamp, marker: packet.Marker, randomAccess: packet.RandomAccess,
		payloadStart: uint32(len(g.payloads)), payloadEnd: uint32(len(g.payloads) + len(packet.Payload)),
	})
	g.payloads = append(g.payloads, packet.Payload...)
}

// Find returns the packet with this index unless it is too old. Its payload is valid until the next Add.
func (c *Cache) Find(now time.Time, index uint64) (packet Packet, found bool) {
	for _, g := range [...]*generation{&c.current, &c.previous} {
		for _, entry := range slices.Backward(g.entries) {
			if entry.index == index && now.Sub(entry.addedAt) < maxRepairAge {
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
