package mediaclient

import (
	"testing"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func TestRequestsGetFewDatagramsOfTheirOwnOnlyUnderHeavyLoss(t *testing.T) {
	const packetCount = 1000
	for lossInterval, expectedCount := range map[int]int{50: packetCount / 50, 3: packetCount/packetsPerRequest + maxRequestBurst} {
		budget, datagramCount := requestBudget{}, 0
		for index := range packetCount {
			if budget.recordPacket(); index%lossInterval == 0 && !budget.isExhausted() {
				budget.recordRequests([]rtcp.Packet{&rtcp.TransportLayerNack{}})
				datagramCount++
			}
		}
		require.InDelta(t, expectedCount, datagramCount, 1, "one loss in %d packets", lossInterval)
	}
}
