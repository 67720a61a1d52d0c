package sim_test

import (
	"flag"
	"io"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

const (
	defaultOverlapSeedCount = 150
	// maxOverlapGapMilliseconds applies to the default seeds. About one other seed in 5,000 exceeds it (known issue O42).
	maxOverlapGapMilliseconds = 12_000
)

var overlapSeedCount = flag.Uint64("overlap-seeds", defaultOverlapSeedCount, "number of seeds of TestRoomsAreServedSoonAfterOverlappingFaults")

func TestRoomsAreServedSoonAfterOverlappingFaults(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunOverlappingFaults(*firstSeed, os.Stdout).Violation)
		return
	}
	var mutex sync.Mutex
	var gaps []int
	runSeeds(t, func(seed uint64, trace io.Writer) sim.Result {
		result := sim.RunOverlappingFaults(seed, trace)
		if seed <= defaultOverlapSeedCount {
			for _, name := range []string{"milliseconds without an owner", "milliseconds without media"} {
				assert.LessOrEqual(t, result.Counts[name], maxOverlapGapMilliseconds, "%s in seed %d", name, seed)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		gaps = append(gaps, result.Counts["milliseconds without an owner"])
		return result
	}, *overlapSeedCount, []string{"tunnel opened", "claim: isolated", "claim: unreachable"})
	slices.Sort(gaps)
	getPercentile := func(percent int) int { return gaps[(len(gaps)-1)*percent/100] }
	t.Logf("longest time without an owner: p50 %d ms, p90 %d ms, p99 %d ms, max %d ms", getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100))
	require.Less(t, getPercentile(90), 5000, "p90 must meet the restore deadline of check 3")
	require.Less(t, getPercentile(97), 7500)
}
