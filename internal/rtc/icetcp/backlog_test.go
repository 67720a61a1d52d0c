package icetcp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// findCongestion sends 1.2 Mbit/s of video for 5 s through a socket that takes getBitrate, and returns the first result of PollCongestion.
func findCongestion(getBitrate func(elapsed time.Duration) float64) (bitrate float64, isCongested bool) {
	const step, datagramBytes = 10 * time.Millisecond, 1500
	c, credit := newStalledConn(&Group{}), 0.0
	start := c.createdAt
	for elapsed := time.Duration(0); elapsed < 5*time.Second && !isCongested; elapsed += step {
		now := start.Add(elapsed)
		if !c.isWriting {
			c.drain.restart(now)
		}
		c.isWriting = true // This keeps QueueDatagram from starting its goroutine.
		c.QueueDatagram(now, Video, make([]byte, datagramBytes))
		for credit += getBitrate(elapsed) * step.Seconds() / 8; credit > 0 && c.isWriting; {
			credit -= float64(len(c.takeFrames(now)))
		}
		credit = min(credit, 0)
		bitrate, isCongested = c.PollCongestion(now)
	}
	return bitrate, isCongested
}

func TestOnlyALastingBacklogIsCongestion(t *testing.T) {
	bitrate, isCongested := findCongestion(func(time.Duration) float64 { return 600e3 })
	require.True(t, isCongested)
	require.InEpsilon(t, 600e3, bitrate, 0.05)

	for name, dip := range map[string]struct {
		duration time.Duration
		bitrate  float64
	}{"halved window for five round trips": {time.Second, 600e3}, "outage": {2 * time.Second, 0}} {
		_, isCongested := findCongestion(func(elapsed time.Duration) float64 {
			if elapsed >= time.Second && elapsed < time.Second+dip.duration {
				return dip.bitrate
			}
			return 2.4e6
		})
		require.False(t, isCongested, name)
	}
}
