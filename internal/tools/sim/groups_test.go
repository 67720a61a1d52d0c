package sim_test

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var groupSeedCount = flag.Uint64("group-seeds", 100, "number of seeds with breakout groups")

func TestConfirmedGroupsHoldOnEveryReplica(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunWithGroups(*firstSeed, os.Stdout).Violation)
		return
	}
	runSeeds(t, sim.RunWithGroups, *groupSeedCount, []string{
		"downlink checked against the groups", "standby checked", "retiring replica checked", "moderation: unconfirmed", "resume", "claim: crash",
	})
}
