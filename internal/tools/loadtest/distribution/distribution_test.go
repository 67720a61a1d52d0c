package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"pgregory.net/rapid"
)

func TestSummarizeUsesNearestRank(t *testing.T) {
	var samples []time.Duration
	for milliseconds := 200; milliseconds > 0; milliseconds-- {
		samples = append(samples, time.Duration(milliseconds)*time.Millisecond)
	}
	assert.Equal(t, Summary{Count: 200, P50: 100, P99: 198, Max: 200}, Summarize(samples))
	assert.Equal(t, Summary{Count: 1, P50: 200, P99: 200, Max: 200}, Summarize(samples[:1]))
	assert.Zero(t, Summarize(nil))
}

func TestMergedHistogramsApproximateExactSummary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			samples []time.Duration
			parts   [3]Histogram
			merged  Histogram
		)
		for index, sample := range rapid.SliceOf(rapid.Int64Range(0, int64(time.Hour))).Draw(t, "samples") {
			samples = append(samples, time.Duration(sample))
			parts[index%len(parts)].Add(time.Duration(sample))
		}
		for index := range parts {
			merged.Merge(&parts[index])
		}
		expected, actual := Summarize(samples), merged.Summarize()
		assert.Equal(t, expected.Count, actual.Count)
		assert.Equal(t, expected.Max, actual.Max)
		for _, pair := range [][2]float64{{expected.P50, actual.P50}, {expected.P99, actual.P99}} {
			assert.GreaterOrEqual(t, pair[1], pair[0])
			assert.LessOrEqual(t, pair[1], pair[0]*1.016)
		}
	})
}
