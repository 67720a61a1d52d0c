package result

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

func newSteadyStateAtLimits() SteadyState {
	return SteadyState{
		ParticipantCount: 4, Duration: 10 * time.Second, PacketsDelivered: 9990, PacketsLost: 10,
		ServerCPUSeconds: 5, StoreCPUSeconds: 1, ClientCPUSeconds: 20, PeakRSSBytes: 10 << 20, StoreRSSBytes: 2 << 20,
		Delay: distribution.Summary{P50: 1, P99: 100}, PacingLag: distribution.Summary{P99: 20},
	}
}

func TestSteadyStateDerivesMetrics(t *testing.T) {
	assert.Equal(t, Measurement{Values: map[Metric]float64{
		PacketsPerCPUSecond: 1998, LossPercent: 0.1, DelayP50: 1, DelayP99: 100, MiBPerParticipant: 2.5,
		PacketsPerSecond: 999, ServerCores: 0.5, StoreCores: 0.1, ClientCores: 2, PacketsPerTotalCPUSecond: 1665, TotalMiB: 12,
	}}, newSteadyStateAtLimits().Summarize())
}

func TestSteadyStateBeyondLimitIsUnhealthy(t *testing.T) {
	for expected, modify := range map[string]func(*SteadyState){
		"loss is 0.11%, expected at most 0.1%":                                       func(s *SteadyState) { s.PacketsLost++ },
		"delay p99 is 101 ms, expected at most 100 ms":                               func(s *SteadyState) { s.Delay.P99++ },
		"pacing lag p99 is 21 ms, expected at most 20 ms":                            func(s *SteadyState) { s.PacingLag.P99++ },
		"0 packets were delivered in 5 CPU-seconds, expected both to be positive":    func(s *SteadyState) { s.PacketsDelivered = 0 },
		"9990 packets were delivered in 0 CPU-seconds, expected both to be positive": func(s *SteadyState) { s.ServerCPUSeconds = 0 },
	} {
		state := newSteadyStateAtLimits()
		modify(&state)
		assert.Equal(t, []string{expected}, state.Summarize().Problems)
	}
}

func TestCrashIsHealthyOnlyIfEveryoneIsRestored(t *testing.T) {
	crash := Crash{Restore: distribution.Summary{Count: 9, P50: 1, P99: 2, Max: 3}, LeftEventCount: 4}
	assert.Equal(t, Measurement{Values: map[Metric]float64{RestoreP50: 1, RestoreP99: 2, RestoreMax: 3, LeftEvents: 4, Unrecovered: 0}}, crash.Summarize())

	crash.UnrecoveredCount = 2
	assert.Equal(t, []string{"9 participants were restored and 2 were not"}, crash.Summarize().Problems)
}

func TestCrashWithoutSamplesHasNoRestoreTime(t *testing.T) {
	measurement := Crash{}.Summarize()
	assert.NotContains(t, measurement.Values, RestoreP99)
	assert.NotEmpty(t, measurement.Problems)
}
