package gcpolicy

import (
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func readPercent() int {
	synctest.Wait()
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func TestTargetRisesOnlyDuringABurst(t *testing.T) {
	t.Setenv("GOGC", "")
	synctest.Test(t, func(t *testing.T) {
		policy := New()
		go policy.Run(t.Context())
		require.Equal(t, steadyPercent, readPercent())
		policy.ReportBurst()
		require.Equal(t, burstPercent, readPercent())
		time.Sleep(burstDuration)
		require.Equal(t, steadyPercent, readPercent())
	})
}

func TestVariableOverridesThePolicy(t *testing.T) {
	t.Setenv("GOGC", "100")
	synctest.Test(t, func(t *testing.T) {
		expected := readPercent()
		go New().Run(t.Context())
		require.Equal(t, expected, readPercent())
	})
}
