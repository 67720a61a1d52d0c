package result

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// newSeries returns one healthy run for each value.
func newSeries(scenario, server string, metric Metric, values ...float64) (runs series) {
	for index, value := range values {
		runs = append(runs, Run{Round: index + 1, Scenario: scenario, Server: server, Measurement: Measurement{Values: map[Metric]float64{metric: value}}})
	}
	return runs
}

func markUnhealthy(runs series, runCount int) series {
	for index := range runCount {
		runs[index].AddProblem("overloaded")
	}
	return runs
}

func TestSpreadIsMedianAndRange(t *testing.T) {
	for expected, values := range map[spread][]float64{
		{median: 7, minimum: 7, maximum: 7}:  {7},
		{median: 2, minimum: 1, maximum: 90}: {90, 1, 2},
		{median: 3, minimum: 1, maximum: 90}: {4, 90, 1, 2},
	} {
		actual, found := newSeries("steady", RSFU, DelayP99, values...).computeSpread(DelayP99)
		assert.True(t, found)
		assert.Equal(t, expected, actual)
	}
}

func TestSpreadIncludesUnhealthyRunsAndOmitsFailedRuns(t *testing.T) {
	runs := append(markUnhealthy(newSeries("steady", RSFU, DelayP99, 500, 2, 4), 1), Run{})
	actual, _ := runs.computeSpread(DelayP99)
	assert.Equal(t, spread{median: 4, minimum: 2, maximum: 500}, actual)
	_, found := runs.computeSpread(RestoreP99)
	assert.False(t, found)
}

func TestHealthNeedsMajorityOfRuns(t *testing.T) {
	for unhealthyCount, expected := range []bool{true, true, false, false} {
		runs := markUnhealthy(newSeries("steady", RSFU, DelayP99, 1, 2, 3, 4), unhealthyCount)
		assert.Equal(t, expected, runs.isHealthy(), "%d of 4 runs are unhealthy", unhealthyCount)
	}
}

func TestBestCandidateIsHealthyAndFollowsRanking(t *testing.T) {
	candidates := []series{
		markUnhealthy(newSeries("steady", "lowest", DelayP99, 1), 1),
		newSeries("steady", "middle", DelayP99, 0, 3, 100),
		newSeries("steady", "low", DelayP99, 2),
		newSeries("steady", "high", DelayP99, 4),
		markUnhealthy(newSeries("steady", "highest", DelayP99, 5), 1),
	}
	for order, expected := range map[ranking]string{lowerIsBetter: "low", higherIsBetter: "high"} {
		best, _ := row{metric: DelayP99, ranking: order}.findBest(candidates)
		assert.Equal(t, expected, best.getServer())
	}
}
