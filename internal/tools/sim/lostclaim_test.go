package sim_test

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var lostClaimSeedCount = flag.Uint64("lost-claim-seeds", 30, "number of seeds of TestMediaFlowsAfterALostClaimReply")

func TestMediaFlowsAfterALostClaimReply(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunLostClaimReply(*firstSeed, os.Stdout).Violation)
		return
	}
	for seed := *firstSeed; seed < *firstSeed+*lostClaimSeedCount; seed++ {
		result := sim.RunLostClaimReply(seed, nil)
		assert.NoError(t, result.Violation, "-trace-seed -first-seed %d", seed)
		assert.Positive(t, result.Counts["claim reply lost"], "-trace-seed -first-seed %d", seed)
	}
}
