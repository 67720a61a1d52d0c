package synthetic

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	maxPayloadBytes = 1200
	// headerBytes are those of IPv4, UDP and RTP, and the SRTP tag.
	headerBytes = 20 + 8 + 20 + 16
	// minAdaptedShare is the fraction of its bitrate that a track keeps under any limit.
	minAdaptedShare = 0.25
	// keyframeFactor is the size of a keyframe in average frames.
	keyframeFactor = 5
	opusClockRate  = 48_000
	vp8ClockRate   = 90_000
	// maxCatchUp limits the burst after a stall. Frames that are due earlier are skipped.
	maxCatchUp = 200 * time.Millisecond
)

// Codec headers.
var (
	// opusHeader is the TOC byte of one 20 ms fullband frame (RFC 6716, section 3.1).
	opusHeader = []byte{0x78}
	// longOpusHeader is that of one 60 ms wideband frame.
	longOpusHeader = []byte{0x58}
	// vp8KeyframeHeader is a payload descriptor with the S bit (RFC 7741, section 4.2), a frame tag
	// without the P bit, the start code and 640×360 (RFC 6386, section 9.1).
	vp8KeyframeHeader     = []byte{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0x68, 0x01}
	vp8InterframeHeader   = []byte{0x10, 0x11, 0, 0}
	vp8ContinuationHeader = []byte{0x00}
)

// Config describes one track.
type Config struct {
	TrackID         string
	IsVideo         bool
	Kbps            float64
	FramesPerSecond float64
	// SizeVariation is the fraction of the mean within which frame sizes are uniform.
	SizeVariation float64
	Encoder       Encoder
	// LayerCount is above 1 for simulcast. Kbps and Encoder then describe the largest layer.
	LayerCount int
	// GetLimit, unless it is nil, returns the bits per second that the track should not exceed, with packet headers.
	GetLimit func() float64
	// GetPacketTime, unless it is nil, returns the audio that each packet should have, or 0 for that of FramesPerSecond.
	GetPacketTime func() time.Duration
	// Random is owned by the Source.
	Random *rand.Rand
	Now    func() history.Time
	// Send takes each packet, which is valid only during the call, and reports whether a
	// transport accepted it.
	Send func(packet *rtp.Packet, content history.Packet) bool
	// RecordLag takes the time by which each frame was generated late.
	RecordLag func(time.Duration)
}

// Source generates the packets of one track.
type Source struct {
	config Config
	layers []layer
	// stoppedLayerCount is the number of largest layers that are not generated.
	stoppedLayerCount atomic.Int32
	// keyframeRequested wakes Run. It is nil unless the encoder IsImmediate.
	keyframeRequested chan struct{}
	nextNumber        uint64
	// longInterval replaces the interval of the current frame, unless it is 0.
	longInterval time.Duration
	packet       rtp.Packet
	buffer       [maxPayloadBytes]byte
}

type layer struct {
	// scale is its bitrate relative to that of the largest layer.
	scale               float64
	isKeyframeRequested atomic.Bool
	// nextRequestAt is the time from which a keyframe request is accepted.
	nextRequestAt atomic.Int64
	// hasStarted is set once a transport has accepted the start of a frame.
	hasStarted bool
}

// NewSource returns a Source whose packets, or with simulcast whose frames, are numbered from 1.
func NewSource(config Config) *Source {
	s := &Source{config: config, nextNumber: 1, layers: make([]layer, max(config.LayerCount, 1))}
	if config.Encoder.IsImmediate {
		s.keyframeRequested = make(chan struct{}, 1)
	}
	for index := range s.layers {
		s.layers[index].scale = layerRates[index] / layerRates[len(s.layers)-1]
	}
	return s
}

// RequestKeyframe is RequestLayerKeyframe for a track with one layer.
func (s *Source) RequestKeyframe() { s.RequestLayerKeyframe(0) }

// RequestLayerKeyframe makes the layer's next frame a keyframe, unless the encoder discards the request. It is safe
// for concurrent use.
func (s *Source) RequestLayerKeyframe(index int) {
	if now, requested := s.config.Now(), &s.layers[index]; int64(now) >= requested.nextRequestAt.Load() {
		requested.nextRequestAt.Store(int64(now + s.config.Encoder.MinRequestInterval))
		requested.isKeyframeRequested.Store(true)
		select {
		case s.keyframeRequested <- struct{}{}:
		default:
		}
	}
}

// LimitLayers stops the layers from layerCount on, and restarts the others at a keyframe. It is safe for concurrent use.
func (s *Source) LimitLayers(layerCount int) {
	s.stoppedLayerCount.Store(int32(len(s.layers) - layerCount))
}

// Run sends frames at a random phase until ctx ends. A later Run continues the numbering.
func (s *Source) Run(ctx context.Context) {
	due := s.drawFirstDueTime()
	timer := time.NewTimer(due - s.config.Now())
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-s.keyframeRequested:
			due = min(due, s.config.Now())
		}
		due = s.sendDueFrame(ctx, due)
		timer.Reset(due - s.config.Now())
	}
}

func (s *Source) getFrameInterval() time.Duration {
	return time.Duration(float64(time.Second) / s.config.FramesPerSecond)
}

