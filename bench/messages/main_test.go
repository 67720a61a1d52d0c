package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestBenchmarkRuns(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), options{
		Binary:   clustertest.BuildBinary(t),
		Duration: 200 * time.Millisecond, Participants: 2, DurableRate: 50, LossyRate: 10, HistorySize: 20, DataBytes: 60, Repeats: 1,
	}, &output))
	require.Regexp(t, `(?s)acknowledged .*\(10 samples\).* of 20\n.*lossy.* of 4\n.*read 20 or more.*exported.*ban beside a flood.*takeover with 20 .*has [1-9]\S* full segments`+
		`.*one hand.*every hand.*32 KiB.*at their limits.*flood of attribute changes.*groups of 4: confirmed`, output.String())
}
