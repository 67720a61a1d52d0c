package rtpstream

import "time"

// maxKeyframeBytes bounds the measured keyframe of a source whose timestamp does not advance.
const maxKeyframeBytes = 256 << 10

// Gap is the part of a stream that a receiver may have missed while its address changed.
type Gap struct {
	// FirstIndex is the packet from which the receiver can continue to decode.
	FirstIndex uint64
	// PayloadBytes is the size of the packets from FirstIndex on.
	PayloadBytes int
}

// FindGap returns the packets that were added less than age ago, from their last random access point if they
// have one. found is false if the cache may have evicted one of them.
func (c *Cache) FindGap(now time.Time, age time.Duration) (gap Gap, found bool) {
	start := now.Sub(c.epoch) - age
	for _, page := range c.pages {
		for _, entry := range page.entries {
			switch {
			case entry.isLate && entry.index < gap.FirstIndex:
				// The receiver has seen a later packet, so it asks for this one.
			case entry.addedAt <= start:
				gap, found = Gap{FirstIndex: max(gap.FirstIndex, entry.index+1)}, true
			case entry.randomAccess && !entry.isLate:
				gap, found = Gap{FirstIndex: entry.index, PayloadBytes: int(entry.payloadEnd - entry.payloadStart)}, true
			default:
				gap.PayloadBytes += int(entry.payloadEnd - entry.payloadStart)
			}
		}
	}
	return gap, found
}

// GetKeyframeBytes returns the size of the last keyframe's payloads, also if they have been evicted.
func (c *Cache) GetKeyframeBytes() int { return int(c.keyframeBytes) }

func (c *Cache) measureKeyframe(packet Packet) {
	if packet.RandomAccess {
		c.keyframeTimestamp, c.keyframeBytes = packet.Timestamp, 0
	}
	if packet.Timestamp == c.keyframeTimestamp {
		c.keyframeBytes = min(c.keyframeBytes+int32(len(packet.Payload)), maxKeyframeBytes)
	}
}
