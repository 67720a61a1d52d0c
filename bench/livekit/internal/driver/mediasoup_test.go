package driver

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/scenarios"
)

func TestMediasoupWorkersGetEqualLoadsAndTracksUniqueSSRCs(t *testing.T) {
	loaded, err := scenarios.Load("comparison-steady")
	require.NoError(t, err)
	plan := buildMediasoupPlan(newParticipants(loaded, nil), 3)
	packetRates, ssrcs, clientCount := make([]int, len(plan.WorkerPorts)), map[uint32]bool{}, 0
	for _, room := range plan.Rooms {
		packetRates[room.WorkerIndex] += room.computePacketRate()
		clientCount += len(room.Clients)
		for _, client := range room.Clients {
			for _, track := range client.Tracks {
				require.NotContains(t, ssrcs, track.SSRC)
				ssrcs[track.SSRC] = true
			}
		}
	}
	assert.Equal(t, 269, clientCount)
	// Each of the two classes fills a worker, and the third has all other rooms.
	assert.Equal(t, []int{0, 1}, []int{plan.Rooms[0].WorkerIndex, plan.Rooms[1].WorkerIndex})
	assert.InEpsilon(t, packetRates[0], packetRates[2], 0.2)
}
