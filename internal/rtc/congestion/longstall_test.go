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

func TestProbeAfterAStallDoesNotFloodALimitedLink(t *testing.T) {
	for phase := range 30 {
		link := newLoadedLink(groupLoad, 1e6, 2*time.Second)
		link.runFor(10*time.Second + time.Duration(phase)*100*time.Millisecond)
		link.stalledUntil = link.now.Add(800 * time.Millisecond)
		for range 80 {
			link.runFor(100 * time.Millisecond)
			require.Less(t, link.idleAt.Sub(link.now), 400*time.Millisecond, "phase %d", phase)
		}
	}
}
