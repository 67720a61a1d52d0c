package loadtool

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/bench/livekit/internal/result"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/protocol"
)

func parseReport(t *testing.T, content string) (parsed *report.Report) {
	require.NoError(t, json.Unmarshal([]byte(content), &parsed))
	return parsed
}

func TestReportWithoutFaultIsSteadyState(t *testing.T) {
	measurement := convertReport(parseReport(t, `{"participants": 2, "measured_seconds": 10, "packets_delivered": 9990, "packets_lost": 4, "packets_paused": 6,
		"node_cpu_seconds": 5, "store_cpu_seconds": 1, "client_cpu_seconds": 20, "node_peak_rss_bytes": 1048576, "delay_ms": {"p50": 1, "p99": 3}}`), 0)
	assert.Equal(t, result.Measurement{Values: map[result.Metric]float64{
		result.PacketsPerCPUSecond: 1998, result.LossPercent: 0.1, result.DelayP50: 1, result.DelayP99: 3, result.MiBPerParticipant: 0.5,
		result.PacketsPerSecond: 999, result.ServerCores: 0.5, result.StoreCores: 0.1, result.ClientCores: 2,
		result.PacketsPerTotalCPUSecond: 1665, result.TotalMiB: 1,
	}}, measurement)
}

func TestCrashReportKeepsViolationsAndWarnings(t *testing.T) {
	measurement := convertReport(parseReport(t, `{"restore_ms": {"kill_node": {"count": 2, "p99": 80}},
		"checks": [{"violations": 2}], "warnings": ["the rooms did not settle"]}`), 3)
	assert.EqualValues(t, 80, measurement.Values[result.RestoreP99])
	assert.EqualValues(t, 3, measurement.Values[result.LeftEvents])
	assert.Equal(t, []string{"the checks found 2 violations", "the rooms did not settle"}, measurement.Problems)
}

func TestLeftEventsCountUntilQuietPeriodEnds(t *testing.T) {
	directory, now := t.TempDir(), history.Time(0)
	recorder, err := history.CreateWithClock(directory, history.Settings{ResumeWindow: time.Minute}, func() history.Time {
		now += history.MinQuietPeriod
		return now
	})
	require.NoError(t, err)
	client := recorder.AddClient("room", history.ClientInfo{Identity: "alice"})
	for _, phase := range []history.Phase{history.MeasureStart, history.MeasureEnd, history.QuietStart, history.QuietEnd} {
		recorder.MarkPhase(phase)
		client.RecordApplied(protocol.Event{Type: protocol.EventJoined, Identity: "bob"})
		client.RecordApplied(protocol.Event{Type: protocol.EventLeft, Identity: "bob"})
	}
	require.NoError(t, recorder.Close())

	count, err := countLeftEvents(directory)
	require.NoError(t, err)
	assert.Equal(t, 3, count)
}
