package rtpstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const (
	// MaxRepairAge is the age from which a packet is not retransmitted. It exceeds a process stall of 2 s.
	MaxRepairAge = 2250 * time.Millisecond
	// maxCachedPackets bounds the cache of a stream with a high rate.
	maxCachedPackets = 1024
	// pageBytes holds three payloads of the usual size.
	pageBytes = 4096
	// maxSparePages is how many unused pages a Cache keeps, so that varying frame sizes cause no allocation.
	maxSparePages = 2
)

// Cache keeps the recent packets of one stream for retransmission. It reuses its oldest page for the
// newest packets, so its size follows the stream's bitrate and a steady stream causes no allocation. The
// zero value is empty.
type Cache struct {
	// pages is ordered oldest first.
	pages       []cachePage
	packetCount int
	epoch       time.Time
	// nextIndex is above all that were added.
	nextIndex uint64
	// retention, if not 0, replaces MaxRepairAge as the age up to which a packet must be kept.
	retention time.Duration
	// keyframeBytes is the size of the frame at the last random access point, which has keyframeTimestamp.
	keyframeTimestamp uint32
	keyframeBytes     int32
}

type cachePage struct {
	entries  []cacheEntry
	payloads []byte
	// displays is separate because few packets have one.
	displays []Display
}

type cacheEntry struct {
	// addedAt is the time since Cache.epoch.
	addedAt                  time.Duration
	index                    uint64
	timestamp                uint32
	id                       PacketID
	payloadStart, payloadEnd uint16
	info                     codec.Info
	// displayNumber is 0 without a Display, and otherwise 1 more than its index in the page's displays.
	displayNumber        uint8
	marker, randomAccess bool
	// isLate is true if a packet with a higher index was added first.
	isLate bool
}

// SetRetention lets later calls of Add evict the packets that are older than retention, which must be positive.
func (c *Cache) SetRetention(retention time.Duration) { c.retention = min(retention, MaxRepairAge) }

// Add stores a copy of packet, whose payload must not exceed a datagram.
func (c *Cache) Add(now time.Time, packet Packet) {
	if len(c.pages) == 0 {
		c.epoch = now
	}
	addedAt := now.Sub(c.epoch)
	if len(c.pages) == 0 || !c.pages[len(c.pages)-1].hasSpace(len(packet.Payload)) {
		c.appendPage(addedAt - cmp.Or(c.retention, MaxRepairAge))
	}
	page := &c.pages[len(c.pages)-1]
	displayNumber := page.addDisplay(packet.Display)
	page.entries = append(page.entries, cacheEntry{
		addedAt: addedAt, index: packet.Index, timestamp: packet.Timestamp, marker: packet.Marker, randomAccess: packet.RandomAccess,
		payloadStart: uint16(len(page.payloads)), payloadEnd: uint16(len(page.payloads) + len(packet.Payload)),
		isLate: packet.Index < c.nextIndex, id: packet.ID, info: packet.Info, displayNumber: displayNumber,
	})
	c.nextIndex = max(c.nextIndex, packet.Index+1)
	page.payloads = append(page.payloads, packet.Payload...)
	c.packetCount++
	c.measureKeyframe(packet)
}

// ReleaseIfIdle frees the pages once no packet has been added for IdleTimeout.
func (c *Cache) ReleaseIfIdle(now time.Time) {
	if len(c.pages) == 0 {
		return
	}
	if entries := c.pages[len(c.pages)-1].entries; now.Sub(c.epoch)-entries[len(entries)-1].addedAt >= IdleTimeout {
		c.pages, c.packetCount = nil, 0
	}
}

// Find returns the packet with this index unless it is too old. Its payload is valid until the next Add.
func (c *Cache) Find(now time.Time, index uint64) (packet Packet, found bool) {
	return c.FindRecent(now, index, MaxRepairAge)
}

// FindRecent is Find for a packet that was added less than maxAge ago.
func (c *Cache) FindRecent(now time.Time, index uint64, maxAge time.Duration) (packet Packet, found bool) {
	return c.findPacket(now, index, 0, maxAge)
}

// getMaxRepairAge is longer for the newest packet, whose loss no later one reveals.
func (c *Cache) getMaxRepairAge(index uint64) time.Duration {
	if index+1 == c.nextIndex {
		return TailRepairTime
	}
	return MaxRepairAge
}

// findPacket is FindRecent, but also omits a packet that was added out of order less than minLateAge ago.
func (c *Cache) findPacket(now time.Time, index uint64, minLateAge, maxAge time.Duration) (packet Packet, found bool) {
	sinceEpoch := now.Sub(c.epoch)
	for _, page := range slices.Backward(c.pages) {
		for _, entry := range page.entries {
			if age := sinceEpoch - entry.addedAt; entry.index == index && age < maxAge && (!entry.isLate || age >= minLateAge) {
				return Packet{
					Index: index, Timestamp: entry.timestamp, Marker: entry.marker, RandomAccess: entry.randomAccess,
					ID: entry.id, Info: entry.info, Display: page.getDisplay(entry.displayNumber), Payload: page.payloads[entry.payloadStart:entry.payloadEnd],
				}, true
			}
		}
	}
	return Packet{}, false
}

// appendPage reuses a page that is not needed, and releases those beyond maxSparePages.
func (c *Cache) appendPage(expiry time.Duration) {
	unusedCount := 0
	for packetCount := c.packetCount; unusedCount < len(c.pages); unusedCount++ {
		entries := c.pages[unusedCount].entries
		if packetCount -= len(entries); packetCount < maxCachedPackets && entries[len(entries)-1].addedAt > expiry {
			break
		}
	}
	if unusedCount == 0 {
		c.pages = append(c.pages, cachePage{payloads: make([]byte, 0, pageBytes)})
		return
	}
	oldest, removedCount := c.pages[0], max(unusedCount-maxSparePages, 1)
	for _, page := range c.pages[:removedCount] {
		c.packetCount -= len(page.entries)
	}
	c.pages = append(slices.Delete(c.pages, 0, removedCount), cachePage{oldest.entries[:0], oldest.payloads[:0], oldest.displays[:0]})
}

func (p *cachePage) hasSpace(payloadBytes int) bool {
	const maxEntryCount = 64
	return len(p.entries) < maxEntryCount && len(p.payloads)+payloadBytes <= pageBytes
}

// addDisplay returns a cacheEntry.displayNumber.
func (p *cachePage) addDisplay(display Display) uint8 {
	if display == (Display{}) {
		return 0
	}
	p.displays = append(p.displays, display)
	return uint8(len(p.displays))
}

func (p *cachePage) getDisplay(displayNumber uint8) Display {
	if displayNumber == 0 {
		return Display{}
	}
	return p.displays[displayNumber-1]
}
