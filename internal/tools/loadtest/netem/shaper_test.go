package netem

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func newTestShaper(profile Profile) *shaper {
	return newShaper(profile, profile.DownKbps, rand.New(rand.NewPCG(1, 2)))
}

func TestDatagramsGetHalfOfRTTAndJitterAndAllOfLoss(t *testing.T) {
	shaper, now := newTestShaper(Profile{RTT: 80 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.1}), time.Now()
	var delays []time.Duration
	for range 10_000 {
		if arrival, isDelivered := shaper.scheduleDatagram(now, 100); isDelivered {
			delays = append(delays, arrival.Sub(now))
		}
	}
	assert.InDelta(t, 9000, len(delays), 100)
	assert.Equal(t, 40*time.Millisecond, slices.Min(delays).Round(time.Millisecond))
	assert.Equal(t, 50*time.Millisecond, slices.Max(delays).Round(time.Millisecond))
}

func TestLostSegmentStallsForRTTPlus200Milliseconds(t *testing.T) {
	shaper, now := newTestShaper(Profile{RTT: 80 * time.Millisecond, Loss: 1}), time.Now()
	assert.Equal(t, (40+280)*time.Millisecond, shaper.scheduleSegment(now, 100).Sub(now))
}

func TestRateLimitQueuesAndThenDropsDatagrams(t *testing.T) {
	shaper, now := newTestShaper(Profile{DownKbps: 800}), time.Now()
	var delays []time.Duration
	for range 10_000 {
		now = now.Add(time.Millisecond)
		if arrival, isDelivered := shaper.scheduleDatagram(now, 1000-udpHeaderBytes); isDelivered {
			delays = append(delays, arrival.Sub(now))
		}
	}
	assert.InDelta(t, 1010, len(delays), 2)
	assert.Equal(t, 10*time.Millisecond, delays[0])
	assert.Equal(t, maxQueueDelay+10*time.Millisecond, slices.Max(delays))
}

func TestLowestActiveRateLimitApplies(t *testing.T) {
	link := newDelayShaper(0)
	now := time.Now()
	measureTransmission := func() time.Duration {
		now = now.Add(time.Minute)
		return link.scheduleSegment(now, 1000).Sub(now)
	}
	removeLow, removeHigh := link.addRateLimit(100), link.addRateLimit(800)
	assert.Equal(t, 80*time.Millisecond, measureTransmission())
	removeLow()
	assert.Equal(t, 10*time.Millisecond, measureTransmission())
	removeHigh()
	assert.Zero(t, measureTransmission())
}
