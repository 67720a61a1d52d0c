package rtpstream

import "github.com/pion/rtp/codecs"

// vp8InterframeBit is the inverse key frame flag of the VP8 payload header (RFC 7741, section 4.3).
const vp8InterframeBit = 0x01

// StartsVP8Keyframe reports whether payload belongs to the first packet of a VP8 keyframe.
func StartsVP8Keyframe(payload []byte) bool {
	var descriptor codecs.VP8Packet
	frame, err := descriptor.Unmarshal(payload)
	return err == nil && descriptor.S == 1 && descriptor.PID == 0 && len(frame) > 0 && frame[0]&vp8InterframeBit == 0
}

// continuesVP8Frame reports whether payload belongs to a packet of a VP8 frame other than its first.
func continuesVP8Frame(payload []byte) bool {
	var descriptor codecs.VP8Packet
	_, err := descriptor.Unmarshal(payload)
	return err == nil && (descriptor.S == 0 || descriptor.PID != 0)
}
