package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxImbalanceDuration is how long the imbalance may exceed maxImbalance after nodes fail or return.
const maxImbalanceDuration = 10 * time.Second

// The rooms of scenarios/peak-faults.yaml.
var (
	thinnedRoomGroups   = []roomGroup{{1800, 2}, {2000, 5}, {1870, 12}, {204, 40}}
	referenceRoomGroups = []roomGroup{{60, 2}, {40, 5}, {20, 12}, {6, 40}}
)

func (m *model) pinReferenceRooms(node *modelNode) {
	for _, group := range referenceRoomGroups {
		for range group.roomCount {
			claims := auth.Claims{Room: fmt.Sprint("room-", m.random.Uint64()), Node: node.Name}
			for range group.size {
				m.routeHello(node, protocol.Hello{Join: &protocol.Join{}}, claims)
			}
		}
	}
}

// checkRecovery advances by duration, and asserts that the cluster is balanced from maxImbalanceDuration on.
func (m *model) checkRecovery(event string, duration time.Duration) {
	var highest, final float64
	var imbalancedUntil time.Duration
	for elapsed := modelTick; elapsed <= duration; elapsed += modelTick {
		if final = m.advanceTime(modelTick); final > maxImbalance {
			imbalancedUntil = elapsed
		}
		highest = max(highest, final)
	}
	m.tb.Logf("%s: imbalance at most %.2f and finally %.2f, too high until %v, %d rooms rebalanced in total",
		event, highest, final, imbalancedUntil, m.claimCounts[store.ClaimRebalance])
	assert.Less(m.tb, imbalancedUntil, maxImbalanceDuration, event)
}

// checkOutage kills nodes, restarts them after downtime, and lets them run for uptime.
func (m *model) checkOutage(nodes []*modelNode, downtime, uptime time.Duration) {
	m.killNodes(nodes...)
	m.checkRecovery(fmt.Sprint(len(nodes), " lost"), downtime)
	for _, node := range nodes {
		m.startNode(node.Name, peakNodeCapacity)
	}
	m.checkRecovery(fmt.Sprint(len(nodes), " restarted"), uptime)
}

func TestPeakIsRebalancedBetweenConsecutiveFaults(t *testing.T) {
	m := newPeakModel(t, thinnedRoomGroups)
	nodes := slices.Clone(m.nodes)
	m.pinReferenceRooms(nodes[0])
	m.advanceTime(joinWaveDuration + 25*time.Second)
	m.resetCounters()

	m.checkOutage(nodes[:1], 10*time.Second, 10*time.Second)
	m.pinReferenceRooms(nodes[1])
	m.advanceTime(15 * time.Second)
	m.checkOutage(nodes[1:2], 10*time.Second, 20*time.Second)
	m.checkOutage(nodes[8:10], 10*time.Second, 10*time.Second)
	m.checkOutage(nodes[2:8], 20*time.Second, 10*time.Second)
	assert.Less(t, m.claimCounts[store.ClaimRebalance], peakRoomCount/20)
}
