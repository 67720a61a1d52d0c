package matroska

import (
	"time"

	"github.com/at-wat/ebml-go/webm"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const (
	videoTrackType, audioTrackType = 1, 2
	// opusPreRoll is how much audio a decoder needs before the target of a seek (RFC 7845, section 4.6).
	opusPreRoll = 80 * time.Millisecond
	// opusChannelCount suits any stream, because an Opus decoder plays a mono packet on both channels.
	opusChannelCount = 2
)

// opusHead has version 1, two channels, no pre-skip, 48,000 Hz, no gain and mapping family 0 (RFC 7845, section 5.1).
var opusHead = []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00")

var containers = map[codec.Codec]struct{ codecID, documentType, extension string }{
	codec.Opus: {"A_OPUS", "webm", ".webm"},
	codec.VP8:  {"V_VP8", "webm", ".webm"},
	codec.H264: {"V_MPEG4/ISO/AVC", "matroska", ".mkv"},
}

// Format describes the track of a file.
type Format struct {
	Codec codec.Codec
	// Size is that of the first keyframe. Later ones can have another.
	Size codec.Size
	// Rotation is the clockwise angle by which a player turns the pictures, in degrees.
	Rotation int
	// DecoderConfiguration is the codec's CodecPrivate, if it has one.
	DecoderConfiguration []byte
}

// GetExtension returns the end of the file's name, with its dot.
func (f Format) GetExtension() string { return containers[f.Codec].extension }

// trackEntry is webm.TrackEntry with a projection.
type trackEntry struct {
	TrackNumber, TrackUID, TrackType, FlagLacing uint64

	CodecID      string
	CodecPrivate []byte `ebml:",omitempty"`
	SeekPreRoll  uint64 `ebml:",omitempty"`
	Audio        *webm.Audio
	Video        *videoSettings
}

type videoSettings struct {
	PixelWidth, PixelHeight uint64
	Projection              *projection
}

// projection is rectangular. Its roll is counterclockwise, from -180 to 180 degrees.
type projection struct {
	ProjectionType     uint64
	ProjectionPoseRoll float64
}

func (f Format) buildTrackEntry() trackEntry {
	entry := trackEntry{TrackNumber: trackNumber, TrackUID: trackNumber, CodecID: containers[f.Codec].codecID, CodecPrivate: f.DecoderConfiguration}
	if !f.Codec.IsVideo() {
		entry.TrackType, entry.CodecPrivate, entry.SeekPreRoll = audioTrackType, opusHead, uint64(opusPreRoll)
		entry.Audio = &webm.Audio{SamplingFrequency: float64(f.Codec.GetClockRate()), Channels: opusChannelCount}
		return entry
	}
	entry.TrackType, entry.Video = videoTrackType, &videoSettings{PixelWidth: uint64(f.Size.Width), PixelHeight: uint64(f.Size.Height)}
	if f.Rotation != 0 {
		entry.Video.Projection = &projection{ProjectionPoseRoll: float64((540-f.Rotation)%360 - 180)}
	}
	return entry
}
