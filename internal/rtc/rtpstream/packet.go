// Package rtpstream holds the per-stream RTP logic that the server and the client share: rewriting,
// replay detection, loss repair, keyframe requests and reports. It is pure: callers pass the time and
// do the I/O. No type is safe for concurrent use.
package rtpstream

import (
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// SequenceNumberCount is the number of packet indexes per value of the rollover counter.
const SequenceNumberCount = 1 << 16

// Packet is the part of an RTP packet that is forwarded.
type Packet struct {
	// Index is the SRTP packet index: the rollover counter followed by the 16-bit sequence number.
	Index     uint64
	Timestamp uint32
	ID        PacketID
	Marker    bool
	// RandomAccess is true if a stream may start here: on any audio packet, and on the first packet of
	// a video keyframe.
	RandomAccess bool
	// Info describes Payload. It is parsed once, when the packet enters the process.
	codec.Info
	Display Display
	// IsSpeculative marks a retransmission that no NACK has requested, and which is therefore no evidence of a loss.
	IsSpeculative bool
	// Protection is set by a Sender.
	Protection Protection
	// Shift is set by a Sender, and applied to a copy of Payload when the packet is encrypted.
	Shift   codec.FrameNumbers
	Payload []byte
}

// ParsePacket returns the packet that has index, and shares its payload with source.
func ParsePacket(format codec.Codec, index uint64, source *rtp.Packet) Packet {
	info := format.ParsePayload(source.Payload)
	return Packet{
		Index: index, Timestamp: source.Timestamp, Marker: source.Marker, Payload: source.Payload,
		Info: info, RandomAccess: info.StartsKeyframe() || !format.IsVideo(),
	}
}

// countClockTicks converts duration to units of stream's RTP clock.
func countClockTicks(stream table.Stream, duration time.Duration) int64 {
	return duration.Microseconds() * int64(stream.Codec.GetClockRate()) / time.Second.Microseconds()
}
