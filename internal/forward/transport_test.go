package forward

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/sdk/mediaclient"
)

func (r *testRoom) dialWorker() net.Conn {
	socket, err := net.Dial("udp", r.Candidates()[0].String())
	require.NoError(r.t, err)
	r.t.Cleanup(func() { socket.Close() })
	require.NoError(r.t, socket.SetReadDeadline(time.Now().Add(30*time.Second)))
	return socket
}

func writeDatagram(t *testing.T, socket net.Conn, datagram []byte) {
	_, err := socket.Write(datagram)
	require.NoError(t, err)
}

func readProtocol(t *testing.T, socket net.Conn) transport.Protocol {
	buffer := make([]byte, 1500)
	byteCount, err := socket.Read(buffer)
	require.NoError(t, err)
	return transport.Classify(buffer[:byteCount])
}

func TestRebindKeepsDTLSAndYieldsDecodableVideo(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(camera)
	for i, client := range []*testClient{subscriber, publisher} {
		publisher.drainKeyframeRequests()
		client.setFilter(dropAll)
		publisher.sendPacket(false)
		client.conn.Rebind()
		client.setFilter(nil)
		room.waitForStats("the address changes", func(s Stats) bool { return s.AddressChanges > uint64(i) })
		publisher.sendUntilDecodable(subscriber)
	}
	require.EqualValues(t, 2, room.engine.Stats().Handshakes)
}

func TestRebindDeliversPacketsQueuedAtReplacedSocket(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	stallEnded := make(chan struct{})
	subscriber.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool {
		if transport.Classify(datagram) == transport.SRTP {
			// The filter runs under the mutex, which the check on the new socket needs.
			subscriber.mutex.Unlock()
			<-stallEnded
			subscriber.mutex.Lock()
		}
		return false
	})
	for range 5 {
		publisher.sendPacket(false)
	}
	room.waitForStats("the packets are forwarded", func(s Stats) bool { return s.PacketsOut >= 6 })
	subscriber.conn.Rebind()
	room.waitForStats("the address changes", func(s Stats) bool { return s.AddressChanges > 0 })
	close(stallEnded)
	subscriber.waitForPackets(6)
	require.Zero(t, room.engine.Stats().Retransmissions)
}

func TestClientRebindsWhenSocketStaysSilent(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	var brokenSocket net.Conn
	subscriber.setFilter(func(socket net.Conn, _ bool, _ []byte) bool {
		if brokenSocket == nil {
			brokenSocket = socket
		}
		return socket == brokenSocket
	})
	room.waitForStats("the address changes", func(s Stats) bool { return s.AddressChanges > 0 })
	publisher.sendPacket(false)
	subscriber.waitForPackets(2)
}

func TestDownlinkPausesWithoutConsentAndResumesOnKeyframe(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(camera)
	subscriber.setFilter(func(_ net.Conn, isOutgoing bool, _ []byte) bool { return isOutgoing })
	waitUntil(t, "consent expires", func() (hasExpired bool) {
		room.runOnWorker(func() {
			p := room.router.peersByUfrag[subscriber.entry.LocalUfrag]
			p.receivedAt, hasExpired = room.router.now.Add(-consentTimeout), !p.isActive
		})
		return hasExpired
	})
	publisher.drainKeyframeRequests()
	subscriber.waitForState(mediaclient.Disconnected)
	require.Len(t, subscriber.getPackets(), 1)

	subscriber.setFilter(nil)
	subscriber.waitForState(mediaclient.Connected)
	publisher.sendUntilKeyframe(subscriber)
	next := subscriber.getPackets()[1]
	require.Equal(t, receivedPacket{next.number, 1, true}, next)
}

func TestAddressFollowsNewSRTPButNotReplays(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(camera)
	captured := make(chan []byte, 1)
	publisher.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool {
		if transport.Classify(datagram) == transport.SRTP {
			captured <- bytes.Clone(datagram)
		}
		return true
	})
	publisher.sendPacket(false)
	datagram, translatedSocket := <-captured, room.dialWorker()
	writeDatagram(t, translatedSocket, datagram)
	subscriber.waitForPackets(2)
	require.Equal(t, transport.SRTCP, readProtocol(t, translatedSocket))

	writeDatagram(t, room.dialWorker(), datagram)
	room.waitForStats("the replay is dropped", func(s Stats) bool { return s.Drops.Replayed == 1 })
	require.EqualValues(t, 1, room.engine.Stats().AddressChanges)
}

