package sim_test

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeedsKeepPromises")
	seedCount = flag.Uint64("seeds", 1200, "number of seeds of TestSeedsKeepPromises")
	trace     = flag.Bool("trace-seed", false, "run only -first-seed, and print every fault and message")
)

const maxReportedViolations = 50

// expectedCounts must all occur, or the run has not tested what it is for.
var expectedCounts = append(sim.ListFaultNames(),
	"claim: create", "claim: crash", "claim: lease_lapsed", "claim: isolated", "claim: unreachable", "claim: handover", "claim: orphan",
	"claim: rebalance", "claim: reclaim", "move succeeded", "move failed",
	"claim: suspected", "suspicion: silent", "suspicion: refused", "audio hedged", "standby activated", "packet checked during a move",
	"fault during a move", "packet checked after a mute", "stale write refused", "store: reply lost", "store: request landed late",
	"resume", "rollback", "log trimmed", "left: session_expired", "left: session_left", "room deleted", "room released",
	"left: session_removed", "rejected: muted_by_moderator", "rejected: rate_limited",
	"moderation: retry", "transport checked against a restriction", "webhook repeated",
	"standby checked", "retiring replica checked", "stream restored in a store outage",
	"tunnel opened", "media relayed", "stale transport without a permit", "moderation: unconfirmed",
)

func TestSeedsKeepPromises(t *testing.T) {
	if *trace {
		require.NoError(t, sim.Run(*firstSeed, os.Stdout).Violation)
		return
	}
	runSeeds(t, sim.Run, *seedCount, expectedCounts)
}

// runSeeds runs seedCount seeds from -first-seed.
func runSeeds(t *testing.T, run func(uint64, io.Writer) sim.Result, seedCount uint64, expectedCounts []string) {
	var mutex sync.Mutex
	counts, violationCount := map[string]int{}, 0
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		group.Go(func() error {
			result := run(seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				counts[name] += count
			}
			if result.Violation != nil {
				if violationCount++; violationCount <= maxReportedViolations {
					t.Errorf("-trace-seed -first-seed %d: %v", seed, result.Violation)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())

	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[name], name)
	}
	t.Logf("%d of %d seeds had a violation", violationCount, seedCount)
	for _, name := range expectedCounts {
		assert.Positive(t, counts[name], name)
	}
}

// In this seed, publications keep the target of a drain negotiating for over a second unless the owner holds them.
func TestPublishingDuringAPlannedMoveLosesNoPacket(t *testing.T) {
	require.NoError(t, sim.Run(3095499, nil).Violation)
}

func TestSameSeedGivesSameRun(t *testing.T) {
	digests := map[uint64]bool{}
	const count = 50
	for seed := range uint64(count) {
		digest := sim.Run(seed, nil).Digest
		require.Equal(t, digest, sim.Run(seed, nil).Digest, "seed %d", seed)
		digests[digest] = true
	}
	assert.Len(t, digests, count, "different seeds give different runs")
}
