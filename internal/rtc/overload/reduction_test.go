package overload

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFullLinkLowersTheCamerasAndPausesNothing(t *testing.T) {
	t.Parallel()
	for _, capacityShare := range []float64{0.75, 0.8, 0.9} {
		node, fullOutput := startSchool()
		node.followsReduction, node.linkCapacity.packets, node.maxQueueDelay = true, capacityShare*fullOutput.packets, 10*time.Millisecond
		counts := node.runFor(5 * time.Second)
		require.Zero(t, counts.shedTime+counts.overloadTime, "%v of the output", capacityShare)
		counts = node.runFor(25 * time.Second)
		assert.Zero(t, counts.shedTime, "%v of the output", capacityShare)
		assert.Less(t, counts.getLoss(), 0.025, "%v of the output", capacityShare)
		status := node.controller.GetStatus()
		assert.Equal(t, Link, status.Cause, "the cluster must learn of a lasting reduction")
		assert.InDelta(t, 0.9, status.LinkPacketRate/node.linkCapacity.packets, 0.2)

		node.linkCapacity.packets = math.Inf(1)
		node.runFor(9 * time.Second)
		assert.Equal(t, Status{}, node.controller.GetStatus())
	}
}

func TestLackOfCPUTimeLowersTheCamerasAndPausesNothing(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.followsReduction, node.cpuPacketRate, node.maxBatchDuration = true, 0.85*fullOutput.packets, 40*time.Millisecond
	counts := node.runFor(30 * time.Second)
	assert.Zero(t, counts.shedTime)
	assert.Positive(t, counts.reducedTime)
	assert.Less(t, counts.maxDelay, 300*time.Millisecond)
}

func TestSingleStallOfTheLinkReducesNothing(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.linkCapacity.packets, node.maxQueueDelay = 0.05*fullOutput.packets, 10*time.Millisecond
	node.runFor(30 * time.Millisecond)
	node.linkCapacity.packets = math.Inf(1)
	require.Zero(t, node.runFor(3*time.Second).reducedTime)
}

func TestLossThatIsFallingPausesNothing(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.maxQueueDelay = 10 * time.Millisecond
	var shedTime time.Duration
	for _, loss := range []float64{0.4, 0.4, 0.4, 0.4, 0.24, 0.12, 0.04, 0, 0, 0} {
		node.linkCapacity.packets = (1 - loss) * (1 + subscriberRepairShare) * fullOutput.packets
		shedTime += node.runFor(minLossWindow).shedTime
	}
	require.Zero(t, shedTime)
}

func TestStallsThatRecurForFifteenSecondsAreNoFullLink(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.followsReduction, node.maxQueueDelay = true, 10*time.Millisecond
	for range 4 {
		node.linkCapacity.packets = 0.5 * fullOutput.packets
		node.runFor(600 * time.Millisecond)
		node.linkCapacity.packets = math.Inf(1)
		counts := node.runFor(4400 * time.Millisecond)
		require.Positive(t, counts.reducedTime)
		require.Zero(t, counts.overloadTime)
	}
}

func TestLateOwnersOfManyClientsLowerTheCamerasAtOnce(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		sentRate          uint64
		clients           ClientCounts
		reportAge         time.Duration
		expectedReduction float64
	}{
		"a zone":               {130_000, ClientCounts{750, 230}, 0, 0.6},
		"one of many partners": {300_000, ClientCounts{750, 100}, 0, 0},
		"a small node":         {20_000, ClientCounts{100, 100}, 0, 0},
		"an empty node":        {3000, ClientCounts{0, 750}, 0, 0},
		"an old report":        {130_000, ClientCounts{750, 230}, 500 * time.Millisecond, 0},
	} {
		var controller Controller
		now := startTime.Add(time.Second)
		controller.Update(startTime, NodeSample{})
		controller.ReportRoom(now.Add(-testCase.reportAge), 1, RoomReport{Clients: testCase.clients})
		controller.Update(now, NodeSample{SentPackets: testCase.sentRate})
		assert.InDelta(t, testCase.expectedReduction, controller.GetDirective().VideoReduction, 0, name)
	}
}

func TestRepairsOfAReducingNodeStayNearATenth(t *testing.T) {
	const packetsPerReport, reportCount = 17, 10
	ration, directive, repairCount := RepairRation{}, Directive{RationsRepairs: true, Reduction: Reduction{VideoReduction: 0.6}}, 0
	for range reportCount {
		for ration.AddPackets(&directive, packetsPerReport); ration.AllowsRepair(&directive, false); repairCount++ {
			ration.RecordRepair()
		}
	}
	require.LessOrEqual(t, repairCount, packetsPerReport*reportCount*15/100)
}

