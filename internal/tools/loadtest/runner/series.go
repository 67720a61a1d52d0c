package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// RunSeries makes runCount runs with consecutive seeds from s.Seed, writes one line per run to output,
// and returns the pooled report. Each history is in a subdirectory seed-N. runCount must be positive,
// and with 1 the call equals Run. An incomplete run ends the series, and is pooled with those before it.
func RunSeries(ctx context.Context, s *scenario.Scenario, options Options, runCount int, output io.Writer) (report.Report, error) {
	if runCount == 1 {
		return Run(ctx, s, options)
	}
	var reports []report.Report
	for index := range int64(runCount) {
		seeded, runOptions := *s, options
		seeded.Seed += index
		if options.Remote != nil {
			// The sessions of the previous run have not expired yet.
			seeded.RoomPrefix += fmt.Sprintf("run%d-", index+1)
		}
		if options.HistoryDirectory != "" {
			runOptions.HistoryDirectory = filepath.Join(options.HistoryDirectory, fmt.Sprintf("seed-%d", seeded.Seed))
		}
		result, err := Run(ctx, &seeded, runOptions)
		if err != nil && !errors.Is(err, report.ErrIncomplete) {
			return report.Report{}, fmt.Errorf("seed %d: %w", seeded.Seed, err)
		}
		fmt.Fprintln(output, result.FormatLine())
		reports = append(reports, result)
		if err != nil {
			break
		}
	}
	pooled := report.PoolReports(reports)
	return pooled, pooled.GetFailure()
}
