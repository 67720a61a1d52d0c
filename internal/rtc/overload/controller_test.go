package overload

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	maxRecoveryTime = 5 * time.Second
	// A load test reports six pauses of one stream within 20 s as flapping.
	maxPauseCount = 3
)

// startSchool returns a node that has carried its rooms for long enough to know their usual loss.
func startSchool() (_ *modelNode, fullOutput rate) {
	node := newModelNode()
	node.randomLoss = 0.01
	node.addSchool()
	node.runFor(3 * time.Second)
	return node, node.output
}

func TestLackOfCPUTimeShedsOnlyVideoAndItReturnsEveryTime(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	for range 3 {
		node.cpuPacketRate = 0.7 * fullOutput.packets
		require.Less(t, node.runFor(3*time.Second).maxDelay, 700*time.Millisecond)
		require.Equal(t, CPU, node.controller.GetStatus().Cause)
		require.Less(t, node.runFor(5*time.Second).maxDelay, minLateDelay)
		node.cpuPacketRate = 2 * fullOutput.packets
		require.Less(t, node.runFor(6*time.Second).shedTime, maxRecoveryTime)
		require.Equal(t, Status{}, node.controller.GetStatus())
	}
	audioCount, _, _ := countPauses(node.rooms)
	require.Zero(t, audioCount)
}

func TestLastingLackOfCPUTimeUsesTheNodeWithoutOscillating(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.cpuPacketRate = 0.8 * fullOutput.packets
	node.runFor(5 * time.Second)
	require.Less(t, node.runFor(40*time.Second).maxDelay, minLateDelay)
	assert.Greater(t, node.output.packets, 0.7*node.cpuPacketRate)
	_, _, maxCount := countPauses(node.rooms)
	assert.LessOrEqual(t, maxCount, maxPauseCount)
}

func TestOversizedRoomLosesAudioBeforeItsNeighborsLoseAnything(t *testing.T) {
	t.Parallel()
	node := newModelNode()
	node.cpuPacketRate, node.maxBatchDuration = 100_000, 40*time.Millisecond
	neighbors := node.addRooms(6, 4, 3, 2, 150e3)
	node.runFor(time.Second)
	oversized := node.addRooms(1, 60, 59, 3, 150e3)
	node.runFor(4 * time.Second)
	require.Less(t, node.runFor(10*time.Second).maxDelay, minLateDelay)
	audioCount, videoCount, _ := countPauses(neighbors)
	assert.Zero(t, audioCount+videoCount)
	for _, s := range oversized[0].subscribers {
		assert.Zero(t, s.allocation.Video)
		assert.Greater(t, s.allocation.Audio, protectedAudioCount*audioBitrate)
	}
	removeRooms(oversized)
	assert.Less(t, node.runFor(time.Second).shedTime, 3*UpdateInterval)
}

func TestProtectedAudioIsShedLastAndNeverBelowThreeMicrophones(t *testing.T) {
	t.Parallel()
	node := newModelNode()
	classes, pairs := node.addRooms(4, 10, 9, 2, 150e3), node.addRooms(4, 2, 1, 1, 800e3)
	node.runFor(time.Second)
	node.cpuPacketRate, node.maxBatchDuration = 0.3*node.output.packets, 40*time.Millisecond
	for range 100 {
		node.runFor(UpdateInterval)
		for _, s := range append(classes[0].subscribers, pairs[0].subscribers...) {
			require.GreaterOrEqual(t, s.allocation.Audio, audioBitrate*float64(min(len(s.audio), minAudioCount)))
			require.True(t, node.directive.AudioCount == protectedAudioCount || !node.directive.IsActive || s.allocation.Video == 0)
		}
	}
	require.Equal(t, minAudioCount, node.directive.AudioCount)
	require.True(t, node.directive.DropsExpiredPackets)
	node.cpuPacketRate = 1e6
	require.Less(t, node.runFor(6*time.Second).shedTime, maxRecoveryTime)
}

