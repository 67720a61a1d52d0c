package sim_test

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var messageSeedCount = flag.Uint64("message-seeds", 300, "number of seeds of TestMessagesKeepPromises")

func TestMessagesKeepPromises(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunWithMessages(*firstSeed, os.Stdout).Violation)
		return
	}
	runSeeds(t, sim.RunWithMessages, *messageSeedCount, []string{
		"message saved", "backend message saved", "private message skipped", "lossy message received", "history page checked", "segments read",
		"left: banned", "rejected: permission_denied", "log trimmed", "resume", "claim: crash", "stale write refused", "store: reply lost",
	})
}
