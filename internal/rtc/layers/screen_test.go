package layers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// slideBytes has the sizes of a 1080p slide on the two layers of a browser's screen.
var slideBytes = [...]int{80_000, 170_000}

// sendSlideFrame adds the frame frameIndex of a screen at 5 frames a second, which has a new slide every 10 s.
func sendSlideFrame(monitor *Monitor, frameIndex int) {
	now := startTime.Add(time.Duration(frameIndex) * 200 * time.Millisecond)
	for spatial, byteCount := range slideBytes {
		sample := Sample{Level: Level{Spatial: uint8(spatial)}, Timestamp: uint32(frameIndex), ByteCount: 1000}
		if frameIndex%50 == 0 {
			sample.ByteCount = byteCount
		}
		if frameIndex == 0 {
			sample.StartsKeyframe, sample.Height = true, 1080
		}
		monitor.AddSample(now, sample)
	}
}

func TestScreenKeepsOneLayerThroughItsSlides(t *testing.T) {
	for limit, expectedSpatial := range map[float64]uint8{700e3: 0, 1200e3: 0, 4000e3: 1} {
		monitor := NewMonitor(len(slideBytes), true)
		streams := []Stream{{Layers: monitor.Layers, IsScreen: true}}
		for frameIndex := range 600 {
			sendSlideFrame(&monitor, frameIndex)
			Allocate(limit, 60e3, streams)
			require.False(t, streams[0].IsPaused, "limit %.0f, frame %d", limit, frameIndex)
			require.Equal(t, expectedSpatial, streams[0].Level.Spatial, "limit %.0f, frame %d", limit, frameIndex)
		}
	}
}

func TestClassOnOneMegabitLeavesRoomForSlidesAndShowsTheSpeakerAtItsFullFrameRate(t *testing.T) {
	const limit, audioBitrate, speakerSSRC = 900e3, 60e3, 24
	monitor := NewMonitor(len(slideBytes), true)
	for frameIndex := range 45 {
		sendSlideFrame(&monitor, frameIndex)
	}
	streams := []Stream{{SSRC: 100, Layers: monitor.Layers, IsScreen: true}}
	for ssrc := range uint32(speakerSSRC + 1) {
		streams = append(streams, buildCamera(ssrc, 1, table.Preference{MaxHeight: 180}))
		streams[len(streams)-1].SpokeAt = startTime.Add(time.Duration(ssrc/speakerSSRC) * time.Minute)
	}
	Allocate(limit, audioBitrate, streams)
	screen, speaker, cameraBitrate := streams[0], streams[1], 0.0
	for _, camera := range streams[1:] {
		if !camera.IsPaused {
			cameraBitrate += camera.Bitrate
		}
	}
	require.False(t, screen.IsPaused || speaker.IsPaused || streams[2].IsPaused)
	require.EqualValues(t, speakerSSRC, speaker.SSRC)
	require.Equal(t, Level{0, FullFrameRate}, speaker.Level)
	require.LessOrEqual(t, cameraBitrate, (limit-audioBitrate)/2)
}

func TestOnlySilentCamerasBelowTheFirstAreInTheBackground(t *testing.T) {
	listBackground := func(streams ...Stream) (ssrcs []uint32) {
		Allocate(1e6, 0, streams)
		for _, stream := range streams {
			if stream.IsBackground {
				ssrcs = append(ssrcs, stream.SSRC)
			}
		}
		return ssrcs
	}
	screen, silent := Stream{SSRC: 1, IsScreen: true}, Stream{SSRC: 2}
	speaker, pinned := Stream{SSRC: 3, SpokeAt: startTime}, Stream{SSRC: 4, Preference: table.Preference{Priority: 1}}
	require.Empty(t, listBackground(screen, silent))
	require.Equal(t, []uint32{2}, listBackground(screen, silent, speaker))
	require.Equal(t, []uint32{2}, listBackground(screen, silent, speaker, pinned))
}