func TestStallsAreNoOverload(t *testing.T) {
	t.Parallel()
	for _, stalls := range []struct{ duration, interval time.Duration }{
		{30 * time.Millisecond, 100 * time.Millisecond}, {100 * time.Millisecond, 400 * time.Millisecond},
		{250 * time.Millisecond, time.Second}, {900 * time.Millisecond, 4 * time.Second}, {3 * time.Second, 10 * time.Second},
	} {
		for _, maxBatchDuration := range []time.Duration{0, 40 * time.Millisecond} {
			node, fullOutput := startSchool()
			node.cpuPacketRate, node.maxBatchDuration = 2*fullOutput.packets, maxBatchDuration
			node.isStalled = func(sinceStart time.Duration) bool { return sinceStart%stalls.interval < stalls.duration }
			assert.Zero(t, node.runFor(15*time.Second).shedTime, "%+v, batches of %s", stalls, maxBatchDuration)
		}
	}
}

func TestTwoStallsInOneBacklogAreNoOverload(t *testing.T) {
	var meter BacklogMeter
	now := startTime
	for _, milliseconds := range []time.Duration{45, 50, 400, 150, 60, 500, 200, 70, 20} {
		now = now.Add(milliseconds * time.Millisecond / 2)
		require.False(t, meter.RecordBatch(now, milliseconds*time.Millisecond), "%d ms", milliseconds)
	}
}

func TestFullLinkIsFoundAndVideoReturnsAfterIt(t *testing.T) {
	t.Parallel()
	for name, share := range map[string]rate{"bits": {math.Inf(1), 0.5}, "slightly": {math.Inf(1), 0.9}, "packets": {0.7, math.Inf(1)}} {
		for _, maxQueueDelay := range []time.Duration{0, 100 * time.Millisecond} {
			for phase := range 3 {
				t.Run(fmt.Sprint(name, " ", maxQueueDelay, " ", phase), func(t *testing.T) {
					t.Parallel()
					node, fullOutput := startSchool()
					capacity := rate{share.packets * fullOutput.packets, share.bits * fullOutput.bits}
					node.linkCapacity, node.maxQueueDelay = capacity, maxQueueDelay
					node.runFor(2 * time.Second)
					maxLoss := 0.005
					if maxQueueDelay == 0 {
						maxLoss = 0.015 // Each probe loses packets, which the subscribers can request again.
					}
					assert.Less(t, node.runFor(15*time.Second+time.Duration(phase)*time.Second).getLoss(), maxLoss)
					status := node.controller.GetStatus()
					assert.Equal(t, Link, status.Cause)
					assert.InDelta(t, 1, max(status.LinkPacketRate/capacity.packets, status.LinkBitrate/capacity.bits), 0.2)
					audioCount, _, maxCount := countPauses(node.rooms)
					assert.Zero(t, audioCount)
					assert.LessOrEqual(t, maxCount, maxPauseCount)

					node.linkCapacity = fullOutput.scale(10)
					assert.Less(t, node.runFor(6*time.Second).shedTime, maxRecoveryTime)
					assert.Equal(t, Status{}, node.controller.GetStatus())
				})
			}
		}
	}
}

// A zone is lost, and its rooms fill the link of each other node at once.
func TestRoomsOfAnotherNodeShareAFullLink(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.linkCapacity.packets = 1.4 * fullOutput.packets
	inherited := node.addSchool()
	node.runFor(2 * time.Second)
	assert.Less(t, node.runFor(10*time.Second).getLoss(), 0.01)
	assert.Greater(t, node.output.packets, 0.75*node.linkCapacity.packets)
	removeRooms(inherited)
	assert.Less(t, node.runFor(6*time.Second).shedTime, maxRecoveryTime)
}

