package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureLimitsUnderLoss overloads a link of 1 Mbit/s that also loses every eighth packet after losslessDuration.
// It returns the first limit, and the limit after 1.9 s of sending at 90% of the first one, which the link can carry.
func measureLimitsUnderLoss(t *testing.T, maxQueue, losslessDuration time.Duration) (firstLimit, lastLimit float64) {
	const bitrate, datagramBytes, lossPeriod = 1e6, 500, 8
	link := newLoadedLink(modelLoad{frameIntervalMilliseconds: 1}, bitrate, maxQueue)
	lossStart, packetCount, creditBits := link.now.Add(losslessDuration), 0, 0.0
	sendAtBitrate := func(sendBitrate float64, duration time.Duration) {
		for range duration.Milliseconds() {
			for creditBits += sendBitrate / 1000; creditBits > 0; creditBits -= 8 * (datagramBytes + packetOverheadBytes) {
				if packetCount++; packetCount%lossPeriod == 0 && !link.now.Before(lossStart) {
					link.estimator.RecordSend(link.now, datagramBytes)
				} else {
					link.sendPacket(datagramBytes)
				}
			}
			link.runFor(time.Millisecond)
		}
	}
	sendAtBitrate(bitrate/2, time.Second)
	for step := 0; step < 5000 && !link.estimator.IsLimited(); step++ {
		sendAtBitrate(2*bitrate, time.Millisecond)
	}
	firstLimit = link.estimator.Limit()
	require.InEpsilon(t, capacityFraction*bitrate, firstLimit, 0.05)
	sendAtBitrate(0.9*firstLimit, 1900*time.Millisecond)
	return firstLimit, link.estimator.Limit()
}

func TestLimitIsNotVerifiedAfterALosslessWindow(t *testing.T) {
	firstLimit, lastLimit := measureLimitsUnderLoss(t, 30*time.Millisecond, time.Second)
	require.InDelta(t, firstLimit, lastLimit, 1)
}

func TestRandomLossKeepsALimitBehindAVisibleQueue(t *testing.T) {
	firstLimit, lastLimit := measureLimitsUnderLoss(t, 100*time.Millisecond, 0)
	require.InDelta(t, firstLimit, lastLimit, 1)
}

// A queue of less than maxQueueDelay looks like one that was full from the start, until the limit drains it.
func TestRandomLossKeepsALimitThatDrainsAShortQueue(t *testing.T) {
	firstLimit, lastLimit := measureLimitsUnderLoss(t, 30*time.Millisecond, 0)
	require.InDelta(t, firstLimit, lastLimit, 1)
}
