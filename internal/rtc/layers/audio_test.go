package layers

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuietestAudioIsPausedFirst(t *testing.T) {
	var streams []AudioStream
	for ssrc, loudness := range []float64{-60, -20, -50, -30, -40} {
		streams = append(streams, AudioStream{SSRC: uint32(ssrc), Bitrate: 100, Loudness: loudness})
	}
	listPlaying := func(limit float64) (ssrcs []uint32) {
		bitrate := SelectAudio(limit, MinAudioCount, streams)
		for _, stream := range streams {
			if !stream.IsPaused {
				ssrcs = append(ssrcs, stream.SSRC)
			}
		}
		require.EqualValues(t, 100*len(ssrcs), bitrate)
		return slices.Sorted(slices.Values(ssrcs))
	}
	require.Equal(t, []uint32{1, 2, 3, 4}, listPlaying(400))
	require.Equal(t, []uint32{1, 3, 4}, listPlaying(0))
	require.Equal(t, []uint32{1, 3, 4}, listPlaying(410), "a stream needs a margin to resume")
	streams[4].Loudness = -36
	require.Equal(t, []uint32{1, 3, 4}, listPlaying(0), "4 dB louder than the quietest that plays")
	streams[3].Loudness = -33
	require.Equal(t, []uint32{0, 1, 3}, listPlaying(0), "7 dB louder")
	require.Len(t, listPlaying(500), 5)
}

func TestWordIsLouderThanAClickAndOutlastsAPause(t *testing.T) {
	var word, click SpeechDetector
	now := startTime
	for range 10 {
		now = now.Add(20 * time.Millisecond)
		word.AddLevel(now, 30)
	}
	now = now.Add(time.Second)
	click.AddLevel(now, 10)
	require.Greater(t, word.GetLoudness(now), click.GetLoudness(now)+displacementMargin)
	require.EqualValues(t, minLoudness, word.GetLoudness(now.Add(5*time.Second)))
}
