package layers

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

var startTime = time.Unix(1_800_000_000, 0)

// buildCamera returns a playing 720p camera whose first liveCount layers are live.
func buildCamera(ssrc uint32, liveCount int, preference table.Preference) Stream {
	stream := Stream{SSRC: ssrc, Preference: preference}
	for spatial, bitrate := range []float64{150e3, 500e3, 1700e3} {
		stream.Layers = append(stream.Layers, Layer{
			Height: 180 << spatial, Bitrates: [...]float64{0.4 * bitrate, 0.6 * bitrate, bitrate}, IsLive: spatial < liveCount,
		})
	}
	return stream
}

func TestScreensPrecedeRecentSpeakersAndPlayingStreamsAreKept(t *testing.T) {
	streams := []Stream{
		{SSRC: 1, Bitrate: 100, SpokeAt: startTime.Add(-time.Minute)},
		{SSRC: 2, Bitrate: 100, SpokeAt: startTime, IsPaused: true},
		{SSRC: 3, Bitrate: 100, SpokeAt: startTime.Add(-time.Second)},
		{SSRC: 4, Bitrate: 100, IsScreen: true, IsPaused: true},
	}
	listPlaying := func(audioBitrate float64) (ssrcs []uint32) {
		Allocate(350, audioBitrate, streams)
		for _, stream := range streams {
			if !stream.IsPaused {
				ssrcs = append(ssrcs, stream.SSRC)
			}
		}
		return ssrcs
	}
	require.Equal(t, []uint32{4, 3}, listPlaying(100))
	require.Equal(t, []uint32{4, 3, 2}, listPlaying(0))
	require.Equal(t, []uint32{4}, listPlaying(200))
	require.Empty(t, listPlaying(400))
	streams[3].Preference.Priority = 1
	require.Equal(t, []uint32{1}, listPlaying(200))
}

func TestCameraDropsThroughItsLayersBeforeItIsPaused(t *testing.T) {
	streams := []Stream{buildCamera(1, 3, table.Preference{})}
	for _, step := range []struct {
		limit    float64
		expected Level
	}{
		{math.Inf(1), Level{2, 2}}, {1700e3, Level{2, 2}}, {1100e3, Level{2, 1}}, {1000e3, Level{1, 2}}, {2000e3, Level{1, 2}},
		{400e3, Level{1, 1}}, {200e3, Level{0, 2}}, {100e3, Level{0, 1}}, {60e3, Level{0, 0}},
	} {
		Allocate(step.limit, 0, streams)
		require.False(t, streams[0].IsPaused, "limit %.0f", step.limit)
		require.Equal(t, step.expected, streams[0].Level, "limit %.0f", step.limit)
	}
	require.Equal(t, Requirements{NextBitrate: 84e3, FullBitrate: 1700e3}, Allocate(59e3, 0, streams))
	require.True(t, streams[0].IsPaused)
}

func TestClassOfFortyOnFiveMegabitsShowsTheTutorAndThumbnails(t *testing.T) {
	for _, audioBitrate := range []float64{200e3, 2300e3} {
		streams := []Stream{buildCamera(40, 3, table.Preference{Priority: 1})}
		for ssrc := range uint32(38) {
			streams = append(streams, buildCamera(ssrc, 3, table.Preference{MaxHeight: 180}))
		}
		Allocate(4500e3, audioBitrate, streams)
		require.EqualValues(t, 40, streams[0].SSRC)
		require.GreaterOrEqual(t, streams[0].Level.Spatial, uint8(1))
		require.False(t, streams[20].IsPaused)
	}
}

func TestStoppedLayerIsDemandedOnlyIfItWouldBeSent(t *testing.T) {
	for expected, limit := range []float64{500e3, 1000e3, 3000e3} {
		streams := []Stream{buildCamera(1, 1, table.Preference{}), buildCamera(2, 1, table.Preference{MaxHeight: 180})}
		Allocate(limit, 0, streams)
		require.Equal(t, []uint8{uint8(expected), 0}, []uint8{streams[0].Demand, streams[1].Demand})
		require.Equal(t, Level{0, FullFrameRate}, streams[0].Level)
	}
}

