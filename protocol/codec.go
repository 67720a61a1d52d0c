package protocol

import (
	"fmt"
	"slices"
)

// Codec is the payload format of a track.
type Codec string

// Codecs. Every client decodes the first two.
const (
	CodecOpus Codec = "opus"
	CodecVP8  Codec = "vp8"
	// CodecH264 is the constrained baseline profile in packetization mode 1. Each keyframe begins with its SPS and PPS.
	CodecH264 Codec = "h264"
)

// CapabilityCodecs in Welcome.Capabilities tells that the node stores Track.Codec. Any other node publishes each track
// with the default codec of its kind.
const CapabilityCodecs = "codecs"

// GetDefaultCodec returns the codec of a track of kind k that names none.
func (k TrackKind) GetDefaultCodec() Codec {
	if k.IsVideo() {
		return CodecVP8
	}
	return CodecOpus
}

// GetCodec returns t.Codec, or the default of t.Kind.
func (t Track) GetCodec() Codec {
	if t.Codec == "" {
		return t.Kind.GetDefaultCodec()
	}
	return t.Codec
}

// IsDecodable reports whether a client whose Hello.Codecs are codecs receives t.
func (t Track) IsDecodable(codecs []Codec) bool {
	return t.GetCodec() == t.Kind.GetDefaultCodec() || slices.Contains(codecs, t.Codec)
}

func (t Track) validateCodec() error {
	if codec := t.GetCodec(); codec != t.Kind.GetDefaultCodec() && (codec != CodecH264 || !t.Kind.IsVideo()) {
		return fmt.Errorf("track of kind %.80q has codec %.80q, expected opus for audio, and vp8 or h264 for video", t.Kind, codec)
	}
	return nil
}
