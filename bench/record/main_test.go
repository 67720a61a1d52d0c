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
		Binary: clustertest.BuildBinary(t), Lessons: 2, Participants: 1, Height: 72, Kbps: 50, Duration: 100 * time.Millisecond,
	}, &output))
	require.Regexp(t, `(?s)is recorded: .*\(2 samples\).*2 lessons of 1: .*decoded [1-9]\d* of`, output.String())
}
