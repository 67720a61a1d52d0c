package congestion

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstCapacityOfAPathThatCarriesItsCamera(t *testing.T) {
	const packetBytes, frameInterval = 1200, 33 * time.Millisecond
	for name, test := range map[string]struct {
		bitrate                float64
		packetGap, jitter      time.Duration
		stall                  time.Duration
		minBitrate, maxBitrate uint64
		hasQueued              bool
	}{
		"tight path":                    {bitrate: 1.8e6, minBitrate: 1.5e6, maxBitrate: 2e6, hasQueued: true},
		"tight path with jitter":        {bitrate: 1.8e6, jitter: 20 * time.Millisecond, minBitrate: 1.2e6, maxBitrate: 2.4e6, hasQueued: true},
		"tight path and a paced sender": {bitrate: 1.8e6, packetGap: 3 * time.Millisecond, minBitrate: 1.2e6, maxBitrate: 2e6, hasQueued: true},
		"fast path":                     {bitrate: math.Inf(1), minBitrate: 10e6, maxBitrate: 20e6},
		"fast path with jitter":         {bitrate: math.Inf(1), jitter: 20 * time.Millisecond, minBitrate: 10e6, maxBitrate: 20e6},
		"fast path with a stall":        {bitrate: math.Inf(1), stall: 200 * time.Millisecond, minBitrate: 10e6, maxBitrate: 20e6},
		"fast path and a paced sender":  {bitrate: math.Inf(1), packetGap: 3 * time.Millisecond, minBitrate: 3e6, maxBitrate: 3.5e6},
	} {
		var meter burstCapacityMeter
		var sentAt, idleAt, arrival time.Duration
		random := rand.New(rand.NewPCG(1, 2))
		for frameIndex := range 100 {
			sentAt = max(sentAt, time.Second+time.Duration(frameIndex)*frameInterval)
			packetCount := 4
			if frameIndex == 0 {
				packetCount = 36
			}
			for range packetCount {
				idleAt = max(idleAt, sentAt) + time.Duration(8*packetBytes/test.bitrate*float64(time.Second))
				if arrival = max(arrival, idleAt+time.Duration(random.Float64()*float64(test.jitter))); frameIndex == 50 {
					arrival = max(arrival, sentAt+test.stall)
				}
				meter.addArrival(sentPacket{wrapTime(sentAt), packetBytes}, wrapTime(arrival))
				sentAt += test.packetGap
			}
		}
		require.Equal(t, test.hasQueued, meter.HasQueued, name)
		require.GreaterOrEqual(t, meter.Bitrate, test.minBitrate, name)
		require.LessOrEqual(t, meter.Bitrate, test.maxBitrate, name)
	}
}
