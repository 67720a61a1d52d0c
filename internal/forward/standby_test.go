package forward

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// runIdleBatches runs a batch every 10 ms, in which the clients keep their consent and send no media.
func (r *steppedRoom) runIdleBatches(duration time.Duration, activation table.Activation) {
	r.next.table = &table.Table{Transports: r.entries, Activation: activation}
	for range duration / rtpstream.FeedbackInterval {
		for _, p := range r.router.peers {
			if p.receivedAt = r.now; !p.isActive {
				p.applyPathUpdate(p.address, p.path.ReceiveMedia(r.now, p.address, nil))
			}
		}
		r.forwardFrames(0)
		r.now = r.now.Add(rtpstream.FeedbackInterval)
	}
}

func TestIdleStandbySendsNothingAndHoldsNoPackets(t *testing.T) {
	room := newSteppedRoom(t, 3)
	room.installKeys()
	room.runIdleBatches(time.Minute, table.Activation{})
	require.Zero(t, room.engine.Stats().PacketsOut)
	require.False(t, room.router.needsTimer())

	room.advanceTime(time.Second)
	require.Greater(t, room.engine.Stats().PacketsOut, uint64(14*3*2*packetsPerFrame), "it forwards without an activation")
	source := room.router.getTrack(room.entries[0].Uplinks[0].Stream, 0)
	source.requestKeyframe()
	lastPacketAt := room.now
	room.runIdleBatches(rtpstream.IdleTimeout+2*reportInterval, table.Activation{})
	packetCount := room.engine.Stats().PacketsOut
	room.runIdleBatches(time.Minute, table.Activation{})
	require.Equal(t, packetCount, room.engine.Stats().PacketsOut)
	require.False(t, room.router.needsTimer())
	_, isCached := source.source.cache.Find(lastPacketAt, source.source.NextIndex()-1)
	require.False(t, isCached)
}

func TestKeyframeIsRequestedOnlyWhenOverdueAfterAnActivation(t *testing.T) {
	room := newSteppedRoom(t, 3)
	room.installKeys()
	for epoch := range int64(2) { // The second activation is a return.
		room.runIdleBatches(time.Minute, table.Activation{})
		activation, requestCount := table.Activation{Epoch: 1 + epoch}, room.engine.Stats().KeyframeRequests
		room.runIdleBatches(150*time.Millisecond, activation)
		require.Equal(t, requestCount, room.engine.Stats().KeyframeRequests)
		room.forwardFrames(1)
		room.runIdleBatches(100*time.Millisecond, activation)
		require.Equal(t, requestCount+2, room.engine.Stats().KeyframeRequests, "two of three publishers sent none")
		room.forwardFrames(2)

		room.runIdleBatches(500*time.Millisecond, table.Activation{Epoch: 1 + epoch, Number: 1})
		require.Equal(t, requestCount+2, room.engine.Stats().KeyframeRequests, "a new activation does not restart a stream")
	}
}

func TestActivatedRoomRequestsAKeyframeFromAStaticScreen(t *testing.T) {
	room, activation := newSteppedRoom(t, 2), table.Activation{Epoch: 1}
	room.installKeys()
	room.runIdleBatches(rtpstream.FeedbackInterval, activation)
	room.forwardFrames(2)
	room.runIdleBatches(time.Minute, activation)
	requestCount := room.engine.Stats().KeyframeRequests
	room.router.getTrack(room.entries[0].Uplinks[0].Stream, 0).requestKeyframe()
	room.runIdleBatches(rtpstream.FeedbackInterval, activation)
	require.Equal(t, requestCount+1, room.engine.Stats().KeyframeRequests)
}

func TestLostStartOfTheFirstKeyframeIsRepairedOnEveryActivation(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	room.activation = table.Activation{}
	publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
	room.connectClients()
	var expected []receivedPacket
	for epoch := range int64(2) {
		activation := room.setActivation(1+epoch, 1)
		publisher.waitForActivation(activation)
		subscriber.waitForActivation(activation)
		var lost []uint16
		for offset := range uint32(6) {
			lost = append(lost, uint16(publisher.sentCount+offset))
		}
		publisher.dropFirstTransmissions(slices.Repeat(lost, 2)...)
		subscriber.dropFirstTransmissions(slices.Repeat(lost, 2)...)
		for offset := range 8 {
			expected = append(expected, receivedPacket{publisher.sentCount, uint16(publisher.sentCount), offset == 0})
			publisher.sendPacket(offset == 0)
		}
		require.ElementsMatch(t, expected, subscriber.waitForPackets(publisher.sentCount))
		room.setActivation(0, 0)
		time.Sleep(500 * time.Millisecond) // A gap after this silence would otherwise count as an outage.
	}
}

func TestClientChecksAtTheIdleRateUntilMediaStarts(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	room.activation = table.Activation{}
	publisher := room.addPublisher(camera)
	room.connectClients()
	var checkCount, otherCount atomic.Int32
	publisher.setFilter(func(_ net.Conn, isOutgoing bool, datagram []byte) bool {
		if protocol := transport.Classify(datagram); isOutgoing && protocol == transport.STUN {
			checkCount.Add(1)
		} else if protocol == transport.SRTCP {
			otherCount.Add(1)
		}
		return false
	})
	waitUntil(t, "the silence exceeds the interval of a transport with media", func() bool { return publisher.conn.GetSilence() > 2*time.Second })
	require.Zero(t, otherCount.Load())
	idleCount := checkCount.Load()
	publisher.sendPacket(true)
	waitUntil(t, "a check follows", func() bool { return checkCount.Load() > idleCount })
}

func TestClientLimitsItsOwnKeyframeRequests(t *testing.T) {
	room := startRoom(t)
	room.activation = table.Activation{}
	publisher := room.addPublisher(camera)
	room.connectClients()
	startedAt, requestCount := time.Now(), 0
	waitUntil(t, "the encoder gets four requests", func() bool {
		publisher.conn.RequestKeyframe("unknown")
		if publisher.conn.RequestKeyframe(camera); publisher.keyframeRequested.Swap(false) {
			requestCount++
		}
		return requestCount == 4
	})
	require.GreaterOrEqual(t, time.Since(startedAt), 400*time.Millisecond)
}

func TestLostTailIsRepairedOnBothLegsAfterAMove(t *testing.T) {
	for _, trackID := range []string{microphone, camera} {
		room := startRoom(t)
		publisher, subscriber := room.startTrack(trackID)
		publisher.dropFirstTransmissions(1, 2)
		subscriber.dropFirstTransmissions(1, 2)
		publisher.sendPacket(false)
		publisher.sendPacket(false)
		publisher.conn.RepeatLastPacket(trackID)
		room.setActivation(0, 0)
		subscriber.waitForPackets(3)
	}
}