// findLongInterval returns the result of Config.GetPacketTime if that is longer than a frame and fits a packet, or else 0.
func (s *Source) findLongInterval() time.Duration {
	if s.config.GetPacketTime == nil {
		return 0
	}
	if packetTime := s.config.GetPacketTime(); packetTime > s.getFrameInterval() && s.config.Kbps*1000/8*packetTime.Seconds() <= maxPayloadBytes {
		return packetTime
	}
	return 0
}

func (s *Source) drawFirstDueTime() history.Time {
	return s.config.Now() + time.Duration(s.config.Random.Int64N(int64(s.getFrameInterval())))
}

// sendDueFrame returns when the next frame is due.
func (s *Source) sendDueFrame(ctx context.Context, due history.Time) history.Time {
	s.longInterval = s.findLongInterval()
	now, interval := s.config.Now(), cmp.Or(s.longInterval, s.getFrameInterval())
	s.config.RecordLag(now - due)
	pacedFor := s.sendFrame(ctx, now)
	return due + interval + max(now-due-maxCatchUp, pacedFor).Truncate(interval)
}

// sendFrame returns the delay of the last packet. The end of ctx cuts a paced frame short.
func (s *Source) sendFrame(ctx context.Context, now history.Time) (pacedFor time.Duration) {
	isSimulcast, sentBytes := len(s.layers) > 1, 0
	for layerIndex := range s.layers {
		current := &s.layers[layerIndex]
		if layerIndex >= len(s.layers)-int(s.stoppedLayerCount.Load()) {
			current.hasStarted = false
			continue
		}
		content := history.Packet{Sent: now, Interval: s.longInterval, Keyframe: s.config.IsVideo && (current.isKeyframeRequested.Swap(false) || !current.hasStarted)}
		if isSimulcast {
			content.Number, content.Height = s.nextNumber, minLayerHeight<<layerIndex
		}
		frameBytes := int(float64(s.drawFrameBytes(content.Keyframe)) * current.scale)
		for content.Count = CountPackets(frameBytes); content.Index < content.Count; content.Index++ {
			if delay := s.config.Encoder.computePacingDelay(sentBytes); delay > pacedFor {
				if !sleep.For(ctx, now+delay-s.config.Now()) {
					break
				}
				pacedFor = delay
			}
			if !isSimulcast {
				content.Number, s.nextNumber = s.nextNumber, s.nextNumber+1
			}
			if sentBytes += frameBytes / content.Count; s.config.Send(s.buildPacket(content, frameBytes/content.Count), content) && content.Index == 0 {
				current.hasStarted = true
			}
		}
	}
	if isSimulcast {
		s.nextNumber++
	}
	return pacedFor
}

// CountPackets returns the number of packets into which a frame is split.
func CountPackets(frameBytes int) int {
	return max((frameBytes+maxPayloadBytes-1)/maxPayloadBytes, 1)
}

func (s *Source) drawFrameBytes(isKeyframe bool) int {
	share := s.computeAllowedShare()
	mean := share * s.config.Kbps * 1000 / 8 / s.config.FramesPerSecond
	if s.longInterval > 0 {
		mean *= s.longInterval.Seconds() * s.config.FramesPerSecond
	}
	if isKeyframe {
		return cmp.Or(int(share*float64(s.config.Encoder.KeyframeBytes)), int(mean*keyframeFactor))
	}
	size := int(mean * (1 + s.config.SizeVariation*(2*s.config.Random.Float64()-1)))
	if !s.config.IsVideo {
		return min(size, maxPayloadBytes)
	}
	return size
}

// computeAllowedShare returns the fraction of Config.Kbps that fits Config.GetLimit.
func (s *Source) computeAllowedShare() float64 {
	if s.config.GetLimit == nil {
		return 1
	}
	return min(max(s.config.GetLimit()/AddHeaders(s.config.Kbps, s.config.FramesPerSecond), minAdaptedShare), 1)
}

// AddHeaders returns the bits per second of a track with that payload rate.
func AddHeaders(kbps, framesPerSecond float64) float64 {
	return 1000*kbps + 8*headerBytes*framesPerSecond*float64(CountPackets(int(kbps*1000/8/framesPerSecond)))
}

// buildPacket enlarges a payload that is too small for its header and trailer.
func (s *Source) buildPacket(content history.Packet, payloadBytes int) *rtp.Packet {
	header, clockRate := opusHeader, int64(opusClockRate)
	if s.config.IsVideo {
		header, clockRate = selectVP8Header(content), vp8ClockRate
	} else if content.Interval > 0 {
		header = longOpusHeader
	}
	if content.Height != 0 {
		header = appendLayerHeader(s.buffer[:0], header, content)
	}
	payload := s.buffer[:max(payloadBytes, len(header)+trailerBytes)]
	copy(payload, header)
	writeTrailer(payload, s.config.TrackID, content)
	s.packet = rtp.Packet{Payload: payload, Header: rtp.Header{
		Version:        2,
		Marker:         s.config.IsVideo && content.Index == content.Count-1,
		SequenceNumber: uint16(content.Number),
		Timestamp:      uint32(content.Sent.Microseconds() * clockRate / 1e6),
	}}
	return &s.packet
}

func selectVP8Header(content history.Packet) []byte {
	switch {
	case content.Index > 0:
		return vp8ContinuationHeader
	case content.Keyframe:
		return vp8KeyframeHeader
	default:
		return vp8InterframeHeader
	}
}
