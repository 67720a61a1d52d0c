package forward

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// congestedBitrate is above what a test publishes, and below the limit that the engine announces without congestion.
const congestedBitrate = 10e6

func TestCongestionPausesOnlyVideoAndItReturnsOnAKeyframe(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	var paused atomic.Pointer[[]string]
	room.SetPauseHandler(func(_ uint64, trackIDs []string) { paused.Store(&trackIDs) })
	tutor, speaker, student := room.addPublisher(camera), room.addPublisher(microphone), room.addClient()
	student.entry.Downlinks = []table.Stream{createStream(camera, 200), createStream(microphone, 201)}
	room.connectClients()

	datagramCount := 0
	student.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool {
		datagramCount++
		return transport.Classify(datagram) == transport.SRTP && datagramCount%3 == 0
	})
	waitUntil(t, "a pause is announced", func() bool {
		tutor.sendPacket(true)
		speaker.sendPacket(false)
		return paused.Load() != nil
	})
	require.Equal(t, []string{camera}, *paused.Load())

	student.setFilter(nil)
	tutor.sentCount += 1000 // The frames below differ from those in flight.
	tutor.sendUntilKeyframe(student)
	require.Empty(t, *paused.Load())
}

func TestPublisherAboveItsBitrateLimitIsNotForwarded(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.connectPeers()
	require.Zero(t, room.engine.Stats().Drops.RateLimited)
	room.engine.config.MaxVideoKbps = 80
	const frameCount = 15 * 60
	for range frameCount {
		room.forwardFrames(2)
	}
	require.InEpsilon(t, frameCount*packetsPerFrame, room.engine.Stats().Drops.RateLimited, 0.1, "half of two publishers' packets")
}

func TestFloodFromOnePeerDoesNotDisplaceTheOthers(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.connectPeers()
	room.drainSockets()
	flood := newDatagram(time.Time{}, clientAddress{Route: udp.Route{AddrPort: room.participants[1].socket.LocalAddress()}}, append([]byte{0x80}, make([]byte, 99)...))
	for range maxInputCount + 7 {
		room.engine.routeDatagram(flood, func(*Room) {})
	}
	room.forwardFrames(1)
	require.EqualValues(t, 7, room.engine.Stats().Drops.RateLimited)
	require.GreaterOrEqual(t, room.drainSockets()[1], packetsPerFrame)
}

func TestAddressChangesCannotForceAKeyframeForEveryFrame(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.entries[1].Uplinks, room.entries[0].Downlinks = nil, nil
	room.connectPeers()
	subscriber, requestCount := room.router.peers[peerKey{transportID: 1}], room.engine.Stats().KeyframeRequests
	const frameCount = 150
	for range frameCount {
		subscriber.receivedAt = room.now.Add(-2 * maxReplayAge)
		subscriber.applyPathUpdate(subscriber.address, transport.PathUpdate[clientAddress]{Accepted: true, Moved: true})
		room.forwardFrames(0)
		room.forwardFrames(2)
	}
	require.InDelta(t, 22, room.engine.Stats().KeyframeRequests-requestCount, 2, "a burst of 3, and 2 per second")
}

func TestPublisherLearnsItsLimitFromTheServersFeedback(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher := room.addPublisher(camera)
	publisher.entry.Uplinks[0].Extensions.TransportSequence = 3
	room.connectClients()
	require.Greater(t, publisher.conn.GetSendLimit(), congestedBitrate)

	datagramCount := 0
	publisher.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool {
		datagramCount++
		return transport.Classify(datagram) == transport.SRTP && datagramCount%2 == 0
	})
	waitUntil(t, "the publisher is limited", func() bool {
		publisher.sendPacket(true)
		return publisher.conn.GetSendLimit() < congestedBitrate
	})
}

func TestAudioHasItsOwnBitrateLimit(t *testing.T) {
	room := startRoom(t)
	room.engine.config.MaxAudioKbps = 10
	publisher, _ := room.startTrack(microphone)
	room.waitForStats("audio is dropped", func(s Stats) bool {
		publisher.sendPacket(false)
		return s.Drops.RateLimited > 0
	})
}

func TestTogglingASubscriptionCannotForceAKeyframeForEveryFrame(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.entries[0].Downlinks = nil
	room.connectPeers()
	unsubscribed := slices.Clone(room.entries)
	unsubscribed[1].Downlinks = nil
	toggleSubscription := func() (requestCount uint64) {
		for _, entries := range [][]table.Transport{unsubscribed, room.entries} {
			room.next.table = &table.Table{Transports: entries}
			room.forwardFrames(0)
		}
		return room.engine.Stats().KeyframeRequests
	}
	requestCount := room.engine.Stats().KeyframeRequests
	for range 148 {
		toggleSubscription()
		room.forwardFrames(2)
	}
	require.LessOrEqual(t, room.engine.Stats().KeyframeRequests-requestCount, uint64(23), "a burst of 3, and 2 per second")

	requestCount = toggleSubscription()
	room.now = room.now.Add(time.Second)
	room.forwardFrames(0)
	require.Equal(t, requestCount+1, room.engine.Stats().KeyframeRequests, "the last request is only delayed, although the source is idle")
}
