package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each frame overflows the link's queue, which then drains before the next one.
func TestFirstLimitOmitsTheIdleTimeBetweenFrames(t *testing.T) {
	const bitrate = 950e3
	for microphoneCount := range 2 {
		link := newLoadedLink(modelLoad{microphoneCount: microphoneCount, frameIntervalMilliseconds: 1}, bitrate, 100*time.Millisecond)
		for frameCount := 0; frameCount < 25 && !link.estimator.IsLimited(); frameCount++ {
			for range 20 {
				link.sendPacket(1236)
			}
			link.runFor(250 * time.Millisecond)
		}
		assert.InEpsilon(t, capacityFraction*bitrate, link.estimator.Limit(), 0.05, "%d microphones", microphoneCount)
	}
}

func TestOverestimateOfALinkWhoseQueueWasAlwaysFullIsCorrected(t *testing.T) {
	const bitrate = 1.5e6
	link := newModelLink(bitrate, 100*time.Millisecond)
	link.idleAt = link.now.Add(link.maxQueue)
	for range 1000 {
		if link.runFor(time.Millisecond); !link.estimator.IsLimited() {
			link.estimator.RecordUnnumberedSend(link.now, 100) // Lost retransmissions inflate the first estimate.
		}
	}
	require.InEpsilon(t, 1.4*bitrate, link.estimator.Limit(), 0.1)
	link.runFor(time.Second)
	assert.InEpsilon(t, capacityFraction*bitrate, link.estimator.Limit(), 0.05)
	counts := link.runFor(10 * time.Second)
	assert.Less(t, counts.audioLost, counts.audioSent/100)
}

func TestRandomLossLowersALimitAtMostOnce(t *testing.T) {
	const bitrate = 2e6
	for seed := range uint64(5) {
		link := newModelLink(bitrate, 100*time.Millisecond)
		link.random, link.loss = rand.New(rand.NewPCG(seed, 0)), 0.1
		for range 20 {
			link.runFor(500 * time.Millisecond)
			require.Greater(t, link.estimator.Limit(), 0.55*bitrate, "seed %d", seed)
		}
	}
}

func TestRateMeterDoesNotOverstateAStreamOfFewFrames(t *testing.T) {
	const bitrate, packetCount = 600e3, 12
	for _, interval := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		var meter RateMeter
		datagramBytes := int(bitrate*interval.Seconds())/8/packetCount - packetOverheadBytes
		for frameIndex := range 20 {
			now := startTime.Add(time.Duration(frameIndex) * interval)
			for range packetCount {
				meter.AddFrameDatagram(now, uint32(frameIndex), datagramBytes)
				now = now.Add(2 * time.Millisecond)
			}
			if frameIndex > 0 {
				require.InEpsilon(t, bitrate, meter.GetBitrate(now), 0.01, "interval %s, frame %d", interval, frameIndex)
			}
		}
		require.Less(t, meter.GetBitrate(startTime.Add(time.Hour)), 1000.0)
	}
}

// The packets that a frame lost are retransmitted in the middle of the next one. The copies occupy the link but have
// no feedback.
func TestRetransmissionsDoNotLowerTheFirstLimit(t *testing.T) {
	const (
		bitrate, datagramBytes                = 950e3, 1236
		framePacketCount, retransmissionIndex = 14, 6
		frameInterval, packetInterval         = 200 * time.Millisecond, 2 * time.Millisecond
		screenBitrate                         = 8 * (datagramBytes + packetOverheadBytes) * framePacketCount * float64(time.Second/frameInterval)
	)
	measureFirstLimit := func(retransmitPacket func(*modelLink)) float64 {
		link := newLoadedLink(modelLoad{frameIntervalMilliseconds: 1}, bitrate, 100*time.Millisecond)
		lostCount := 0
		for step := 0; step < 2500 && !link.estimator.IsLimited(); step++ {
			packetIndex := step % int(frameInterval/packetInterval)
			for ; packetIndex == retransmissionIndex && lostCount > 0; lostCount-- {
				retransmitPacket(link)
			}
			if packetIndex < framePacketCount && !link.sendPacket(datagramBytes) {
				lostCount++
			}
			link.runFor(packetInterval)
		}
		return link.estimator.Limit()
	}

	// The control puts the same datagrams on the link, each with a transport-wide sequence number.
	numberedLimit := measureFirstLimit(func(link *modelLink) { link.sendPacket(datagramBytes) })
	require.InEpsilon(t, capacityFraction*bitrate, numberedLimit, 0.05)
	require.Greater(t, numberedLimit, screenBitrate)

	unnumberedLimit := measureFirstLimit(func(link *modelLink) {
		link.estimator.RecordUnnumberedSend(link.now, datagramBytes)
		link.transmitDatagram(datagramBytes)
	})
	require.InEpsilon(t, capacityFraction*bitrate, unnumberedLimit, 0.05)
}
