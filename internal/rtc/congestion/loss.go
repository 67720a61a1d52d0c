package congestion

import "math"

const (
	// A lossMeter averages over about lossHistoryCount packets. It starts as if it had seen initialPacketCount
	// packets with initialRandomLoss.
	lossHistoryCount   = 1000
	initialPacketCount = 20
	initialRandomLoss  = 0.1
	// Loss is excessive at minExcessLossCount packets and excessLossDeviations standard deviations above random loss.
	minExcessLossCount   = 1
	excessLossDeviations = 3

	// Loss above maxRandomLoss is congestion even without a queue, as behind a policer, once the packets lost beyond
	// that fraction add up to congestionLossSurplus. One window adds at most maxWindowLossSurplus, because it may
	// contain an outage.
	maxRandomLoss         = 0.2
	congestionLossSurplus = 12
	maxWindowLossSurplus  = 7
)

// lossCount counts consecutive packets.
type lossCount struct{ receivedCount, lostCount int }

func (c lossCount) countPackets() float64 { return float64(c.receivedCount + c.lostCount) }

// lossMeter separates a path's random loss from the loss that congestion adds.
type lossMeter struct {
	// lostCount and packetCount are decaying sums over the windows that had no queue.
	lostCount, packetCount float64
	surplus                float64
}

func (m *lossMeter) getRandomLoss() float64 {
	return (m.lostCount + initialRandomLoss*initialPacketCount) / (m.packetCount + initialPacketCount)
}

// isExcessive reports whether random loss does not explain count.
func (m *lossMeter) isExcessive(count lossCount) bool {
	expectedCount := m.getRandomLoss() * count.countPackets()
	return float64(count.lostCount) >= expectedCount+minExcessLossCount+excessLossDeviations*math.Sqrt(expectedCount)
}

// addWindow reports whether the loss of the recent windows is congestion by itself.
func (m *lossMeter) addWindow(count lossCount, hasQueue bool) (isCongested bool) {
	lostCount, packetCount := float64(count.lostCount), count.countPackets()
	if !hasQueue && lostCount <= 2*maxRandomLoss*packetCount {
		weight := max(1-packetCount/lossHistoryCount, 0)
		m.lostCount, m.packetCount = weight*m.lostCount+lostCount, weight*m.packetCount+packetCount
	}
	m.surplus = max(m.surplus+min(lostCount-maxRandomLoss*packetCount, maxWindowLossSurplus), 0)
	return m.surplus >= congestionLossSurplus
}
