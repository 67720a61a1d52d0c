package codec

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"
)

const (
	h264TypeMask = 0x1f
	// h264FirstMacroblockBit is set in the first byte of a slice header whose first_mb_in_slice is 0.
	h264FirstMacroblockBit = 0x80
	// h264MinPayloadBytes covers the two header bytes of a fragmentation unit, and one byte of its content.
	h264MinPayloadBytes = 3
	// maxH264SPSBytes bounds the work of readH264Size. An encoder's SPS has about 20 bytes.
	maxH264SPSBytes = 256

	// The values of profile_idc and the flags of profile-iop (RFC 6184, table 5).
	h264Baseline, h264Main, h264Extended   = 0x42, 0x4d, 0x58
	h264ConstraintSet0, h264ConstraintSet1 = 0x80, 0x40
)

// visitH264Units calls visit with each NAL unit of payload until it returns false. pion's H264Packet copies the units
// and keeps fragments, so it cannot serve a forwarder that does not allocate.
func visitH264Units(payload []byte, visit func(unit []byte) bool) {
	if getH264Type(payload) != h264.NALUTypeSTAPA {
		visit(payload)
		return
	}
	for units := payload[1:]; len(units) > 2; {
		end := 2 + int(binary.BigEndian.Uint16(units))
		if end == 2 || end > len(units) || !visit(units[2:end]) {
			return
		}
		units = units[end:]
	}
}

func getH264Type(unit []byte) h264.NALUType { return h264.NALUType(unit[0] & h264TypeMask) }

// parseH264 takes the SPS for the start of a keyframe, because a decoder cannot start without it. The IDR slices that
// follow are a Continuation.
func parseH264(payload []byte) Info {
	if getH264Type(payload) == h264.NALUTypeFUA {
		if len(payload) < h264MinPayloadBytes {
			return Info{}
		}
		// The second byte has the type of the fragmented unit, and its content follows.
		if new(codecs.H264Packet).IsPartitionHead(payload) && startsH264Interframe(payload[1:]) {
			return Info{Part: FrameStart}
		}
		return Info{Part: Continuation}
	}
	part := Unknown
	visitH264Units(payload, func(unit []byte) bool {
		switch {
		case getH264Type(unit) == h264.NALUTypeSPS:
			part = KeyframeStart
		case startsH264Interframe(unit):
			part = FrameStart
		default:
			part = Continuation
		}
		return part == Continuation
	})
	return Info{Part: part}
}

func startsH264Interframe(unit []byte) bool {
	return getH264Type(unit) == h264.NALUTypeNonIDR && len(unit) > 1 && unit[1]&h264FirstMacroblockBit != 0
}

func readH264Size(payload []byte) (size Size) {
	if len(payload) == 0 {
		return Size{}
	}
	visitH264Units(payload, func(unit []byte) bool {
		if getH264Type(unit) != h264.NALUTypeSPS {
			return true
		}
		var sps h264.SPS
		if len(unit) <= maxH264SPSBytes && sps.Unmarshal(unit) == nil && isValidDimension(sps.Width()) && isValidDimension(sps.Height()) {
			size = Size{Width: sps.Width(), Height: sps.Height()}
		}
		return false
	})
	return size
}

// isValidDimension has the range of VP8, so that a size means the same for both codecs.
func isValidDimension(pixelCount int) bool { return pixelCount > 0 && pixelCount <= vp8DimensionMask }

// acceptsH264Parameters requires packetization mode 1 and the constrained baseline profile, at any level.
func acceptsH264Parameters(getParameter func(name string) string) bool {
	id, err := hex.DecodeString(getParameter("profile-level-id"))
	if err != nil || len(id) != 3 || getParameter("packetization-mode") != "1" {
		return false
	}
	isBaseline := id[0] == h264Baseline || id[1]&h264ConstraintSet0 != 0
	isMain := id[0] == h264Main || id[1]&h264ConstraintSet1 != 0
	return isBaseline && isMain && (id[0] == h264Baseline || id[0] == h264Main || id[0] == h264Extended)
}