func TestCameraLimitRefersToTheBitrateBeforeTheReduction(t *testing.T) {
	var camera CameraRate
	now := startTime
	updateAfter := func(elapsed time.Duration, bitrate, reduction float64) float64 {
		now = now.Add(elapsed)
		return camera.Update(now, bitrate, reduction)
	}
	require.True(t, math.IsInf(updateAfter(0, 100e3, 0.5), 1), "the first frame is no measurement")
	require.InDelta(t, 500e3, updateAfter(time.Second, 1000e3, 0.5), 0)
	require.InDelta(t, 400e3, updateAfter(time.Second, 500e3, 0.6), 1)
	require.True(t, math.IsInf(updateAfter(time.Second, 400e3, 0), 1))
	require.InDelta(t, 500e3, updateAfter(3*time.Second, 600e3, 0.5), 0, "the encoder was still ramping up")
	require.True(t, math.IsInf(updateAfter(rampUpTime, 150e3, 0), 1))
	require.InDelta(t, minCameraBitrate, updateAfter(time.Second, 150e3, 0.6), 0)
}

func TestLateReportOfARoomWithoutInputDoesNotKeepAnIdleNodeOverloaded(t *testing.T) {
	var controller Controller
	var sample NodeSample
	now := startTime
	controller.Update(now, sample)
	traffic := Traffic{Video: 1e6}
	controller.ReportRoom(now, 1, RoomReport{
		Demand: Demand{traffic, 1, 0}, Allocation: traffic, PacketRate: 100, IsLate: true, Backlog: Backlog{StartedAt: now, Delay: time.Second},
	})
	runFor := func(duration time.Duration) Cause {
		for range duration / UpdateInterval {
			now, sample.SpareTime = now.Add(UpdateInterval), sample.SpareTime+UpdateInterval
			controller.Update(now, sample)
		}
		return controller.GetStatus().Cause
	}
	require.Equal(t, CPU, runFor(UpdateInterval))
	require.Equal(t, None, runFor(time.Second))
}

func TestCopiesAreRefusedOnlyIfTheReductionIsInsufficient(t *testing.T) {
	t.Parallel()
	for capacityShare, isRefused := range map[float64]bool{0.9: false, 0.5: true} {
		node, fullOutput := startSchool()
		node.followsReduction, node.linkCapacity.packets, node.maxQueueDelay = true, capacityShare*fullOutput.packets, 10*time.Millisecond
		node.runFor(2 * time.Second)
		require.Equal(t, isRefused, node.directive.RefusesCopies)
		node.linkCapacity.packets = math.Inf(1)
		node.runFor(8 * time.Second)
		require.False(t, node.directive.RefusesCopies)
	}
}

func TestPacketsThatWaitedThroughAStallAreNoBacklog(t *testing.T) {
	for sinceStall, expectedCause := range map[time.Duration]Cause{200 * time.Millisecond: None, 4 * time.Second: CPU} {
		var controller Controller
		controller.Update(startTime, NodeSample{})
		now := startTime.Add(15 * time.Second)
		for range sinceStall / UpdateInterval {
			controller.Update(now, NodeSample{})
			now = now.Add(UpdateInterval)
		}
		traffic := Traffic{Video: 1e6}
		controller.ReportRoom(now, 1, RoomReport{
			Demand: Demand{traffic, 1, 0}, Allocation: traffic, PacketRate: 100, IsLate: true, Backlog: Backlog{StartedAt: now, Delay: 15 * time.Second},
		})
		controller.Update(now, NodeSample{})
		require.Equal(t, expectedCause, controller.GetStatus().Cause, "%s after the stall", sinceStall)
	}
}

func TestReductionCountsAsInsufficientOnlyOnceInheritedCamerasFollowIt(t *testing.T) {
	var governor reductionGovernor
	governor.update(startTime, takeoverPressure, 0, 0)
	governor.update(startTime.Add(time.Second), heavyPressure, 0, 0)
	require.False(t, governor.isExhausted(startTime.Add(time.Second)))
	require.True(t, governor.isExhausted(startTime.Add(1500*time.Millisecond)))
}

// The link carries 35% of the output, which no reduction reaches.
func TestSurgeIsShedWithoutWaitingForTheReduction(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.followsReduction, node.linkCapacity.packets = true, 0.7*fullOutput.packets
	node.addSchool()
	node.runFor(800 * time.Millisecond)
	require.True(t, node.directive.IsActive)
}
