package forward

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageCountsTheWorkOfARoom(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	idleRoom := room.engine.OpenRoom()
	publisher, subscriber := room.startTrack(microphone)
	const packetCount, minDatagramBytes = 20, 34
	for range packetCount {
		publisher.sendPacket(false)
	}
	subscriber.waitForPackets(1 + packetCount)
	room.runOnWorker(func() {})
	for _, usage := range []Usage{room.GetUsage(), room.engine.GetUsage()} {
		require.Greater(t, min(usage.PacketsIn, usage.PacketsOut), uint64(packetCount))
		require.Greater(t, min(usage.BytesIn, usage.BytesOut), uint64(packetCount*minDatagramBytes))
		require.Positive(t, usage.BusyTime)
	}
	require.Zero(t, idleRoom.GetUsage())
}
