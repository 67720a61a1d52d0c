package sim_test

import (
	"flag"
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var persistentSeedCount = flag.Uint64("persistent-seeds", 150, "number of seeds of TestRoomsAreServedWhileFaultsLast")

func TestRoomsAreServedWhileFaultsLast(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunPersistentFaults(*firstSeed, os.Stdout).Violation)
		return
	}
	var relayedMoveCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*persistentSeedCount; seed++ {
		group.Go(func() error {
			result := sim.RunPersistentFaults(seed, nil)
			if relayedMoveCount.Add(int64(result.Counts["handover requested: unreachable"])); result.Violation != nil || result.Counts["client served during a fault"] == 0 {
				t.Errorf("-trace-seed -first-seed %d: %v", seed, result.Violation)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, relayedMoveCount.Load(), "no mostly relayed room has moved")
}
