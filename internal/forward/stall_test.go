package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendDuringLongStall stalls the reader with packet 1, and leaves the packets 2 to 10 in the socket.
func sendDuringLongStall(room *testRoom, publisher *testClient) {
	room.delayRead(&room.mutex, func() {
		publisher.sendPacket(false)
		time.Sleep(2 * maxVideoBacklog)
		for range 9 {
			publisher.sendPacket(false)
		}
	})
}

func TestVideoBacklogOfALongStallIsDropped(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(camera)
	sendDuringLongStall(room, publisher)
	room.waitForStats("the backlog is dropped", func(s Stats) bool { return s.Drops.Overload > 0 })
	publisher.sendUntilKeyframe(subscriber)
	for _, packet := range subscriber.getPackets() {
		require.True(t, packet.number < 2 || packet.number > 10, "packet %d was forwarded", packet.number)
	}
}

func TestAudioBacklogOfALongStallIsForwarded(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	sendDuringLongStall(room, publisher)
	subscriber.waitForPackets(11)
}
