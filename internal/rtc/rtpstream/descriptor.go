package rtpstream

import "encoding/binary"

// Bits of the VP8 payload descriptor (RFC 7741, section 4.2).
const (
	vp8ExtendedBit    = 0x80
	vp8StartBit       = 0x10
	vp8PartitionMask  = 0x07
	vp8PictureBit     = 0x80
	vp8TL0Bit         = 0x40
	vp8TemporalBit    = 0x20
	vp8KeyIndexBit    = 0x10
	vp8LongPictureBit = 0x80
	vp8LayerSyncBit   = 0x20
	vp8TemporalShift  = 6

	// A keyframe's height follows its tag, start code and width (RFC 6386, section 9.1).
	vp8HeightOffset  = 8
	vp8DimensionMask = 0x3fff
)

// MaxTemporalLayer is the highest temporal layer. A higher TID counts as this one.
const MaxTemporalLayer = 2

// VP8Descriptor is a parsed payload descriptor. An absent field is 0.
type VP8Descriptor struct {
	PictureID uint16
	TL0Index  uint8
	// TemporalLayer is at most MaxTemporalLayer. IsLayerSync tells that the frame depends only on layer 0.
	TemporalLayer uint8
	IsLayerSync   bool
	StartsFrame   bool
	// The offsets locate the fields and the frame data in the payload.
	pictureOffset, tl0Offset, dataOffset uint8
}

// ParseVP8Descriptor returns false unless payload has a complete descriptor and frame data.
func ParseVP8Descriptor(payload []byte) (d VP8Descriptor, ok bool) {
	var head [6]byte
	copy(head[:], payload)
	d.StartsFrame, d.dataOffset = head[0]&(vp8StartBit|vp8PartitionMask) == vp8StartBit, 1
	var flags byte
	if head[0]&vp8ExtendedBit != 0 {
		flags, d.dataOffset = head[1], 2
	}
	if flags&vp8PictureBit != 0 {
		d.PictureID, d.pictureOffset, d.dataOffset = uint16(head[2]), 2, 3
		if head[2]&vp8LongPictureBit != 0 {
			d.PictureID, d.dataOffset = uint16(head[2]&^vp8LongPictureBit)<<8|uint16(head[3]), 4
		}
	}
	if flags&vp8TL0Bit != 0 {
		d.TL0Index, d.tl0Offset = head[d.dataOffset], d.dataOffset
		d.dataOffset++
	}
	if flags&vp8TemporalBit != 0 {
		d.TemporalLayer, d.IsLayerSync = min(head[d.dataOffset]>>vp8TemporalShift, MaxTemporalLayer), head[d.dataOffset]&vp8LayerSyncBit != 0
	}
	if flags&(vp8TemporalBit|vp8KeyIndexBit) != 0 {
		d.dataOffset++
	}
	if len(payload) <= int(d.dataOffset) {
		return VP8Descriptor{}, false
	}
	return d, true
}

// ReadKeyframeHeight returns the height in the payload of d, which must start a keyframe, or 0 if it is too short.
func (d VP8Descriptor) ReadKeyframeHeight(payload []byte) int {
	frame := payload[d.dataOffset:]
	if len(frame) < vp8HeightOffset+2 {
		return 0
	}
	return int(binary.LittleEndian.Uint16(frame[vp8HeightOffset:]) & vp8DimensionMask)
}

// VP8Shift is added to the numbers in a payload descriptor, modulo their sizes.
type VP8Shift struct {
	PictureID uint16
	TL0Index  uint8
}

// AddShift returns the numbers of d after shift.
func (d VP8Descriptor) AddShift(shift VP8Shift) VP8Shift {
	return VP8Shift{d.PictureID + shift.PictureID, d.TL0Index + shift.TL0Index}
}

// ComputeShiftAfter returns the shift with which the keyframe of d follows a frame that had the numbers in last. It is
// zero if d has no numbers.
func (d VP8Descriptor) ComputeShiftAfter(last VP8Shift) VP8Shift {
	if d.pictureOffset == 0 && d.tl0Offset == 0 {
		return VP8Shift{}
	}
	return VP8Shift{last.PictureID + 1 - d.PictureID, last.TL0Index + 1 - d.TL0Index}
}

// ApplyShift modifies payload.
func (s VP8Shift) ApplyShift(payload []byte) {
	d, _ := ParseVP8Descriptor(payload)
	switch pictureID := d.PictureID + s.PictureID; {
	case d.pictureOffset == 0:
	case payload[d.pictureOffset]&vp8LongPictureBit != 0:
		binary.BigEndian.PutUint16(payload[d.pictureOffset:], pictureID|vp8LongPictureBit<<8)
	default:
		payload[d.pictureOffset] = byte(pictureID) &^ vp8LongPictureBit
	}
	if d.tl0Offset != 0 {
		payload[d.tl0Offset] += s.TL0Index
	}
}
