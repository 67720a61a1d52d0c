package watchdog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnfinishedWorkIsStuck(t *testing.T) {
	var watchdog Watchdog
	watchdog.AddProbe("idle")
	busy, stuck := watchdog.AddProbe("busy"), watchdog.AddProbe("stuck")
	busy.Begin()
	checkWhileBusy := func() string {
		busy.End()
		busy.Begin()
		return watchdog.checkProbes()
	}
	for _, finishWork := range []func(){stuck.End, stuck.Close} {
		stuck.Begin()
		for range stuckCheckCount {
			require.Empty(t, checkWhileBusy())
		}
		require.Equal(t, "stuck", checkWhileBusy())
		finishWork()
		for range 2 * stuckCheckCount {
			require.Empty(t, checkWhileBusy())
		}
	}
}

func TestLongWorkThatMakesProgressIsNotStuck(t *testing.T) {
	var watchdog Watchdog
	probe := watchdog.AddProbe("slow")
	probe.Begin()
	for range 2 * stuckCheckCount {
		probe.RecordProgress()
		require.Empty(t, watchdog.checkProbes())
	}
}

func TestSeparateProbeIsReportedOnlyToItsOwnCallback(t *testing.T) {
	var watchdog Watchdog
	var reports []bool
	watchdog.AddSeparateProbe(func(isFirstReport bool) { reports = append(reports, isFirstReport) }).Begin()
	for range stuckCheckCount + 2 {
		require.Empty(t, watchdog.checkProbes())
	}
	require.Equal(t, []bool{true, false}, reports)
}
