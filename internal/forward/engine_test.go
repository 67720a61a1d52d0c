package forward

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/forward/table"
)

func TestStartRejectsInvalidConfig(t *testing.T) {
	usedPort := int(startRoom(t).Candidates()[0].Port())
	for expected, config := range map[string]Config{
		"bind IP is not set":             {},
		"advertised media IP is 0.0.0.0": {BindIP: loopbackIP, AdvertisedIP: netip.IPv4Unspecified()},
		"worker count is -1":             {BindIP: loopbackIP, WorkerCount: -1},
		"first media port is 65535":      {BindIP: loopbackIP, FirstPort: 65535, WorkerCount: 2},
		"start media worker 0":           {BindIP: loopbackIP, FirstPort: usedPort, WorkerCount: 1},
	} {
		_, err := Start(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestPlacementUsesExpectedAndActualStreamCounts(t *testing.T) {
	engine, err := Start(Config{BindIP: loopbackIP, WorkerCount: 3})
	require.NoError(t, err)
	defer engine.Close()
	addresses := engine.Addresses()
	requirePlacement := func(expectedStreamCount, workerIndex int) *Room {
		t.Helper()
		room := engine.OpenRoom(expectedStreamCount)
		require.Equal(t, addresses[workerIndex:workerIndex+1], room.Candidates())
		return room
	}
	largeTable := table.Table{Transports: []table.Transport{{Downlinks: make([]table.Stream, 2500)}}}

	restored, grown := requirePlacement(2500, 0), requirePlacement(0, 1)
	restored.Update(table.Table{})
	grown.Update(largeTable)
	for range 20 {
		requirePlacement(0, 2)
	}
	grown.Close()
	requirePlacement(2500, 1)
	restored.Update(largeTable)
	restored.Update(table.Table{})
	requirePlacement(0, 0)
}
