package report

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// buildSeries returns one sample per second for one node, with the given peer bytes in each second.
func buildSeries(peerByteCounts ...float64) []ClusterSample {
	series := []ClusterSample{{Nodes: make([]NodeSample, 1)}}
	for index, byteCount := range peerByteCounts {
		series = append(series, ClusterSample{
			Seconds: float64(index + 1), Nodes: make([]NodeSample, 1), Counters: map[string]float64{PeerBytes: series[index].Counters[PeerBytes] + byteCount},
		})
	}
	return series
}

func TestClusterIsSteadyAfterItsLastUnsteadyInterval(t *testing.T) {
	faults := &FaultPeriod{Start: 2, End: 3.5}
	for name, test := range map[string]struct {
		change   func(series []ClusterSample)
		expected *float64
	}{
		"bytes":                    {func([]ClusterSample) {}, new(2.5)},
		"disconnected client":      {func(series []ClusterSample) { series[7].Disconnected = 1 }, new(3.5)},
		"move in the last seconds": {func(series []ClusterSample) { series[8].MovesByReason = map[string]int{"suspected": 1} }, nil},
	} {
		series := buildSeries(80e3, 120e3, 900e3, 900e3, 100e3, 300e3, 180e3, 100e3)
		test.change(series)
		coordination := SummarizeCoordination(series, faults)
		assert.Equal(t, []*float64{test.expected}, coordination.SteadyAfter, name)
		assert.Equal(t, CounterRate{Total: 2680e3, Steady: 100e3, Peak: 900e3}, coordination.Counters[PeerBytes], name)
	}
}

func TestSteadyDelayNeedsAFaultABaselineAndALaterSample(t *testing.T) {
	series := buildSeries(100, 100, 100)
	assert.Empty(t, SummarizeCoordination(series, nil).SteadyAfter)
	assert.Empty(t, SummarizeCoordination(series, &FaultPeriod{Start: 0.5, End: 1}).SteadyAfter)
	assert.Equal(t, []*float64{nil}, SummarizeCoordination(series, &FaultPeriod{Start: 1, End: 3}).SteadyAfter)
	assert.Equal(t, []*float64{new(0.0)}, SummarizeCoordination(series, &FaultPeriod{Start: 1, End: 1.5}).SteadyAfter)
}

func TestPooledCoordinationSumsCountsAndListsEachRun(t *testing.T) {
	var pooled Coordination
	for _, lastByteCount := range []float64{1e3, 500e3} {
		series := buildSeries(1e3, 1e3, lastByteCount)
		series[2].MovesByReason, series[3].MovesByReason = map[string]int{"crash": 2}, map[string]int{"crash": 2}
		pooled.addCoordination(SummarizeCoordination(series, &FaultPeriod{Start: 1, End: 1}))
	}
	var text strings.Builder
	pooled.writeCoordination(&text)
	assert.Regexp(t, `peer kB +505 +1 +500\nMoves: 4 crash\n.* steady again 1.0 s after .*\n.* not steady`, text.String())
}
