package layers

import (
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// A layer has stalled once the others have continued without it for the stall timeout. An encoder of a screen
	// drops frames for seconds after a large one.
	cameraStallTimeout = 500 * time.Millisecond
	screenStallTimeout = 2500 * time.Millisecond

	// Bitrates are measured over windows of at least windowDuration, and each window has windowWeight in their average.
	windowDuration = 500 * time.Millisecond
	windowWeight   = 0.4
	// idleTimeout is the time without any packet after which the live layers' bitrates fall.
	idleTimeout = 2 * windowDuration
	// A window of maxWindowDuration spans a mute, and is discarded.
	maxWindowDuration = screenStallTimeout + idleTimeout
	// One keyframe per keyframeInterval is not measured. Otherwise each switch would cause further ones.
	keyframeInterval = 2 * time.Second

	// The bitrate of a layer that has not been measured grows with its height to the power of bitrateExponent.
	// These values give Chromium's 150, 490 and 1,580 kbit/s for 180, 360 and 720 rows.
	nominalHeight, nominalBitrate = 180, 150e3
	bitrateExponent               = 1.7

	// A screen is idle between bursts, such as a new slide. Its smallest layer is averaged over screenAverageTime, so that
	// a burst does not pause it. The others rise as a camera's do and fall over screenDecayTime, so that a subscriber
	// does not move up between two bursts.
	screenAverageTime = 4 * time.Second
	screenDecayTime   = 30 * time.Second
	// burstDuration is the time in which a subscriber should receive a new slide, which is about as large as a keyframe.
	burstDuration = time.Second
	// These limit the estimates of a screen's smallest layer and of its others, because its height says little.
	maxScreenBaseBitrate, maxScreenBitrate = 500e3, 2500e3
)

// Sample is one packet with frame data.
type Sample struct {
	Level     Level
	Timestamp uint32
	// ByteCount includes all headers.
	ByteCount      int
	StartsKeyframe bool
	// Height is 0 unless StartsKeyframe.
	Height int
}

// Monitor measures the layers of one simulcast track.
type Monitor struct {
	// Layers is updated by the methods, and must not be modified.
	Layers       []Layer
	states       [table.MaxLayers]layerState
	stallTimeout time.Duration
	isScreen     bool
	omitted      Set
	// interframeAt is the time of the last packet that was not part of a keyframe.
	receivedAt, interframeAt time.Time
}

type layerState struct {
	hasHeight, isMeasured, isStalled bool
	// missedAt is the first packet of another layer since this one's last, or zero.
	missedAt time.Time
	// isInKeyframe is true if the frame of the last packet, which had frameTimestamp, is a keyframe.
	isInKeyframe   bool
	frameTimestamp uint32
	keyframeBytes  int

	windowStartedAt   time.Time
	byteCounts        [FullFrameRate + 1]int
	keyframeAt        time.Time
	keyframeTimestamp uint32
}

// NewMonitor returns a Monitor that has seen no packet of its layerCount layers.
func NewMonitor(layerCount int, isScreen bool) Monitor {
	if isScreen {
		return Monitor{Layers: make([]Layer, layerCount), stallTimeout: screenStallTimeout, isScreen: true}
	}
	return Monitor{Layers: make([]Layer, layerCount), stallTimeout: cameraStallTimeout}
}

// HasStarted reports whether any packet has arrived.
func (m *Monitor) HasStarted() bool { return !m.receivedAt.IsZero() }

// IsStalled reports whether the publisher sends other layers, but not this one, or has been told to.
func (m *Monitor) IsStalled(spatial uint8) bool {
	return m.states[spatial].isStalled || m.omitted.Contains(spatial)
}

// AddSample records a packet that arrived at now.
func (m *Monitor) AddSample(now time.Time, sample Sample) {
	spatial := int(sample.Level.Spatial)
	layer, state := &m.Layers[spatial], &m.states[spatial]
	if !layer.IsLive {
		layer.IsLive, state.windowStartedAt, state.byteCounts = true, now, [FullFrameRate + 1]int{}
	}
	state.isInKeyframe = sample.StartsKeyframe || state.isInKeyframe && sample.Timestamp == state.frameTimestamp
	if state.frameTimestamp = sample.Timestamp; !state.isInKeyframe {
		m.detectStalls(now)
	} else if m.isScreen {
		m.measureBurst(sample)
	}
	layer.IsLive, state.isStalled, state.missedAt, m.receivedAt = true, false, time.Time{}, now
	if sample.Height != 0 {
		layer.Height, state.hasHeight = sample.Height, true
		m.estimateLayers(spatial)
	}
	if now.Sub(state.windowStartedAt) >= windowDuration {
		m.closeWindow(now, spatial)
	}
	if sample.StartsKeyframe && now.Sub(state.keyframeAt) >= keyframeInterval {
		state.keyframeAt, state.keyframeTimestamp = now, sample.Timestamp
	}
	if sample.Timestamp != state.keyframeTimestamp || now.Sub(state.keyframeAt) >= windowDuration {
		state.byteCounts[sample.Level.Temporal] += sample.ByteCount
	}
}

