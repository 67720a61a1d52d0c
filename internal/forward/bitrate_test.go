package forward

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVideoLimitIsAnnouncedToItsPublisher(t *testing.T) {
	room := startRoom(t)
	room.runOnWorker(func() { room.engine.config.MaxVideoKbps = 200 })
	publisher, subscriber := room.startTrack(camera)
	waitUntil(t, "the publisher has the limit", func() bool { return publisher.conn.GetSendLimit() == 170_000 })
	require.Equal(t, math.Inf(1), subscriber.conn.GetSendLimit())
}
