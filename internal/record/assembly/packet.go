// Package assembly turns the RTP packets of a track into frames on a recording's time axis. It is pure.
//
// Every time is a time.Duration since the start of the recording, by the recorder's monotonic clock.
package assembly

import (
	"cmp"
	"slices"
	"time"
)

const (
	// ReorderTimeout is how long the packets after a gap wait for its retransmission.
	ReorderTimeout = 700 * time.Millisecond
	// restartTimeout is the time without a new sequence number after which an old one means that the numbers have restarted.
	restartTimeout = 3 * time.Second
)

// Packet is a received RTP packet.
type Packet struct {
	ArrivedAt time.Duration
	// CapturedAt is by the publisher's clock, with any origin. It is valid if HasCaptureTime.
	CapturedAt     time.Duration
	HasCaptureTime bool
	Marker         bool
	SequenceNumber uint16
	Timestamp      uint32
	// Rotation is that of client.Packet.GetRotation.
	Rotation int
	Payload  []byte

	// index is SequenceNumber, extended beyond 16 bits.
	index int64
}

// reorderBuffer releases packets in the order of their sequence numbers.
type reorderBuffer struct {
	held []Packet
	// highestIndex and acceptedAt are valid if hasPacket, and nextIndex if hasReleased.
	highestIndex, nextIndex int64
	acceptedAt              time.Duration
	hasPacket, hasReleased  bool
}

// addPacket drops a packet whose successors have been released.
func (b *reorderBuffer) addPacket(packet Packet) {
	packet.index = b.highestIndex + int64(int16(packet.SequenceNumber-uint16(b.highestIndex)))
	if b.hasReleased && packet.index < b.nextIndex {
		if packet.ArrivedAt-b.acceptedAt < restartTimeout {
			return
		}
		packet.index += 1 << 16
	}
	if !b.hasPacket || packet.index > b.highestIndex {
		b.highestIndex = packet.index
	}
	b.held, b.hasPacket, b.acceptedAt = append(b.held, packet), true, packet.ArrivedAt
}

// releasePackets visits the packets that precede the first gap that is younger than ReorderTimeout. The start of the
// stream counts as a gap, but not as a loss.
func (b *reorderBuffer) releasePackets(now time.Duration, visit func(packet *Packet, followsLoss bool)) {
	slices.SortFunc(b.held, func(first, second Packet) int { return cmp.Compare(first.index, second.index) })
	dueCount := len(b.held)
	for dueCount > 0 && now-b.held[dueCount-1].ArrivedAt < ReorderTimeout {
		dueCount--
	}
	releasedCount := 0
	for ; releasedCount < len(b.held); releasedCount++ {
		packet := &b.held[releasedCount]
		if b.hasReleased && packet.index < b.nextIndex {
			continue
		}
		if releasedCount >= dueCount && (!b.hasReleased || packet.index > b.nextIndex) {
			break
		}
		visit(packet, b.hasReleased && packet.index > b.nextIndex)
		b.nextIndex, b.hasReleased = packet.index+1, true
	}
	b.held = slices.Delete(b.held, 0, releasedCount)
}
