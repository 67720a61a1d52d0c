package runner

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
)

func scrapeNode(t *testing.T, pid, byteCount, crashCount, fastStepCount, slowStepCount int) *scrape {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `# TYPE rsfu_peer_sent_bytes_total counter
rsfu_peer_sent_bytes_total %d
# TYPE rsfu_room_claims_total counter
rsfu_room_claims_total{reason="crash"} %d
rsfu_room_claims_total{reason="create"} %[2]d
# TYPE rsfu_agent_step_duration_seconds histogram
rsfu_agent_step_duration_seconds_bucket{le="0.001"} %d
rsfu_agent_step_duration_seconds_bucket{le="0.1"} %d
rsfu_agent_step_duration_seconds_bucket{le="+Inf"} %[4]d
`, byteCount, crashCount, fastStepCount, fastStepCount+slowStepCount)
	}))
	defer server.Close()
	fetched := fetchMetrics(t.Context(), server.URL, pid)
	require.NotNil(t, fetched)
	return fetched
}

func TestMetricTotalsStartAtZeroAndSurviveARestart(t *testing.T) {
	var totals metricTotals
	for index, step := range []struct {
		current     *scrape
		byteCount   float64
		moves       map[string]int
		longestStep float64
	}{
		{scrapeNode(t, 7, 1000, 5, 10, 1), 0, map[string]int{}, 0},
		{scrapeNode(t, 7, 1300, 7, 20, 1), 300, map[string]int{"crash": 2}, 1},
		{nil, 300, map[string]int{"crash": 2}, 0},
		{scrapeNode(t, 8, 2000, 1, 20, 1), 2300, map[string]int{"crash": 3}, 100},
	} {
		var sample report.ClusterSample
		totals.addScrapes([]*scrape{step.current}, &sample)
		assert.Equal(t, report.ClusterSample{
			Counters: map[string]float64{report.PeerBytes: step.byteCount}, MovesByReason: step.moves, LongestAgentStep: step.longestStep,
		}, sample, "sample %d", index)
	}
}
