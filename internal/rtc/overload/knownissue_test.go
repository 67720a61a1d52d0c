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

// The link carries 35% of the output, which no reduction reaches. The controller waits for the reduction's effect anyway.
func TestKnownIssueReductionPostponesTheSheddingOfALargeExcess(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.followsReduction, node.linkCapacity.packets = true, 0.7*fullOutput.packets
	node.addSchool()
	node.runFor(600 * time.Millisecond)
	counts := node.runFor(600 * time.Millisecond)
	require.Zero(t, counts.shedTime)
	require.Greater(t, counts.getLoss(), 0.5)
}