// measureBurst takes a packet of a keyframe. The larger of the last two keyframes counts, because the last may be incomplete.
func (m *Monitor) measureBurst(sample Sample) {
	layer, state := &m.Layers[sample.Level.Spatial], &m.states[sample.Level.Spatial]
	if sample.StartsKeyframe {
		layer.BurstBitrate, state.keyframeBytes = 8*float64(state.keyframeBytes)/burstDuration.Seconds(), 0
	}
	state.keyframeBytes += sample.ByteCount
	layer.BurstBitrate = max(layer.BurstBitrate, 8*float64(state.keyframeBytes)/burstDuration.Seconds())
}

// AdvanceTime lowers the bitrates of a track that sends nothing, such as a static screen.
func (m *Monitor) AdvanceTime(now time.Time) {
	for spatial, layer := range m.Layers {
		if layer.IsLive && !m.omitted.Contains(uint8(spatial)) && now.Sub(m.receivedAt) >= idleTimeout && now.Sub(m.states[spatial].windowStartedAt) >= idleTimeout {
			m.closeWindow(now, spatial)
		}
	}
}

// detectStalls does not count a silence of all layers. It runs only for interframes, because a static screen
// sends a requested keyframe on that layer alone.
func (m *Monitor) detectStalls(now time.Time) {
	wasSilent := now.Sub(m.interframeAt) >= m.stallTimeout
	m.interframeAt = now
	for spatial := range m.Layers {
		if state := &m.states[spatial]; state.missedAt.IsZero() || wasSilent || m.omitted.Contains(uint8(spatial)) {
			state.missedAt = now
		} else if now.Sub(state.missedAt) >= m.stallTimeout {
			state.isStalled, m.Layers[spatial].IsLive = true, false
		}
	}
}

func (m *Monitor) closeWindow(now time.Time, spatial int) {
	state, byteCount := &m.states[spatial], 0
	if duration := now.Sub(state.windowStartedAt); duration < maxWindowDuration {
		for temporal := range state.byteCounts {
			byteCount += state.byteCounts[temporal]
			average := &m.Layers[spatial].Bitrates[temporal]
			change := 8*float64(byteCount)/duration.Seconds() - *average
			*average += m.computeWeight(spatial, duration, change > 0) * change
		}
		state.isMeasured = true
	}
	state.windowStartedAt, state.byteCounts = now, [FullFrameRate + 1]int{}
}

// computeWeight returns the weight of a window of duration in the average of a layer.
func (m *Monitor) computeWeight(spatial int, duration time.Duration, isRising bool) float64 {
	switch {
	case !m.states[spatial].isMeasured:
		return 1
	case m.isScreen && spatial == 0:
		return duration.Seconds() / screenAverageTime.Seconds()
	case m.isScreen && !isRising:
		return duration.Seconds() / screenDecayTime.Seconds()
	default:
		return windowWeight
	}
}

// estimateLayers assumes that each layer is twice as high as the previous one.
func (m *Monitor) estimateLayers(knownSpatial int) {
	for spatial := range m.Layers {
		layer, state := &m.Layers[spatial], &m.states[spatial]
		if !state.hasHeight {
			layer.Height = m.Layers[knownSpatial].Height << spatial >> knownSpatial
		}
		if !state.isMeasured {
			bitrate := nominalBitrate * math.Pow(float64(layer.Height)/nominalHeight, bitrateExponent)
			if m.isScreen && spatial == 0 {
				bitrate = min(bitrate, maxScreenBaseBitrate)
			} else if m.isScreen {
				bitrate = min(bitrate, maxScreenBitrate)
			}
			layer.Bitrates = [...]float64{bitrate, bitrate, bitrate}
		}
	}
}
