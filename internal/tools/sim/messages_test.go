package sim_test

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/sim"
)

var messageSeedCount = flag.Uint64("message-seeds", 300, "number of seeds of TestMessagesKeepPromises")

var attributeSeedCount = flag.Uint64("attribute-seeds", 150, "number of seeds of TestAttributesAndRecordersKeepPromises")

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

func TestAttributesAndRecordersKeepPromises(t *testing.T) {
	if *trace {
		require.NoError(t, sim.RunWithAttributes(*firstSeed, os.Stdout).Violation)
		return
	}
	runSeeds(t, sim.RunWithAttributes, *attributeSeedCount, []string{
		"attributes saved", "backend attributes saved", "rejected: permission_denied", "rejected: participant_not_found",
		"hidden event skipped", "refused: recorder_present", "left: room_empty", "log trimmed", "resume", "claim: crash", "store: reply lost",
	})
}
