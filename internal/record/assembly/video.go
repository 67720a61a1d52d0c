package assembly

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const (
	// maxFramePacketCount is about 9 MB, far above a keyframe of a 4K screen. A larger frame counts as lost.
	maxFramePacketCount = 8192
	// minFrameInterval is the resolution of a file's timestamps.
	minFrameInterval = time.Millisecond
	// maxStaleTicks is how far, in 90 kHz ticks, a frame from the room's previous node can be behind the newest one.
	maxStaleTicks = 10 * 90_000
)

// videoAssembler outputs only frames that a decoder can decode: after any loss, it continues at a keyframe.
type videoAssembler struct {
	codec codec.Codec
	// packets are those of an incomplete frame, and byteCount the size of their payloads.
	packets   []Packet
	byteCount int
	// hasReference tells that every frame since the last keyframe was output.
	hasReference bool
	// hasDropped tells that a frame was dropped since the last keyframe.
	hasDropped bool
	// timestamp and time are those of the last frame of the output. They are valid if hasStarted.
	timestamp  uint32
	time       time.Duration
	hasStarted bool
}

func (v *videoAssembler) addPacket(track *Track, packet *Packet, followsLoss bool) {
	if followsLoss {
		v.dropFrame(track)
	}
	if len(packet.Payload) == 0 {
		return
	}
	if len(v.packets) > 0 && (packet.Timestamp != v.packets[0].Timestamp || len(v.packets) >= maxFramePacketCount) {
		v.dropFrame(track)
	}
	v.packets, v.byteCount = append(v.packets, *packet), v.byteCount+len(packet.Payload)
	if packet.Marker {
		v.completeFrame(track)
	}
}

func (v *videoAssembler) completeFrame(track *Track) {
	first := &v.packets[0]
	frame, isComplete := depacketizers[v.codec](v.packets, v.byteCount)
	switch ageTicks := int32(v.timestamp - first.Timestamp); {
	case v.hasStarted && ageTicks > 0 && ageTicks < maxStaleTicks && !frame.IsKeyframe:
		// No later frame refers to this late one of the previous node, unless the publisher has reset its timestamps.
		v.hasDropped = true
	case !isComplete || !frame.IsKeyframe && !v.hasReference:
		v.dropFrame(track)
	default:
		if frame.Time = track.clock.computeTime(first); v.hasStarted {
			frame.Time = max(frame.Time, v.time+minFrameInterval)
		}
		frame.Rotation = v.packets[len(v.packets)-1].Rotation
		v.timestamp, v.time, v.hasStarted = first.Timestamp, frame.Time, true
		v.hasReference, v.hasDropped = true, v.hasDropped && !frame.IsKeyframe
		track.recordMedia(frame.Time)
		track.output.Frames = append(track.output.Frames, frame)
	}
	v.clearFrame()
}

func (v *videoAssembler) dropFrame(track *Track) {
	v.hasReference, v.hasDropped, track.hasLoss = false, true, true
	v.clearFrame()
}

func (v *videoAssembler) clearFrame() {
	clear(v.packets)
	v.packets, v.byteCount = v.packets[:0], 0
}

func (*videoAssembler) advanceTime(*Track, time.Duration) {}

func (v *videoAssembler) getEnd() time.Duration { return v.time + minFrameInterval }

func (v *videoAssembler) needsKeyframe() bool { return v.hasDropped }
