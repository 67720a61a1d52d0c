package assembly

import (
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const (
	// MinLossGap and minSilenceGap are the shortest times without a frame that count as a Gap, with and without lost
	// packets. Both exceed the 400 ms between the packets of a silent microphone.
	MinLossGap    = 500 * time.Millisecond
	minSilenceGap = time.Second
)

// Frame is one encoded picture, or one Opus packet.
type Frame struct {
	Time time.Duration
	// IsKeyframe holds for all audio.
	IsKeyframe bool
	Data       []byte
	// Size and DecoderConfiguration are set on a keyframe of video. The latter is a Matroska CodecPrivate.
	Size                 codec.Size
	DecoderConfiguration []byte
	Rotation             int
}

// Gap is a time in which an unmuted track has no media.
type Gap struct {
	Start, End time.Duration
	// HasLoss tells that packets were missing or unusable. Otherwise none was forwarded.
	HasLoss bool
}

// Output is what a Track has completed. Its slices are valid until the track's next Poll or Finish.
type Output struct {
	// Frames have increasing times.
	Frames        []Frame
	Gaps          []Gap
	NeedsKeyframe bool
	// ResumedAt is the time of the first frame after an unmute, or 0.
	ResumedAt time.Duration
	// CompleteUntil is the time before which no packet that has arrived still waits.
	CompleteUntil time.Duration
}

// assembler is the part of a Track that depends on its kind. It appends to the track's output.
type assembler interface {
	addPacket(track *Track, packet *Packet, followsLoss bool)
	advanceTime(track *Track, now time.Duration)
	// getEnd returns the end of the last frame.
	getEnd() time.Duration
	needsKeyframe() bool
}

// Config describes a Track.
type Config struct {
	Codec codec.Codec
	// Clock belongs to the track's publisher.
	Clock *PublisherClock
	// MayBeIdle tells that the source sends nothing while it does not change, as a screen does.
	MayBeIdle bool
	// Media is expected from StartedAt on, unless IsMuted.
	StartedAt time.Duration
	IsMuted   bool
}

// Track assembles the packets of one RTP stream.
type Track struct {
	mayBeIdle bool
	reorder   reorderBuffer
	clock     trackClock
	assembler assembler
	output    Output

	// expectedSince is the time of the last frame or unmute.
	expectedSince time.Duration
	// hasLoss covers the time since the last frame.
	hasLoss, isMuted bool
	// mutedAt is valid while awaitsResumption, which lasts from a mute until the first frame after its unmute.
	mutedAt          time.Duration
	awaitsResumption bool
}

// NewTrack returns a track that has no packet yet.
func NewTrack(config Config) *Track {
	track := &Track{
		mayBeIdle: config.MayBeIdle, expectedSince: config.StartedAt, isMuted: config.IsMuted,
		clock: trackClock{publisher: config.Clock, clockRate: config.Codec.GetClockRate()},
	}
	if config.Codec.IsVideo() {
		track.assembler = &videoAssembler{codec: config.Codec}
	} else {
		track.assembler = &audioAssembler{}
	}
	return track
}

// AddPacket takes packets in the order of their arrival, and retains the payload.
func (t *Track) AddPacket(packet Packet) { t.reorder.addPacket(packet) }

// SetMuted tells that the track was muted or unmuted at now. A mute is no Gap.
func (t *Track) SetMuted(now time.Duration, isMuted bool) {
	if t.isMuted && !isMuted {
		t.expectedSince = max(t.expectedSince, now)
	} else if !t.isMuted && isMuted {
		t.mutedAt, t.awaitsResumption = now, true
	}
	t.isMuted = isMuted
}

// IsMuted returns the last value of SetMuted.
func (t *Track) IsMuted() bool { return t.isMuted }

// Poll returns the frames of all packets, except those that wait for a retransmission.
func (t *Track) Poll(now time.Duration) Output {
	t.releasePackets(now)
	t.assembler.advanceTime(t, now)
	t.output.NeedsKeyframe = t.assembler.needsKeyframe() && !t.isMuted
	for index := range t.reorder.held {
		t.output.CompleteUntil = min(t.output.CompleteUntil, t.reorder.held[index].ArrivedAt)
	}
	return t.output
}

// Finish is Poll for a track that has ended at now. No packet waits. end is not before that of the last frame.
func (t *Track) Finish(now time.Duration) (_ Output, end time.Duration) {
	t.releasePackets(math.MaxInt64)
	t.detectGap(now)
	return t.output, max(now, t.assembler.getEnd())
}

func (t *Track) releasePackets(now time.Duration) {
	clear(t.output.Frames)
	t.output = Output{Frames: t.output.Frames[:0], CompleteUntil: now}
	t.reorder.releasePackets(now, func(packet *Packet, followsLoss bool) { t.assembler.addPacket(t, packet, followsLoss) })
}

// recordMedia takes the time of a frame that was received, as opposed to one that fills a gap.
func (t *Track) recordMedia(frameTime time.Duration) {
	if t.detectGap(frameTime); t.awaitsResumption && !t.isMuted && frameTime > t.mutedAt {
		t.output.ResumedAt, t.awaitsResumption = frameTime, false
	}
}

// detectGap outputs the gap that ends at frameTime, if there is one.
func (t *Track) detectGap(frameTime time.Duration) {
	duration := frameTime - t.expectedSince
	if !t.isMuted && (t.hasLoss && duration >= MinLossGap || !t.mayBeIdle && duration >= minSilenceGap) {
		t.output.Gaps = append(t.output.Gaps, Gap{Start: t.expectedSince, End: frameTime, HasLoss: t.hasLoss})
	}
	t.expectedSince, t.hasLoss = max(t.expectedSince, frameTime), false
}
