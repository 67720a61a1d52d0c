package sim_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

func TestSeedsKeepPromisesWithTheMovingTransport(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunWithMovingTransport(*firstSeed, os.Stdout).Violation)
		return
	}
	runSeeds(t, sim.RunWithMovingTransport, *seedCount/6, []string{
		"transports moved", "second links used", "transport moved", "transport moved by its media", "vote checked", "transport forfeited", "new SSRC requested",
		"claim: crash", "claim: suspected", "claim: handover", "claim: reclaim", "claim: evacuation",
		"packet checked during a move", "rollback",
	})
}
