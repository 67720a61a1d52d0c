// Package promises_test runs real nodes and store members under load and overlapping faults, records
// what their clients observe, and checks that record against each promise. See README.md.
package promises_test

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/tests/promises/checker"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

var (
	seed             = flag.Uint64("seed", 1, "seed of the workload and the faults")
	duration         = flag.Duration("duration", 36*time.Second, "time in which changes and faults start")
	nodeCount        = flag.Int("nodes", 3, "number of nodes, at least 3")
	memberCount      = flag.Int("members", 3, "number of store members: 3 or 5")
	roomCount        = flag.Int("rooms", 3, "number of rooms with participants")
	largestRoomSize  = flag.Int("largest-room", 6, "participants in the largest room; the nth room has an nth of them, and at least 3")
	faultPattern     = flag.String("faults", "", "regular expression that selects the kinds of fault (default: all)")
	binaryPath       = flag.String("binary", "", "rsfu executable (default: built from this checkout)")
	outputDirectory  = flag.String("output-directory", "", "directory that keeps the logs and history.json.gz (default: a temporary one)")
	savedHistoryPath = flag.String("history", "", "check this history.json.gz instead of running a cluster")
)

// maxListedViolations applies to each promise.
const maxListedViolations = 8

func TestPromisesHoldUnderFaults(t *testing.T) {
	var record *history.History
	if *savedHistoryPath != "" {
		record = loadHistory(t, *savedHistoryPath)
	} else {
		record = startRun(t).recordHistory()
		if *outputDirectory != "" {
			saveHistory(t, filepath.Join(*outputDirectory, "history.json.gz"), record)
		}
	}
	result := checker.CheckHistory(record)
	for _, fault := range record.Faults {
		t.Logf("fault %.2fs to %.2fs: %s %v", fault.Start.Seconds(), fault.End.Seconds(), fault.Kind, slices.Concat(fault.Nodes, fault.Members))
	}
	reportResult(t, result)
	for _, promise := range []checker.Promise{
		checker.Resume, checker.GaplessEvents, checker.ExactlyOnce, checker.Durability, checker.SingleOrder, checker.SingleOwner, checker.Fencing,
		checker.OfferOutcome, checker.RequestOutcome, checker.PacketIntegrity, checker.PacketPrivacy, checker.Moderation, checker.Webhooks,
	} {
		require.NotZero(t, result.CaseCounts[promise], "the run did not test %s", promise)
	}
}

func reportResult(t *testing.T, result checker.Result) {
	slices.SortStableFunc(result.Violations, func(a, b checker.Violation) int { return cmp.Compare(a.At, b.At) })
	violationCounts := map[checker.Promise]int{}
	for _, violation := range result.Violations {
		if violationCounts[violation.Promise]++; violationCounts[violation.Promise] <= maxListedViolations {
			t.Errorf("violation of %v", violation)
		}
	}
	for _, promise := range slices.Sorted(maps.Keys(violationCounts)) {
		t.Logf("%d violations of %s", violationCounts[promise], promise)
	}
	t.Logf("cases: %v", result.CaseCounts)
	t.Logf("totals: %v", result.Totals)
}

func saveHistory(t *testing.T, path string, record *history.History) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	compressed := gzip.NewWriter(file)
	require.NoError(t, json.NewEncoder(compressed).Encode(record))
	require.NoError(t, compressed.Close())
}

func loadHistory(t *testing.T, path string) (record *history.History) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(decompressed).Decode(&record))
	return record
}
