package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Check 8 of a load test allows 21 s of pauses. The budget does not remember where the node last fell behind, so it returns
// to that level whenever the node has spare time for a few seconds.
func TestKnownIssueFluctuatingOverloadPausesVideoRepeatedly(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	var shedTime time.Duration
	for range 6 {
		node.cpuPacketRate = 0.7 * fullOutput.packets
		shedTime += node.runFor(2 * time.Second).shedTime
		node.cpuPacketRate = 1.5 * fullOutput.packets
		shedTime += node.runFor(4 * time.Second).shedTime
	}
	_, _, maxCount := countPauses(node.rooms)
	require.GreaterOrEqual(t, maxCount, 5)
	require.Greater(t, shedTime, 21*time.Second)
}
