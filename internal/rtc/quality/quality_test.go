package quality

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	fairUplink = Sample{Uplink: Loss{LostCount: 4, ReceivedCount: 96}}
	poorUplink = Sample{Uplink: Loss{LostCount: 20, ReceivedCount: 80}}
	slowPath   = Sample{RoundTripTime: 500 * time.Millisecond}
)

// rateSamples returns the level and the cause after each sample.
func rateSamples(samples ...Sample) (ratings []string) {
	var meter Meter
	for _, sample := range samples {
		described := meter.AddSample(sample).Describe("")
		ratings = append(ratings, string(described.Level)+":"+string(described.Cause))
	}
	return ratings
}

func TestLevelAndCauseOfALastingCondition(t *testing.T) {
	for _, test := range []struct {
		expected string
		sample   Sample
	}{
		{"good:", Sample{Uplink: Loss{2, 198}, Downlink: Loss{1, 4}, RoundTripTime: 300 * time.Millisecond, VideoCount: 3}},
		{"good:", Sample{LacksBandwidth: true}},
		{"fair:uplink_loss", fairUplink},
		{"poor:downlink_loss", Sample{Uplink: fairUplink.Uplink, Downlink: poorUplink.Uplink}},
		{"fair:latency", slowPath},
		{"poor:latency", Sample{RoundTripTime: time.Second}},
		{"fair:downlink_bandwidth", Sample{VideoCount: 1, LacksBandwidth: true, Downlink: fairUplink.Uplink}},
		{"fair:downlink_bandwidth", Sample{VideoCount: 4, PausedCount: 2, LacksBandwidth: true}},
		{"poor:downlink_bandwidth", Sample{VideoCount: 4, PausedCount: 3, LacksBandwidth: true}},
		{"fair:server_load", Sample{VideoCount: 1, LacksNodeCapacity: true}},
		{"poor:server_load", Sample{HasPausedAudio: true, LacksNodeCapacity: true}},
	} {
		require.Equal(t, []string{"good:", test.expected}, rateSamples(test.sample, test.sample), "%+v", test.sample)
	}
}

func TestRatingFallsAfterTwoSamplesAndRisesAfterThree(t *testing.T) {
	require.Equal(t, []string{"good:", "good:", "good:", "good:"}, rateSamples(poorUplink, Sample{}, poorUplink, Sample{}))
	require.Equal(t,
		[]string{"good:", "fair:uplink_loss", "poor:uplink_loss", "poor:uplink_loss", "poor:uplink_loss", "fair:uplink_loss", "good:"},
		rateSamples(fairUplink, poorUplink, poorUplink, fairUplink, Sample{}, Sample{}, Sample{}))
}

func TestCauseChangesOnlyOnceItLasts(t *testing.T) {
	ratings := rateSamples(fairUplink, fairUplink, slowPath, fairUplink, slowPath, slowPath, slowPath)
	require.Equal(t, []string{"fair:uplink_loss", "fair:latency"}, ratings[5:])
}
