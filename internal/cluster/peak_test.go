package cluster_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var peakSeed = flag.Uint64("peak-seed", 1, "seed of the peak tests")

const (
	peakNodeCount        = 60
	peakRoomCount        = 6000
	peakParticipantCount = 45_000
	peakNodeCapacity     = 48_000
	joinWaveDuration     = time.Minute
	maxImbalance         = 1.3
)

type roomGroup struct{ roomCount, size int }

var peakRoomGroups = []roomGroup{{2500, 2}, {2000, 5}, {900, 12}, {320, 25}, {280, 40}}

// newPeakModel returns an idle cluster that everyone joins within the next minute, at independent times.
func newPeakModel(tb testing.TB, groups []roomGroup) *model {
	m := newModel(tb, *peakSeed)
	for index := range peakNodeCount {
		m.startNode(fmt.Sprint("node-", index), peakNodeCapacity)
	}
	m.advanceTime(20 * time.Second)
	for _, group := range groups {
		for range group.roomCount {
			name := fmt.Sprint("room-", m.random.Uint64())
			for range group.size {
				delay := time.Duration(m.random.Int64N(int64(joinWaveDuration)))
				m.scheduleCall(delay, func() { m.sendHello("", name, protocol.Hello{Join: &protocol.Join{}}) })
			}
		}
	}
	return m
}

// advanceTime returns the highest imbalance during duration.
func (m *model) advanceTime(duration time.Duration) (highestImbalance float64) {
	for range duration / modelTick {
		m.runTick()
		highestImbalance = max(highestImbalance, slices.Max(m.listLoadRatios()))
	}
	return highestImbalance
}

// listLoadRatios returns each node's utilization as a multiple of the mean.
func (m *model) listLoadRatios() []float64 {
	total, ratios := m.sumStatus(), make([]float64, len(m.nodes))
	for index, node := range m.nodes {
		status := node.agent.Status()
		ratios[index] = float64(status.Load*total.Capacity) / float64(status.Capacity*max(total.Load, 1))
	}
	return ratios
}

func (m *model) sumStatus() (total cluster.Status) {
	for _, node := range m.nodes {
		status := node.agent.Status()
		total.Load += status.Load
		total.Capacity += status.Capacity
		total.Participants += status.Participants
	}
	return total
}

// restartAllNodes drains and replaces the nodes in a random order, one every 5 s.
func (m *model) restartAllNodes() (highestImbalance float64) {
	nodes := slices.Clone(m.nodes)
	for _, index := range m.random.Perm(len(nodes)) {
		node := nodes[index]
		node.sendInput(cluster.Drain{Exit: true})
		highestImbalance = max(highestImbalance, m.advanceTime(3*time.Second))
		require.Zero(m.tb, node.agent.Status().Load)
		highestImbalance = max(highestImbalance, m.advanceTime(2*time.Second)) // Retiring replicas forward until their permit ends.
		require.Zero(m.tb, node.agent.Status().Rooms)
		m.stopNode(node)
		require.NoError(m.tb, m.store.RemoveNode(m.tb.Context(), store.Lapse{Incarnation: node.Incarnation, Revision: math.MaxInt64}))
		m.startNode(node.Name, node.agent.Status().Capacity)
	}
	return highestImbalance
}

// killNodes makes a client of each affected room resume, at its standby if that runs.
func (m *model) killNodes(nodes ...*modelNode) {
	killed := slices.Clone(nodes)
	for _, node := range killed {
		m.stopNode(node)
	}
	for _, name := range slices.Sorted(maps.Keys(m.rooms)) {
		if room := m.rooms[name]; slices.Contains(killed, room.node) {
			m.sendHello(room.standbyURL, name, protocol.Hello{Resume: &protocol.Resume{Room: name}, Suspects: []string{room.node.Incarnation}})
		}
	}
}

// checkPhase asserts that the cluster stays balanced for the next minute and has stopped moving rooms at
// its end. It returns the counters since the previous phase.
func (m *model) checkPhase(phase string, maxRebalanceCount int) modelCounters {
	imbalance := m.advanceTime(45 * time.Second)
	rebalanceCount := m.claimCounts[store.ClaimRebalance]
	finalImbalance := m.advanceTime(15 * time.Second)
	m.tb.Logf("%s: imbalance at most %.2f and finally %.2f, claims %v, %d sessions with a reassigned standby, %d record writes",
		phase, imbalance, finalImbalance, m.claimCounts, m.reassignedSessionCount, m.recordWriteCount)
	assert.LessOrEqual(m.tb, imbalance, maxImbalance, phase)
	assert.LessOrEqual(m.tb, rebalanceCount, maxRebalanceCount, phase)
	assert.Equal(m.tb, rebalanceCount, m.claimCounts[store.ClaimRebalance], "%s: rooms are still moving", phase)
	assert.EqualValues(m.tb, peakParticipantCount, m.sumStatus().Participants, phase)
	defer m.resetCounters()
	return m.modelCounters
}

func TestPeakStaysBalanced(t *testing.T) {
	m := newPeakModel(t, peakRoomGroups)
	// The first half of the wave reaches only a quarter of the load.
	m.advanceTime(joinWaveDuration / 2)
	t.Logf("second half of the join wave: imbalance at most %.2f", m.advanceTime(joinWaveDuration/2))
	counters := m.checkPhase("join wave", peakRoomCount/50)
	assert.Equal(t, peakRoomCount, counters.claimCounts[store.ClaimCreate])
	assert.Less(t, counters.reassignedSessionCount, peakParticipantCount/100)

	m.startNode("added", peakNodeCapacity)
	counters = m.checkPhase("new node", 10)
	assert.Greater(t, m.listLoadRatios()[peakNodeCount], 0.6)
	assert.Less(t, counters.reassignedSessionCount, peakParticipantCount/1000)

	imbalance := m.restartAllNodes()
	t.Logf("during the rolling restart: imbalance at most %.2f", imbalance)
	assert.LessOrEqual(t, imbalance, maxImbalance)
	counters = m.checkPhase("rolling restart", 45)
	assert.Less(t, counters.claimCounts[store.ClaimHandover], peakRoomCount*115/100)
	assert.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(counters.moveCounts))), 4)

	m.killNodes(m.nodes[:6]...)
	t.Logf("30 s after the loss of 6 nodes: imbalance at most %.2f", m.advanceTime(30*time.Second))
	m.checkPhase("6 nodes lost", 30)
}