func TestAllocationStaysWithinItsLimitsAndSettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var streams []Stream
		for ssrc := range rapid.Uint32Range(1, 20).Draw(t, "stream count") {
			streams = append(streams, buildCamera(ssrc, rapid.IntRange(1, 3).Draw(t, "live count"), table.Preference{
				Priority: rapid.Uint8Range(0, 2).Draw(t, "priority"), MaxHeight: 180 * rapid.Uint16Range(0, 2).Draw(t, "height"),
			}))
		}
		Allocate(rapid.Float64Range(0, 20e6).Draw(t, "earlier limit"), 0, streams)
		limit, total := 1000*float64(rapid.IntRange(0, 10_000).Draw(t, "limit")), 0.0
		for range len(streams) + 2 {
			Allocate(limit, 0, streams)
		}
		settled := append([]Stream{}, streams...)
		Allocate(limit, 0, streams)
		for index, stream := range streams {
			require.Equal(t, settled[index].Level, stream.Level)
			require.Equal(t, settled[index].IsPaused, stream.IsPaused)
			require.True(t, stream.Layers[stream.Level.Spatial].IsLive)
			require.LessOrEqual(t, stream.Demand, stream.getLargestUseful())
			if !stream.IsPaused {
				total += stream.Bitrate
			}
		}
		require.LessOrEqual(t, total, limit+1)
	})
}

func TestMonitorMeasuresLayersAndDetectsAStall(t *testing.T) {
	monitor, now := NewMonitor(3, false), startTime
	sendFrames := func(frameCount int, layerCount uint8) {
		for frame := range frameCount {
			for spatial := range layerCount {
				sample := Sample{Level: Level{spatial, uint8(frame % 2)}, Timestamp: uint32(now.UnixMilli()), ByteCount: 500 << spatial}
				if frame == 0 {
					sample.StartsKeyframe, sample.Height, sample.ByteCount = true, 90<<spatial, 50_000
				}
				monitor.AddSample(now, sample)
			}
			now = now.Add(50 * time.Millisecond)
		}
	}
	sendFrames(1, 1)
	require.Equal(t, 360, monitor.Layers[2].Height)
	require.Greater(t, monitor.Layers[2].Bitrates[0], monitor.Layers[1].Bitrates[0])
	sendFrames(100, 3)
	require.InEpsilonSlice(t, []float64{160e3, 320e3, 320e3}, monitor.Layers[2].Bitrates[:], 0.05)

	now = now.Add(time.Minute)
	sendFrames(5, 2)
	require.True(t, monitor.Layers[2].IsLive, "a silence of all layers is not a stall")
	require.InEpsilon(t, 160e3, monitor.Layers[1].Bitrates[2], 0.05, "a mute does not lower the bitrate")
	sendFrames(10, 2)
	require.True(t, monitor.IsStalled(2))
	require.Equal(t, []bool{true, false}, []bool{monitor.Layers[1].IsLive, monitor.Layers[2].IsLive})
	require.InEpsilon(t, 320e3, monitor.Layers[2].Bitrates[2], 0.05, "a stopped layer keeps its bitrate")
}

func TestDemandRisesAtOnceAndFallsAfterTheHoldTime(t *testing.T) {
	var demand Demand
	layers := buildCamera(1, 2, table.Preference{}).Layers
	updateCount := func(seconds time.Duration, neededSpatial uint8) int {
		demand.UpdateCount(startTime.Add(seconds*time.Second), neededSpatial, layers)
		return demand.GetCount()
	}
	require.Equal(t, []int{2, 2, 1, 3, 3, 2}, []int{updateCount(0, 0), updateCount(2, 0), updateCount(3, 0), updateCount(4, 2), updateCount(6, 1), updateCount(7, 0)})
}

func TestStreamWithAPeakPlaysOnlyWhileEightyPercentOfItFits(t *testing.T) {
	for limit, isPaused := range map[float64]bool{910e3: false, 890e3: true} {
		streams := []Stream{{SSRC: 1, Bitrate: 1e6, MayExceedLimit: true}}
		Allocate(limit, 100e3, streams)
		require.Equal(t, isPaused, streams[0].IsPaused, "limit %.0f", limit)
	}
}

func TestHalvedFrameRateKeepsTheSpatialLayer(t *testing.T) {
	for name, testCase := range map[string]struct {
		bitrates      [FullFrameRate + 1]float64
		isScreen      bool
		expectedLevel Level
	}{
		"temporal layers": {[...]float64{400, 600, 1000}, false, Level{1, FullFrameRate - 1}},
		"none":            {[...]float64{1000, 1000, 1000}, false, Level{1, FullFrameRate}},
		"a screen":        {[...]float64{400, 600, 1000}, true, Level{1, FullFrameRate}},
	} {
		stream := Stream{Layers: []Layer{{}, {Bitrates: testCase.bitrates}}, IsScreen: testCase.isScreen, Level: Level{1, FullFrameRate}, Bitrate: 1000}
		savedBitrate := stream.HalveFrameRate()
		require.Equal(t, testCase.expectedLevel, stream.Level, name)
		require.InDelta(t, 1000-testCase.bitrates[stream.Level.Temporal], savedBitrate, 0, name)
	}
}
