package forward

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

func TestForwarding(t *testing.T) {
	for name, start := range map[string]func(testing.TB) *testRoom{
		"batched": startRoom,
		"plain":   func(t testing.TB) *testRoom { return startRoomOn(t, udp.ListenPlain, loopbackIP) },
		"IPv6":    func(t testing.TB) *testRoom { return startRoomOn(t, udp.Listen, netip.IPv6Loopback()) },
	} {
		t.Run(name, func(t *testing.T) {
			room := start(t)
			secondSubscriber, otherTrackSubscriber := room.addSubscriber(camera), room.addSubscriber(microphone)
			publisher, subscriber := room.startTrack(camera)
			publisher.sendPacket(false)
			expected := []receivedPacket{{0, 0, true}, {1, 1, false}}
			require.Equal(t, expected, subscriber.waitForPackets(2))
			require.Equal(t, expected, secondSubscriber.waitForPackets(2))
			require.Empty(t, otherTrackSubscriber.getPackets())
		})
	}
}

func TestLossIsRepairedOnBothLegs(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
	publisher.dropFirstTransmissions(0, 5, 5, 6)
	// The node may send the late keyframe twice, which is no retransmission.
	subscriber.dropFirstTransmissions(0, 0, 6, 10, 10, 11)
	room.connectClients()
	var expected []receivedPacket
	for number := range uint32(20) {
		publisher.sendPacket(number == 0)
		expected = append(expected, receivedPacket{number, uint16(number), number == 0})
	}
	require.ElementsMatch(t, expected, subscriber.waitForPackets(20))
	require.NotZero(t, room.engine.Stats().NACKs)
	require.GreaterOrEqual(t, room.engine.Stats().Retransmissions, uint64(5))
}

func TestUnrepairableLossYieldsKeyframe(t *testing.T) {
	publisher, subscriber := startRoom(t).startTrack(camera)
	publisher.drainKeyframeRequests()
	lostSequenceNumber := uint16(publisher.sentCount)
	subscriber.dropFirstTransmissions(slices.Repeat([]uint16{lostSequenceNumber}, 100)...)
	publisher.sendUntilKeyframe(subscriber)
}

func TestMuteIsEnforcedAndSequenceContinues(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(camera)
	publisher.drainKeyframeRequests()
	countBeforeMute := len(subscriber.waitForPackets(publisher.sentCount))

	publisher.entry.Uplinks[0].Muted = true
	room.applyEntries()
	for range 10 {
		publisher.sendPacket(true)
	}
	room.waitForStats("the packets are dropped", func(s Stats) bool { return s.Drops.Muted == 10 })
	firstUnmutedNumber := publisher.sentCount
	publisher.entry.Uplinks[0].Muted = false
	room.applyEntries()
	publisher.sendUntilKeyframe(subscriber)

	next := subscriber.getPackets()[countBeforeMute]
	require.GreaterOrEqual(t, next.number, firstUnmutedNumber)
	require.Equal(t, receivedPacket{next.number, uint16(countBeforeMute), true}, next)
}

func TestResubscribingWithSameSSRCContinuesSequence(t *testing.T) {
	room := startRoom(t)
	observer := room.addSubscriber(microphone)
	publisher, subscriber := room.startTrack(microphone)
	downlinks := subscriber.entry.Downlinks
	subscriber.entry.Downlinks = nil
	room.applyEntries()
	subscriber.conn.SetStreams(nil, downlinks)
	publisher.sendPacket(false)
	observer.waitForPackets(2)
	subscriber.entry.Downlinks = downlinks
	room.applyEntries()
	publisher.sendPacket(false)
	require.Equal(t, receivedPacket{number: 2, sequenceNumber: 1}, subscriber.waitForPackets(2)[1])
}

func TestUplinkMovesToAnotherTransport(t *testing.T) {
	room := startRoom(t)
	oldPublisher, subscriber := room.startTrack(camera)
	oldPublisher.entry.Uplinks = nil
	newPublisher := room.addPublisher(camera)
	newPublisher.sentCount = 1000
	room.connectClients()
	newPublisher.sendPacket(false)
	newPublisher.sendUntilKeyframe(subscriber)
	next := subscriber.getPackets()[1]
	require.Equal(t, receivedPacket{next.number, 1, true}, next)
}

func TestNewSubscriberGetsKeyframeDespiteLostRequests(t *testing.T) {
	room := startRoom(t)
	publisher, _ := room.startTrack(camera)
	publisher.drainKeyframeRequests()
	publisher.setFilter(func(_ net.Conn, isOutgoing bool, datagram []byte) bool {
		return !isOutgoing && transport.Classify(datagram) == transport.SRTCP
	})
	requestCount := room.engine.Stats().KeyframeRequests
	subscriber := room.addSubscriber(camera)
	room.connectClients()
	room.waitForStats("the request is repeated", func(s Stats) bool { return s.KeyframeRequests >= requestCount+2 })
	publisher.setFilter(nil)
	publisher.sendUntilKeyframe(subscriber)
	require.True(t, subscriber.getPackets()[0].isKeyframe)
}

func TestStreamsDecryptAfterSequenceNumberWraps(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	for publisher.sentCount <= 70_000 {
		for range 100 {
			publisher.sendPacket(false)
		}
		subscriber.waitForPackets(publisher.sentCount)
	}
	lateSubscriber := room.addSubscriber(microphone)
	room.connectClients()
	publisher.sendPacket(false)
	require.Equal(t, []receivedPacket{{number: 70_001}}, lateSubscriber.waitForPackets(1))
	require.Equal(t, receivedPacket{number: 70_001, sequenceNumber: 70_001 - 65_536}, subscriber.waitForPackets(70_002)[70_001])
}

func TestReportsMeasureRoundTrip(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	// The measurement needs the publisher's sender report, the server's, and the subscriber's receiver report.
	waitUntil(t, "the session and its retransmission budget have a round-trip time", func() (isMeasured bool) {
		publisher.sendPacket(false)
		room.runOnWorker(func() {
			p := room.router.peersByUfrag[subscriber.entry.LocalUfrag]
			isMeasured = p.session.RoundTripTime != transport.NewSession().RoundTripTime &&
				p.session.RetransmissionBudget != rtpstream.RetransmissionBudget{}
		})
		return isMeasured
	})
}