func TestCredentialChangeKeepsDTLS(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(camera)
	socket := room.dialWorker()
	sendCheck := func(localUfrag string, server sdp.Endpoint) {
		request, err := transport.NewChecker(sdp.Endpoint{Ufrag: localUfrag}, server, 1).BuildRequest(time.Now())
		require.NoError(t, err)
		writeDatagram(t, socket, request)
	}
	oldEndpoint, dropCount := publisher.getServerEndpoint(), room.engine.Stats().Drops.Unauthenticated
	publisher.entry.LocalUfrag, publisher.entry.LocalPassword, publisher.entry.RemoteUfrag = "restarted", "new password", "new client"
	room.applyEntries()
	sendCheck("client", oldEndpoint)
	room.waitForStats("the old credentials are refused", func(s Stats) bool { return s.Drops.Unauthenticated > dropCount })

	sendCheck("new client", publisher.getServerEndpoint())
	require.Equal(t, transport.STUN, readProtocol(t, socket))
	require.Equal(t, transport.SRTCP, readProtocol(t, socket))
	publisher.sendPacket(false)
	subscriber.waitForPackets(2)
	require.EqualValues(t, 2, room.engine.Stats().Handshakes)
}

func TestWrongFingerprintFails(t *testing.T) {
	room := startRoom(t)
	client := room.addPublisher(camera)
	client.entry.RemoteFingerprint = room.Fingerprint()
	room.applyEntries()
	client.waitForState(mediaclient.Failed)
	room.waitForStats("the failure is counted", func(s Stats) bool { return s.HandshakeFailures == 1 })
	require.Zero(t, room.engine.Stats().Handshakes)
}

func TestMediaThatOvertakesLastFlightIsDelivered(t *testing.T) {
	room := startRoom(t)
	publisher, observer := room.startTrack(camera)
	subscriber := room.addSubscriber(camera)
	subscriber.setFilter(func(_ net.Conn, isOutgoing bool, datagram []byte) bool {
		return !isOutgoing && transport.StartsLastFlight(datagram)
	})
	room.applyEntries()
	room.waitForStats("the server finishes the handshake", func(s Stats) bool { return s.Handshakes == 3 })
	publisher.sendPacket(true)
	observer.waitForPackets(2)
	subscriber.setFilter(nil)
	require.Equal(t, []receivedPacket{{1, 0, true}}, subscriber.waitForPackets(1))
}

func TestInvalidDatagramsAreCountedAndHarmless(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	var clientSocket net.Conn
	publisher.setFilter(func(socket net.Conn, _ bool, _ []byte) bool { clientSocket = socket; return false })
	publisher.sendPacket(false)
	publisher.setFilter(nil)

	random := rand.NewChaCha8([32]byte{})
	uplinkHeader, err := rtp.Header{Version: 2, PayloadType: 111, SSRC: publisher.entry.Uplinks[0].SSRC, SequenceNumber: 30_000}.Marshal()
	require.NoError(t, err)
	for _, socket := range []net.Conn{clientSocket, room.dialWorker()} {
		for _, prefix := range [][]byte{nil, {0, 1}, {21}, {22}, {0x80, 96}, {0x80, 200}, uplinkHeader} {
			for _, byteCount := range []int{0, 1, 12, 28, 100, 1500, 4000} {
				datagram := make([]byte, byteCount)
				_, _ = random.Read(datagram)
				copy(datagram, prefix)
				writeDatagram(t, socket, datagram)
			}
			publisher.sendPacket(false)
			require.Len(t, subscriber.waitForPackets(publisher.sentCount), int(publisher.sentCount))
		}
	}
	stats := room.engine.Stats()
	require.GreaterOrEqual(t, stats.Drops.Malformed, uint64(30))
	require.GreaterOrEqual(t, stats.Drops.Unauthenticated, uint64(30))
	require.Zero(t, stats.AddressChanges)
}

func TestClientCannotSendOnAnotherUplink(t *testing.T) {
	room := startRoom(t)
	other := room.addClient()
	publisher, subscriber := room.startTrack(microphone)
	other.conn.SetStreams([]table.Stream{publisher.entry.Uplinks[0].Stream}, nil)
	for range 5 {
		require.NoError(t, other.conn.WriteRTP(microphone, &rtp.Packet{Payload: []byte("not the publisher")}))
	}
	room.waitForStats("the packets are dropped", func(s Stats) bool { return s.Drops.UnknownSSRC == 5 })
	publisher.sendPacket(false)
	require.Equal(t, []receivedPacket{{0, 0, true}, {1, 1, false}}, subscriber.waitForPackets(2))
}

func TestClosingRoomReleasesAllState(t *testing.T) {
	room := startRoom(t)
	room.startTrack(camera)
	room.Close()
	room.applyEntries()
	var entryCount int
	room.runOnWorker(func() {
		index := &room.engine.index
		index.mutex.Lock()
		defer index.mutex.Unlock()
		addressCount := 0
		for range index.byAddress.Range {
			addressCount++
		}
		entryCount = len(room.router.peers) + len(index.byUfrag) + addressCount + len(index.bySSRC) + len(room.router.tracks)
	})
	require.Zero(t, entryCount)
	require.Zero(t, room.engine.Stats().Transports)
}
