package codec

import (
	"encoding/binary"

	"github.com/pion/rtp/codecs"
)

const (
	// The picture id is the descriptor's first optional field, and the TL0 index follows it (RFC 7741, section 4.2).
	vp8PictureOffset  = 2
	vp8LongPictureBit = 0x80
	// vp8InterframeBit is the inverse key frame flag of the payload header (RFC 7741, section 4.3).
	vp8InterframeBit = 0x01

	// A keyframe's width and height follow its tag and start code (RFC 6386, section 9.1).
	vp8WidthOffset, vp8HeightOffset = 6, 8
	vp8DimensionMask                = 0x3fff
)

// unmarshalVP8 returns the frame data in payload, which is empty if the descriptor is malformed.
func unmarshalVP8(payload []byte, descriptor *codecs.VP8Packet) []byte {
	frame, err := descriptor.Unmarshal(payload)
	if err != nil {
		return nil
	}
	return frame
}

func parseVP8(payload []byte) Info {
	var descriptor codecs.VP8Packet
	frame := unmarshalVP8(payload, &descriptor)
	if len(frame) == 0 {
		return Info{}
	}
	part := FrameStart
	if descriptor.S == 0 || descriptor.PID != 0 {
		part = Continuation
	} else if frame[0]&vp8InterframeBit == 0 {
		part = KeyframeStart
	}
	return Info{
		Numbers: FrameNumbers{descriptor.PictureID, descriptor.TL0PICIDX}, HasNumbers: descriptor.I == 1 || descriptor.L == 1,
		TemporalLayer: min(descriptor.TID, MaxTemporalLayer), IsLayerSync: descriptor.Y == 1, Part: part,
	}
}

func readVP8Size(payload []byte) Size {
	frame := unmarshalVP8(payload, new(codecs.VP8Packet))
	if len(frame) < vp8HeightOffset+2 {
		return Size{}
	}
	return Size{
		Width:  int(binary.LittleEndian.Uint16(frame[vp8WidthOffset:]) & vp8DimensionMask),
		Height: int(binary.LittleEndian.Uint16(frame[vp8HeightOffset:]) & vp8DimensionMask),
	}
}

func shiftVP8Numbers(payload []byte, shift FrameNumbers) {
	var descriptor codecs.VP8Packet
	if len(unmarshalVP8(payload, &descriptor)) == 0 {
		return
	}
	fields := payload[min(vp8PictureOffset, len(payload)):]
	switch pictureID := descriptor.PictureID + shift.PictureID; {
	case descriptor.I == 0:
	case fields[0]&vp8LongPictureBit != 0:
		binary.BigEndian.PutUint16(fields, pictureID|vp8LongPictureBit<<8)
		fields = fields[2:]
	default:
		fields[0], fields = byte(pictureID)&^vp8LongPictureBit, fields[1:]
	}
	if descriptor.L == 1 {
		fields[0] += shift.TL0Index
	}
}
