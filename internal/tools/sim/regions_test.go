package sim_test

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var regionSeedCount = flag.Uint64("region-seeds", 100, "number of seeds of TestRoomsSurviveTheirRegionAndReturn")

func TestRoomsSurviveTheirRegionAndReturn(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunRegions(*firstSeed, os.Stdout).Violation)
		return
	}
	runSeeds(t, sim.RunRegions, *regionSeedCount, []string{
		"region fault: crash", "region fault: pause", "region fault: cut", "region fault with the leader",
		"claim: region_lost", "claim: return", "stream restored after the loss of a region",
	})
}
