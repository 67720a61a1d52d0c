package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A starved receiver stalls once, and then falls further behind because it reads only one burst per time slice.
func TestSlowRecoveryFromALongStallIsNoCongestion(t *testing.T) {
	const (
		packetInterval, stallDuration, sliceInterval = 2 * time.Millisecond, 700 * time.Millisecond, 120 * time.Millisecond
		stallIndex, packetsPerSlice, sliceCount      = 500, 40, 4
	)
	var d detector
	for index := range stallIndex + sliceCount*packetsPerSlice {
		sentAt := time.Duration(index) * packetInterval
		report := packetReport{arrivalTime: sentAt}
		if index >= stallIndex {
			report.arrivalTime = stallIndex*packetInterval + stallDuration + time.Duration((index-stallIndex)/packetsPerSlice)*sliceInterval
		}
		_, isCongested := d.addReport(startTime.Add(report.arrivalTime), sentPacket{wrapTime(sentAt), audioBytes}, report, false)
		require.False(t, isCongested, "packet sent at %s", sentAt)
	}
}

func TestShedderRecoversQuicklyUnlessTheOverloadReturns(t *testing.T) {
	var shedder Shedder
	now := startTime
	measureRecoveryTime := func() time.Duration {
		for shedder.LimitCount(24) > 0 {
			now = now.Add(300 * time.Millisecond)
			shedder.RecordBatch(now, 300*time.Millisecond)
		}
		shedAt := now
		for shedder.LimitCount(24) < 24 {
			now = now.Add(5 * time.Millisecond)
			shedder.RecordBatch(now, 5*time.Millisecond)
		}
		return now.Sub(shedAt).Round(time.Second)
	}
	require.Equal(t, 5*time.Second, measureRecoveryTime())
	require.Equal(t, 20*time.Second, measureRecoveryTime())
	now = now.Add(time.Minute)
	require.Equal(t, 5*time.Second, measureRecoveryTime())
}

func TestProbeAfterAStallDoesNotFloodALimitedLink(t *testing.T) {
	for phase := range 10 {
		link := newLoadedLink(groupLoad, 1e6, 2*time.Second)
		link.runFor(10*time.Second + time.Duration(phase)*200*time.Millisecond)
		link.stalledUntil = link.now.Add(800 * time.Millisecond)
		for range 80 {
			link.runFor(100 * time.Millisecond)
			require.Less(t, link.idleAt.Sub(link.now), 400*time.Millisecond, "phase %d", phase)
		}
	}
}