// Most packets are audio, so pausing all video is not enough.
func TestLinkThatEndsAtAPacketRateShedsAudioToo(t *testing.T) {
	t.Parallel()
	node := newModelNode()
	node.randomLoss, node.linkCapacity.packets = 0.01, 90_000
	addClasses := func() []*modelRoom {
		return slices.Concat(node.addRooms(8, 2, 1, 1, 1200e3), node.addRooms(4, 12, 6, 2, 200e3), node.addRooms(1, 40, 15, 3, 150e3))
	}
	addClasses()
	node.runFor(3 * time.Second)
	inherited := slices.Concat(addClasses(), addClasses())
	node.runFor(2 * time.Second)
	counts := node.runFor(15 * time.Second)
	assert.Less(t, counts.getLoss(), 0.01)
	assert.Less(t, counts.maxPacketRate, 1.3*node.linkCapacity.packets)
	assert.Greater(t, node.output.packets, 0.7*node.linkCapacity.packets)
	removeRooms(inherited)
	assert.Less(t, node.runFor(time.Second).shedTime, 3*UpdateInterval)
}

func TestLargeLinkThatEndsAtABitrateIsUsed(t *testing.T) {
	t.Parallel()
	node := newModelNode()
	node.addSchool()
	node.addRooms(2, 40, 10, 3, 150e3)
	node.runFor(3 * time.Second)
	node.linkCapacity.bits = 0.7 * node.output.bits
	node.runFor(2 * time.Second)
	assert.Less(t, node.runFor(5*time.Second).getLoss(), 0.01)
	assert.Greater(t, node.output.bits, 0.7*node.linkCapacity.bits)
	assert.Less(t, node.runFor(15*time.Second).getLoss(), 0.01)
	audioCount, _, _ := countPauses(node.rooms)
	assert.Zero(t, audioCount)
	node.linkCapacity.bits *= 10
	assert.Less(t, node.runFor(6*time.Second).shedTime, maxRecoveryTime)
}

func TestLossCannotMultiplyTheOutput(t *testing.T) {
	t.Parallel()
	node := newModelNode()
	node.randomLoss = 0.4 // It is the usual loss, so nothing is shed.
	node.addSchool()
	node.runFor(time.Second)
	assert.Less(t, node.runFor(5*time.Second).maxPacketRate, 1.1*node.output.packets)
}

func TestRationedSubscriberGetsAudioRepairsFirst(t *testing.T) {
	var ration RepairRation
	countRepairs := func(directive Directive, isVideo bool) (repairCount int) {
		for ; repairCount < 100 && ration.AllowsRepair(&directive, isVideo); repairCount++ {
			ration.RecordRepair()
		}
		return repairCount
	}
	rationed := Directive{RationsRepairs: true}
	require.Zero(t, countRepairs(Directive{SuspendsVideoRepairs: true}, true))
	require.Equal(t, 20, countRepairs(rationed, true))
	require.Equal(t, 20, countRepairs(rationed, false))
	ration.AddPackets(&rationed, 100)
	require.Zero(t, countRepairs(rationed, true))
	require.Equal(t, 9, countRepairs(rationed, false))
	require.Equal(t, 100, countRepairs(Directive{}, true))
}

func TestFullLinkWithALongQueueIsFoundByItsDelay(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.linkCapacity.bits, node.maxQueueDelay = 0.8*fullOutput.bits, time.Minute
	node.runFor(2500 * time.Millisecond)
	require.True(t, node.controller.GetStatus().IsLinkSuspected)
	require.Less(t, node.queueDelay, 600*time.Millisecond)
	node.runFor(3 * time.Second)
	for range 100 {
		node.runFor(UpdateInterval)
		require.Less(t, node.queueDelay, 150*time.Millisecond)
	}
}

func TestBriefSharedQueueLowersNoLimit(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.linkCapacity.bits, node.maxQueueDelay = 0.6*fullOutput.bits, time.Minute
	slowAt := node.now
	shedTime := node.runFor(800 * time.Millisecond).shedTime
	require.True(t, node.directive.IsLossShared)
	require.WithinRange(t, node.directive.RevokesLimitsSince, slowAt.Add(-evidenceLead), slowAt.Add(UpdateInterval))
	node.linkCapacity.bits *= 5
	require.Zero(t, shedTime+node.runFor(3*time.Second).shedTime)
	require.False(t, node.directive.IsLossShared)
}

