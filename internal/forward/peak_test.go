package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// runScreenFrames publishes five frames a second, and returns the number of pauses so far.
func runScreenFrames(room *screenRoom, packetCount int, duration time.Duration) (pauseCount uint64) {
	const interval = 200 * time.Millisecond
	for range duration / interval {
		room.publishFrame(false, packetCount)
		room.runFor(interval)
	}
	return room.engine.Stats().VideoPauses
}

// startLimitedScreen returns a room whose limit carries about 17 packets a frame, and its pacer 18.
func startLimitedScreen(t *testing.T) *screenRoom {
	room := newScreenRoom(t, 950e3, 10)
	room.entries[1].InheritedLimit = table.InheritedLimit{Epoch: 1, Bitrate: 855e3}
	room.applyEntries()
	room.runFor(200 * time.Millisecond)
	require.Zero(t, runScreenFrames(room, 12, 3*time.Second))
	return room
}

func TestScreenIsPausedForALastingExcessButNotForAPeak(t *testing.T) {
	room := startLimitedScreen(t)
	require.Zero(t, runScreenFrames(room, 20, 2*time.Second), "a peak")
	require.Zero(t, runScreenFrames(room, 12, 3*time.Second))
	require.EqualValues(t, 1, runScreenFrames(room, 20, 7*time.Second), "a lasting excess")
}

func TestScreenFarAboveTheLimitIsPausedWithinASecond(t *testing.T) {
	room := startLimitedScreen(t)
	require.EqualValues(t, 1, runScreenFrames(room, 36, time.Second))
}
