package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

func TestRemotePartnersCoverTheOtherRegionEvenly(t *testing.T) {
	for _, sizes := range [][2]int{{20, 20}, {6, 18}, {18, 6}} {
		regions, keys := map[string]string{}, [2][]string{}
		for region, size := range sizes {
			for index := range size {
				key := fmt.Sprint("ws://node-", region, "-", index)
				regions[key], keys[region] = fmt.Sprint(region), append(keys[region], key)
			}
		}
		counts := map[string]int{}
		for _, self := range keys[0] {
			for _, partner := range health.SelectRemotePartners(health.NewRing(regions), self, keys[1], func(key string) string { return key }, sizes[0]) {
				counts[partner]++
			}
		}
		for _, key := range keys[1] {
			require.Equal(t, max(2, 2*sizes[0]/sizes[1]), counts[key], "sizes %v", sizes)
		}
	}
}

func TestRoundTripIsTheLowestRecentOneAndIsReportedOnlyWhenItChanges(t *testing.T) {
	detector, now := health.NewDetector("self"), time.Minute
	detector.SetMembers([]health.Member{{Incarnation: "remote", IsPartner: true, IsRemote: true}, {Incarnation: "local", IsPartner: true}})
	// Nine of ten echoes wait in a queue for 300 ms more.
	measure := func(roundTrip time.Duration) (results []time.Duration) {
		for index := range 3 * time.Second / health.Interval {
			now += health.Interval
			echo := health.Report{Node: health.ComputeNodeID("self"), Timestamp: now - roundTrip - min(index%10, 1)*300*time.Millisecond}
			for _, event := range detector.Step(now, []health.Heartbeat{
				{Sender: health.ComputeNodeID("remote"), Timestamp: now, Reports: []health.Report{echo}},
				{Sender: health.ComputeNodeID("local"), Timestamp: now, Reports: []health.Report{echo}},
			}) {
				if event.Verdict == health.Measured {
					results = append(results, event.RoundTrip)
				}
			}
		}
		return results
	}
	require.Equal(t, []time.Duration{80 * time.Millisecond}, measure(80*time.Millisecond))
	require.Empty(t, measure(100*time.Millisecond))
	require.Equal(t, []time.Duration{150 * time.Millisecond}, measure(150*time.Millisecond))
}
