package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A planned move drops no packet, so a frame that follows a silence of over reorderTimeout is numbered after newer ones.
func TestKnownIssueLateFrameOfAPlannedMoveIsOutOfOrder(t *testing.T) {
	frameIndexes, _ := playPlannedMove(t, []frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {1000, 2, 50}, {1010, 1, 2}}, nil)
	require.Equal(t, []int{0, 1, 3, 50, 2}, frameIndexes)
}

// The previous node has closed the picture ids of two withheld frames, which the timestamps would allow as late ones.
func TestKnownIssueShortEarlierPauseDelaysAPlannedMove(t *testing.T) {
	getPictureID := func(frameIndex int) int { return min(frameIndex/2, 1) + 3*(frameIndex/4) }
	_, milliseconds := playPlannedMove(t, []frameArrival{{0, 1, 0}, {40, 1, 2}, {80, 2, 4}}, getPictureID)
	require.Equal(t, []int{0, 40, 330}, milliseconds)
}

// The previous node's late frames have used the timestamps that the next node's keyframe would get by its arrival.
func TestKnownIssueVideoOfAnotherClockLeadsAfterAMoveToAFasterPath(t *testing.T) {
	require.Equal(t, []int{0, 90, 50, 10, 0}, measureVideoLeads(t, []int{130, 0, 0, 0, 0}))
}
