// Package vp8test generates and checks layered VP8 streams for tests. The payloads have real descriptors and
// keyframe headers, but no picture.
package vp8test

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
)

const (
	pictureIDMask = 0x7fff
	// The frame header is followed by the frame's number and that of the newest frame on which it depends.
	frameHeaderBytes = 10
	// MinPayloadBytes holds the descriptor, the frame header and both numbers.
	MinPayloadBytes = 6 + frameHeaderBytes + 8
)

// temporalPattern is the temporal layer of successive frames. The first half of the pattern has the layer syncs.
var temporalPattern = [...]uint8{0, 2, 1, 2, 0, 2, 1, 2}

// Encoder produces one spatial layer with three temporal layers.
type Encoder struct {
	Height    uint16
	PictureID uint16
	TL0Index  uint8

	frameCount   uint32
	patternIndex int
	// lastFrames has the number of the last frame of each temporal layer.
	lastFrames [3]uint32
}

// EncodeFrame returns the packetCount packets of the next frame, each with payloadBytes.
func (e *Encoder) EncodeFrame(timestamp uint32, isKeyframe bool, packetCount, payloadBytes int) (packets []rtp.Packet) {
	if isKeyframe {
		e.patternIndex, e.lastFrames = 0, [3]uint32{}
	}
	temporal, isSync := temporalPattern[e.patternIndex], e.patternIndex == 1 || e.patternIndex == 2
	reference, layerByte := e.lastFrames[0], temporal<<6
	if isSync {
		layerByte |= 0x20
	} else if temporal > 0 {
		reference = e.lastFrames[temporal]
	}
	if temporal == 0 {
		e.TL0Index++
	}
	e.frameCount, e.PictureID, e.patternIndex = e.frameCount+1, e.PictureID+1, (e.patternIndex+1)%len(temporalPattern)
	e.lastFrames[temporal] = e.frameCount
	for index := range packetCount {
		payload := []byte{0x80, 0xe0, 0x80 | byte(e.PictureID>>8), byte(e.PictureID), e.TL0Index, layerByte, 1, 0, 0, 0x9d, 0x01, 0x2a, 0, 0}
		if index == 0 {
			payload[0] |= 0x10
		}
		if isKeyframe {
			payload[6] = 0
		}
		payload = binary.LittleEndian.AppendUint16(payload, e.Height)
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(payload, e.frameCount), reference)
		payload = append(payload, make([]byte, payloadBytes-MinPayloadBytes)...)
		packets = append(packets, rtp.Packet{Header: rtp.Header{Timestamp: timestamp, Marker: index == packetCount-1}, Payload: payload})
	}
	return packets
}

// ReadHeight returns the height of the layer to which a payload of an Encoder belongs.
func ReadHeight(payload []byte) uint16 { return binary.LittleEndian.Uint16(payload[14:]) }

// Decoder checks a stream that arrives without loss. The zero value is ready to use.
type Decoder struct {
	// Height is that of the last keyframe.
	Height                    uint16
	FrameCount, KeyframeCount int

	header     rtp.Header
	descriptor codecs.VP8Packet
	// frames has the numbers of the frames since the last keyframe.
	frames map[uint32]bool
}

// DecodePacket returns an error unless packet continues all numbers, and its frame's reference has arrived.
func (d *Decoder) DecodePacket(packet *rtp.Packet) error {
	var descriptor codecs.VP8Packet
	frame, err := descriptor.Unmarshal(packet.Payload)
	if err != nil {
		return err
	}
	if d.FrameCount > 0 {
		err = d.checkNumbers(&packet.Header, &descriptor)
	}
	d.header, d.descriptor = packet.Header, descriptor
	if descriptor.S == 1 {
		err = errors.Join(err, d.startFrame(frame))
	}
	if height := ReadHeight(packet.Payload); height != d.Height {
		return fmt.Errorf("packet of height %d follows a keyframe of height %d", height, d.Height)
	}
	return err
}

func (d *Decoder) checkNumbers(header *rtp.Header, descriptor *codecs.VP8Packet) error {
	expectedTL0 := d.descriptor.TL0PICIDX
	if descriptor.S == 1 && descriptor.TID == 0 {
		expectedTL0++
	}
	switch step := int32(header.Timestamp - d.header.Timestamp); {
	case header.SequenceNumber != d.header.SequenceNumber+1:
		return fmt.Errorf("sequence number %d follows %d", header.SequenceNumber, d.header.SequenceNumber)
	case step < 0 || (step > 0) != (descriptor.S == 1):
		return fmt.Errorf("timestamp %d follows %d with S=%d", header.Timestamp, d.header.Timestamp, descriptor.S)
	case descriptor.PictureID != (d.descriptor.PictureID+uint16(descriptor.S))&pictureIDMask:
		return fmt.Errorf("picture id %d follows %d with S=%d", descriptor.PictureID, d.descriptor.PictureID, descriptor.S)
	case descriptor.TL0PICIDX != expectedTL0:
		return fmt.Errorf("TL0 index is %d, expected %d", descriptor.TL0PICIDX, expectedTL0)
	}
	return nil
}

func (d *Decoder) startFrame(frame []byte) error {
	number, reference := binary.BigEndian.Uint32(frame[frameHeaderBytes:]), binary.BigEndian.Uint32(frame[frameHeaderBytes+4:])
	if frame[0]&1 == 0 {
		d.Height, d.frames = binary.LittleEndian.Uint16(frame[8:]), map[uint32]bool{}
		d.KeyframeCount++
	} else if !d.frames[reference] {
		return fmt.Errorf("frame %d depends on frame %d, which has not arrived", number, reference)
	}
	d.frames[number] = true
	d.FrameCount++
	return nil
}