// runSlowdowns lets the link carry a fraction of the output for duration, every interval. It has a third to spare otherwise.
func runSlowdowns(fraction float64, duration, interval time.Duration) (total modelCounts, maxShedTime time.Duration) {
	node, fullOutput := startSchool()
	for range 6 {
		node.linkCapacity.packets = fraction * fullOutput.packets
		slow := node.runFor(duration)
		node.linkCapacity.packets = 1.5 * fullOutput.packets
		fast := node.runFor(interval - duration)
		total.overloadTime, maxShedTime = total.overloadTime+slow.overloadTime+fast.overloadTime, max(maxShedTime, slow.shedTime+fast.shedTime)
	}
	return total, maxShedTime
}

func TestLinkThatIsSlowForAMomentShedsNothing(t *testing.T) {
	t.Parallel()
	for _, fraction := range []float64{0.05, 0.5, 0.8} {
		for _, duration := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond} {
			_, shedTime := runSlowdowns(fraction, duration, 2130*time.Millisecond)
			assert.Zero(t, shedTime, "%v of the output for %s", fraction, duration)
		}
	}
}

func TestLinkThatIsSlowForSecondsIsNotReportedAsFull(t *testing.T) {
	t.Parallel()
	total, shedTime := runSlowdowns(0.6, 2*time.Second, 10*time.Second)
	assert.Positive(t, shedTime)
	assert.Less(t, shedTime, 3500*time.Millisecond)
	assert.Zero(t, total.overloadTime)
}

func TestRiseOfTheOutputIsShedAtOnceButNotBelowTheProvenRate(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	node.linkCapacity.packets = 0.7 * fullOutput.packets // The takeover also slows the hosts.
	node.addSchool()
	node.runFor(800 * time.Millisecond)
	require.True(t, node.directive.IsActive)
	node.linkCapacity.packets = 1.5 * fullOutput.packets
	require.Greater(t, node.output.packets, 0.8*fullOutput.packets)
	node.runFor(5 * time.Second)
	assert.Greater(t, node.output.packets, 0.7*node.linkCapacity.packets)
	assert.Equal(t, Link, node.controller.GetStatus().Cause)
}

func TestCoincidentLimitsWaitForTheRoomsFeedback(t *testing.T) {
	t.Parallel()
	for roomCount, expectedDelay := range map[int]time.Duration{minRoomCount - 1: 0, minRoomCount: coincidenceTime} {
		node := newModelNode()
		node.addRooms(roomCount, 2, 1, 1, 1200e3)
		for range 2 {
			node.runFor(time.Second)
			require.Equal(t, node.now, node.controller.RecordFirstLimit(node.now))
			require.Equal(t, node.now.Add(expectedDelay), node.controller.RecordFirstLimit(node.now))
		}
	}
}

func TestLinkThatFillsGraduallyIsFound(t *testing.T) {
	t.Parallel()
	node, fullOutput := startSchool()
	for share := 1.0; share > 0.85; share -= 0.005 {
		node.linkCapacity.bits = share * fullOutput.bits
		require.Less(t, node.runFor(time.Second).getLoss(), 0.06)
	}
	require.Equal(t, Link, node.controller.GetStatus().Cause)
}

func TestLossOfTheSubscribersOwnLinksShedsNothing(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.02, 0.05, 0.2} {
		node := newModelNode()
		node.randomLoss = loss
		node.addRooms(5, 2, 1, 1, 300e3)
		assert.Zero(t, node.runFor(time.Minute).shedTime, "loss %v", loss)
	}
	node, _ := startSchool()
	for _, room := range node.rooms[len(node.rooms)/2+1:] {
		room.ownLoss = 0.3
	}
	assert.Zero(t, node.runFor(10*time.Second).shedTime, "the largest rooms, but not most")
}

func TestSharedLossThatSheddingDoesNotLowerEndsIt(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.06, 0.2} {
		node, _ := startSchool()
		node.randomLoss = loss
		assert.Less(t, node.runFor(20*time.Second).shedTime, 2500*time.Millisecond, "loss %v", loss)
		assert.Equal(t, Status{}, node.controller.GetStatus())
	}
}
