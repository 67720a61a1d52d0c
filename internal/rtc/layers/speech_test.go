package layers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpeechExcludesClicksAndSpansPauses(t *testing.T) {
	var detector SpeechDetector
	now := startTime
	sendPackets := func(count int, level uint8) (isSpeaking bool) {
		for range count {
			now = now.Add(20 * time.Millisecond)
			detector.AddLevel(now, level)
		}
		return detector.IsSpeaking(now)
	}
	const loud, quiet = 25, 70
	for range 5 {
		require.False(t, sendPackets(2, loud), "a click")
		require.False(t, sendPackets(10, quiet))
	}
	require.True(t, sendPackets(6, loud))
	require.True(t, sendPackets(25, quiet), "a pause between words")
	require.False(t, sendPackets(25, quiet))
}
