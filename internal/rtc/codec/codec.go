// Package codec has all that rsfu knows about payload formats: their names in SDP, and what a forwarder reads from
// and changes in a payload. It is pure, and does not allocate.
//
// A video codec without temporal layers or frame numbers, such as H.264, leaves those zero. All of its frames are then
// forwarded, and its payloads are not modified.
package codec

import (
	"strings"

	"github.com/wovenleaf/rsfu/protocol"
)

// Codec is a payload format.
type Codec uint8

// The supported codecs. Of those that a new section lists, it gets the first in this order.
const (
	Opus Codec = iota
	VP8
	H264
)

// MaxTemporalLayer is the highest temporal layer. A higher one counts as this one.
const MaxTemporalLayer = 2

const (
	audioClockRate = 48_000
	videoClockRate = 90_000
)

// format describes one Codec. readSize, shiftNumbers and acceptsParameters may be nil.
type format struct {
	name protocol.Codec
	// encoding and parameters are the values of the rtpmap and fmtp attributes.
	encoding, parameters string
	// payloadType is the one that Chromium and pion assign by default.
	payloadType uint8
	isVideo     bool
	// parsePayload takes a payload that is not empty, and readSize one that starts a keyframe.
	parsePayload      func(payload []byte) Info
	readSize          func(payload []byte) Size
	shiftNumbers      func(payload []byte, shift FrameNumbers)
	acceptsParameters func(getParameter func(name string) string) bool
}

var formats = [...]format{
	Opus: {name: protocol.CodecOpus, encoding: "opus/48000/2", parameters: "minptime=10;useinbandfec=1", payloadType: 111, parsePayload: parseOpus},
	VP8: {
		name: protocol.CodecVP8, encoding: "VP8/90000", payloadType: 96, isVideo: true,
		parsePayload: parseVP8, readSize: readVP8Size, shiftNumbers: shiftVP8Numbers,
	},
	H264: {
		name: protocol.CodecH264, encoding: "H264/90000", payloadType: 108, isVideo: true,
		parameters:   "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f",
		parsePayload: parseH264, readSize: readH264Size, acceptsParameters: acceptsH264Parameters,
	},
}

// Info is what one RTP payload tells about its frame. It is zero for a malformed payload.
type Info struct {
	// Numbers are valid if HasNumbers.
	Numbers    FrameNumbers
	HasNumbers bool
	// TemporalLayer is at most MaxTemporalLayer. IsLayerSync tells that the frame depends only on layer 0.
	TemporalLayer uint8
	IsLayerSync   bool
	Part          Part
}

// Part is the part of a frame that a payload has.
type Part uint8

// The parts of a frame. An audio payload is a FrameStart.
const (
	// Unknown is a malformed payload, or an empty one of audio.
	Unknown Part = iota
	// Padding is an empty payload of video.
	Padding
	Continuation
	FrameStart
	// KeyframeStart is the first packet of a video frame on which a decoder can start.
	KeyframeStart
)

// HasData reports whether the payload has a part of a frame.
func (i Info) HasData() bool { return i.Part >= Continuation }

// StartsFrame reports whether the payload is the first of a frame, which may be a keyframe.
func (i Info) StartsFrame() bool { return i.Part >= FrameStart }

// StartsKeyframe reports whether the payload is the first of a keyframe.
func (i Info) StartsKeyframe() bool { return i.Part == KeyframeStart }

// Size is that of an encoded picture in pixels, before any rotation.
type Size struct{ Width, Height int }

// GetDefault returns the codec of a track that names none.
func GetDefault(isVideo bool) Codec {
	if isVideo {
		return VP8
	}
	return Opus
}

// GetForTrack returns the codec of a valid track.
func GetForTrack(track protocol.Track) Codec {
	for index := range formats {
		if formats[index].name == track.Codec {
			return Codec(index)
		}
	}
	return GetDefault(track.Kind.IsVideo())
}

// FindByEncoding returns the codec that the value of an rtpmap attribute names.
func FindByEncoding(encoding string) (c Codec, found bool) {
	for index := range formats {
		if strings.EqualFold(encoding, formats[index].encoding) {
			return Codec(index), true
		}
	}
	return 0, false
}

// GetName returns the name of c in the signaling protocol.
func (c Codec) GetName() protocol.Codec { return formats[c].name }

// AcceptsParameters reports whether a format with c's encoding is c. getParameter returns a value of its fmtp attribute, or "".
func (c Codec) AcceptsParameters(getParameter func(name string) string) bool {
	accepts := formats[c].acceptsParameters
	return accepts == nil || accepts(getParameter)
}

// IsKnown reports whether c is one of the constants. The other methods require that.
func (c Codec) IsKnown() bool { return int(c) < len(formats) }

// IsVideo reports whether c is a video codec.
func (c Codec) IsVideo() bool { return formats[c].isVideo }

// GetEncoding returns the value of c's rtpmap attribute.
func (c Codec) GetEncoding() string { return formats[c].encoding }

// GetParameters returns the value of c's fmtp attribute, or "" if it has none.
func (c Codec) GetParameters() string { return formats[c].parameters }

// GetDefaultPayloadType returns the payload type that an offer gives c if that is free.
func (c Codec) GetDefaultPayloadType() uint8 { return formats[c].payloadType }

// GetClockRate returns the ticks of c's RTP timestamps per second.
func (c Codec) GetClockRate() int {
	if c.IsVideo() {
		return videoClockRate
	}
	return audioClockRate
}

// ParsePayload reads the payload of one RTP packet, without its padding.
func (c Codec) ParsePayload(payload []byte) Info {
	switch {
	case len(payload) > 0:
		return formats[c].parsePayload(payload)
	case c.IsVideo():
		return Info{Part: Padding}
	default:
		return Info{}
	}
}

// ReadSize returns the size in a payload that starts a keyframe, or zero if it has none.
func (c Codec) ReadSize(payload []byte) Size {
	if read := formats[c].readSize; read != nil {
		return read(payload)
	}
	return Size{}
}

// ShiftNumbers adds shift to the frame numbers in payload, if it has any.
func (c Codec) ShiftNumbers(payload []byte, shift FrameNumbers) {
	if apply := formats[c].shiftNumbers; apply != nil {
		apply(payload, shift)
	}
}

func parseOpus([]byte) Info { return Info{Part: FrameStart} }
