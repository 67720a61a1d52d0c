package result

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMarkdownHasOneTablePerScenario(t *testing.T) {
	runs := slices.Concat(
		newSeries("steady", RSFU, PacketsPerCPUSecond, 130_000, 110_000, 120_000),
		newSeries("crash", RSFU, RestoreP99, 200),
		newSeries("steady", "LiveKit a", PacketsPerCPUSecond, 24_000, 25_000, 20_000),
		markUnhealthy(newSeries("steady", "LiveKit b", PacketsPerCPUSecond, 30_000), 1),
		newSeries("crash", "LiveKit a", RestoreP99, 9000),
		newSeries("crash", "LiveKit b", RestoreP99, 5000),
	)
	assert.Equal(t, `### steady

| Median (range) | rsfu, n=3 | LiveKit a, n=3 | LiveKit b, n=1, unhealthy | Best healthy other | rsfu's advantage |
| --- | --- | --- | --- | --- | --- |
| Packets per CPU-second | 120,000 (110,000 to 130,000) | 24,000 (20,000 to 25,000) | 30,000 | LiveKit a | 5.00× |

- LiveKit b, round 1: overloaded

### crash

| Median (range) | rsfu, n=1 | LiveKit a, n=1 | LiveKit b, n=1 | Best healthy other | rsfu's advantage |
| --- | --- | --- | --- | --- | --- |
| Restore p99, ms | 200 | 9,000 | 5,000 | LiveKit b | 25.00× |
`, FormatMarkdown(runs))
}

func TestAdvantageCoversZeroAndWorseValues(t *testing.T) {
	for expected, loss := range map[string]struct{ rsfu, liveKit float64 }{
		"| 0.0000 | 0.0000 | LiveKit | 1.00× |": {0, 0},
		"| 0.0000 | 0.0100 | LiveKit | ∞ |":     {0, 0.01},
		"| 0.0100 | 0.0000 | LiveKit | 0.00× |": {0.01, 0},
		"| 0.0200 | 0.0100 | LiveKit | 0.50× |": {0.02, 0.01},
	} {
		runs := slices.Concat(newSeries("steady", RSFU, LossPercent, loss.rsfu), newSeries("steady", "LiveKit", LossPercent, loss.liveKit))
		assert.Contains(t, FormatMarkdown(runs), expected)
	}
}

func TestAdvantageNeedsBothServersHealthy(t *testing.T) {
	for unhealthyIndex, expected := range []string{"| 1.00 | 2.00 | LiveKit | n/a |", "| 1.00 | 2.00 | n/a | n/a |"} {
		runs := slices.Concat(newSeries("steady", RSFU, DelayP99, 1), newSeries("steady", "LiveKit", DelayP99, 2))
		runs[unhealthyIndex].AddProblem("overloaded")
		assert.Contains(t, FormatMarkdown(runs), expected)
	}
}

func TestUnrankedMetricHasNoAdvantage(t *testing.T) {
	runs := slices.Concat(newSeries("steady", RSFU, ClientCores, 1), newSeries("steady", "LiveKit", ClientCores, 2))
	assert.Contains(t, FormatMarkdown(runs), "| 1.00 | 2.00 |  |  |")
}
