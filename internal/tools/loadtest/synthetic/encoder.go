package synthetic

import "time"

// Encoder describes how a video source makes and sends keyframes. The zero value is an ideal encoder: a keyframe has
// keyframeFactor mean frames, follows every request, and leaves in one burst.
type Encoder struct {
	// KeyframeBytes is the size of a keyframe, unless it is 0.
	KeyframeBytes int
	// MinRequestInterval is the time after an accepted keyframe request in which further ones are discarded.
	MinRequestInterval time.Duration
	// PacingKbps is the rate at which the packets of a frame leave, unless it is 0. No frame is captured meanwhile.
	PacingKbps float64
	// IsImmediate encodes the last picture again when a keyframe is requested, instead of waiting for the next one.
	IsImmediate bool
}

// These describe Chromium's VP8 encoder and pacer. docs/load-testing.md has their sources.
const (
	browserRequestInterval = 300 * time.Millisecond
	// A camera's keyframe has browserKeyframeSeconds of its bitrate, and at least browserKeyframeFrames mean frames.
	browserKeyframeSeconds = 0.3
	browserKeyframeFrames  = 3
	browserPacingFactor    = 2.5
	browserSlideBytes      = 136_000
	browserSlidePacingKbps = 4000
)

// NewBrowserEncoder models Chromium for a track with that mean rate.
func NewBrowserEncoder(kbps, framesPerSecond float64, isScreen bool) Encoder {
	encoder := Encoder{
		KeyframeBytes:      int(kbps * 1000 / 8 * max(browserKeyframeSeconds, browserKeyframeFrames/framesPerSecond)),
		MinRequestInterval: browserRequestInterval, PacingKbps: kbps * browserPacingFactor,
	}
	if isScreen {
		encoder.KeyframeBytes, encoder.PacingKbps = browserSlideBytes, max(encoder.PacingKbps, browserSlidePacingKbps)
	}
	return encoder
}

// computePacingDelay returns how long after the start of a frame the packet that follows byteCount bytes leaves.
func (e Encoder) computePacingDelay(byteCount int) time.Duration {
	// pacingInterval is the pacer's burst: the packets that are due within it leave together.
	const pacingInterval = 5 * time.Millisecond
	if e.PacingKbps == 0 {
		return 0
	}
	return time.Duration(float64(byteCount*8) / e.PacingKbps * float64(time.Millisecond)).Truncate(pacingInterval)
}
