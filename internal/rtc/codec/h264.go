package codec

import "encoding/binary"

// NAL unit types (ITU-T H.264, table 7-1, and RFC 6184, section 5.2).
const (
	h264Slice, h264IDRSlice = 1, 5
	h264SPS                 = 7
	h264STAPA, h264FUA      = 24, 28
	h264TypeMask            = 0x1f
	h264FragmentStartBit    = 0x80
	// h264FirstMacroblockBit is set if a slice header's first_mb_in_slice is 0.
	h264FirstMacroblockBit = 0x80
)

// findH264SPS returns the sequence parameter set in payload without its NAL header, or nil.
func findH264SPS(payload []byte) []byte {
	switch payload[0] & h264TypeMask {
	case h264SPS:
		return payload[1:]
	case h264STAPA:
		for units := payload[1:]; len(units) > 2; {
			end := 2 + int(binary.BigEndian.Uint16(units))
			if end == 2 || end > len(units) {
				return nil
			}
			if units[2]&h264TypeMask == h264SPS {
				return units[3:end]
			}
			units = units[end:]
		}
	}
	return nil
}

// parseH264 takes the parameter sets for the start of a keyframe, because a decoder cannot start without them.
func parseH264(payload []byte) Info {
	unitType := payload[0] & h264TypeMask
	switch {
	case len(payload) < 3:
		return Info{}
	case findH264SPS(payload) != nil:
		return Info{Part: KeyframeStart}
	case unitType == h264Slice && payload[1]&h264FirstMacroblockBit != 0,
		unitType == h264FUA && payload[1]&(h264FragmentStartBit|h264TypeMask) == h264FragmentStartBit|h264Slice && payload[2]&h264FirstMacroblockBit != 0:
		return Info{Part: FrameStart}
	default:
		return Info{Part: Continuation}
	}
}

// readH264Size reads the baseline profile, and ignores cropping and emulation prevention.
func readH264Size(payload []byte) Size {
	sps, position := findH264SPS(payload), 24
	readBit := func() (bit int) {
		if position++; position > 8*len(sps) {
			return 1
		}
		return int(sps[(position-1)/8] >> (7 - (position-1)%8) & 1)
	}
	readNumber := func() int {
		zeroCount, value := 0, 1
		for zeroCount < 16 && readBit() == 0 {
			zeroCount++
		}
		for range zeroCount {
			value = value<<1 | readBit()
		}
		return value - 1
	}
	readNumber() // seq_parameter_set_id
	readNumber() // log2_max_frame_num_minus4
	if readNumber() == 0 {
		readNumber() // log2_max_pic_order_cnt_lsb_minus4
	}
	readNumber() // max_num_ref_frames
	readBit()    // gaps_in_frame_num_value_allowed_flag
	return Size{Width: 16 * (readNumber() + 1), Height: 16 * (readNumber() + 1)}
}
