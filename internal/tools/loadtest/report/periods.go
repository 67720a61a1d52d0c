package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// maxPrintedPeriods limits the rows of the table of periods in a summary.
const maxPrintedPeriods = 60

// Period summarizes the joins and requests that began within checker.PeriodDuration from StartSeconds of the measured phase.
type Period struct {
	StartSeconds float64              `json:"start_seconds"`
	Join         distribution.Summary `json:"join_ms"`
	Ack          distribution.Summary `json:"ack_ms"`
}

// summarizePeriods returns the periods that have samples, in time order.
func summarizePeriods(samples checker.SamplesByPeriod) []Period {
	periods := []Period{} // [] in JSON, never null
	for _, index := range slices.Sorted(maps.Keys(samples)) {
		periods = append(periods, Period{
			StartSeconds: float64(index) * checker.PeriodDuration.Seconds(),
			Join:         distribution.Summarize(samples[index].Join), Ack: distribution.Summarize(samples[index].Ack),
		})
	}
	return periods
}

func writePeriods(text *strings.Builder, periods []Period) {
	const format = "%11v %7v %23s %9v %23s\n"
	formatTimes := func(s distribution.Summary) string { return fmt.Sprintf("%.0f/%.0f/%.0f", s.P50, s.P99, s.Max) }
	fmt.Fprintf(text, "\n"+format, "From second", "joins", "join p50/p99/max", "requests", "ack p50/p99/max")
	for _, period := range periods[:min(len(periods), maxPrintedPeriods)] {
		fmt.Fprintf(text, format, period.StartSeconds, period.Join.Count, formatTimes(period.Join), period.Ack.Count, formatTimes(period.Ack))
	}
	if omittedCount := len(periods) - maxPrintedPeriods; omittedCount > 0 {
		fmt.Fprintf(text, "  %d more periods are in the JSON report\n", omittedCount)
	}
}
