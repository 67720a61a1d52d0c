package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startPacketLimitedSchool returns a node whose publishers follow it, and whose link ends at capacityShare of its output.
func startPacketLimitedSchool(capacityShare float64) *modelNode {
	node, fullOutput := startSchool()
	node.followsReduction, node.followsPacketTime = true, true
	node.linkCapacity.packets, node.maxQueueDelay = capacityShare*fullOutput.packets, 10*time.Millisecond
	return node
}

// A reduction of the cameras alone leaves more packets than that.
func TestLinkForHalfOfThePacketsPausesNothing(t *testing.T) {
	t.Parallel()
	assert.Zero(t, startPacketLimitedSchool(0.55).runFor(30*time.Second).shedTime)
	node := startPacketLimitedSchool(0.55)
	node.followsPacketTime = false
	assert.Positive(t, node.runFor(30*time.Second).shedTime)
}

func TestFullLinkReportsTheLoadThatItCarriesWithLongPackets(t *testing.T) {
	t.Parallel()
	const capacityShare = 0.6
	node := startPacketLimitedSchool(capacityShare)
	fullPacketRate := node.linkCapacity.packets / capacityShare
	node.runFor(40 * time.Second)
	status := node.controller.GetStatus()
	assert.Equal(t, Link, status.Cause)
	assert.InDelta(t, 0.9, status.LinkPacketRate/fullPacketRate, 0.1)
}

func TestShortPacketsAreTriedRarelyWhileTheLinkLacksCapacity(t *testing.T) {
	t.Parallel()
	node := startPacketLimitedSchool(1.6)
	node.addSchool()
	node.runFor(30 * time.Second)
	counts := node.runFor(2 * time.Minute)
	assert.Zero(t, counts.shedTime)
	assert.Less(t, counts.getLoss(), 0.001)
	assert.Less(t, counts.reducedTime, 20*time.Second)
}

func TestShortPacketsReturnSoonAfterInheritedRoomsHaveLeft(t *testing.T) {
	t.Parallel()
	node := startPacketLimitedSchool(1.6)
	inherited := node.addSchool()
	node.runFor(15 * time.Second)
	require.Positive(t, node.directive.LongPacketShare)
	removeRooms(inherited)
	node.runFor(10 * time.Second)
	assert.Zero(t, node.directive.Reduction)
}

func TestShortPacketsReturnOnceTheLinkHasGrown(t *testing.T) {
	t.Parallel()
	node := startPacketLimitedSchool(0.8)
	node.runFor(30 * time.Second)
	require.Positive(t, node.directive.LongPacketShare)
	node.linkCapacity.packets *= 2
	node.runFor(3 * maxTrialInterval)
	assert.Zero(t, node.directive.Reduction)
}

func TestNodeWithFewPacketsAsksForNoLongOnes(t *testing.T) {
	var governor reductionGovernor
	governor.update(startTime, heavyPressure, minLongPacketRate-1, 0)
	assert.Equal(t, Reduction{VideoReduction: 0.6}, governor.getReduction())
}

func TestLongPacketShareSelectsThatShareOfConsecutiveRooms(t *testing.T) {
	for _, step := range reductionSteps {
		askedCount := 0
		for roomID := range uint64(100) {
			if step.AsksForLongPackets(roomID) {
				askedCount++
			}
		}
		assert.InDelta(t, 100*step.LongPacketShare, askedCount, 2)
	}
}
