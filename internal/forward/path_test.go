package forward

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

func dropAll(net.Conn, bool, []byte) bool { return true }

func (c *testClient) waitForAddress(description string, matches func(clientAddress) bool) {
	c.room.t.Helper()
	waitUntil(c.room.t, "the server sends over "+description, func() (isMatch bool) {
		c.room.runOnWorker(func() { isMatch = matches(c.room.router.peersByUfrag[c.entry.LocalUfrag].address) })
		return isMatch
	})
}

func usesTCP(address clientAddress) bool { return address.tcp != nil }

func TestClientsConnectOverTCPWhereUDPIsBlocked(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
	for _, c := range room.clients {
		c.allowsTCP, c.filter = true, dropAll
	}
	room.connectClients()
	publisher.sendUntilKeyframe(subscriber)
}

func TestTransportMovesToTCPAndBackWithoutAHandshake(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
	subscriber.allowsTCP = true
	room.connectClients()

	subscriber.setFilter(dropAll)
	subscriber.conn.Rebind()
	subscriber.waitForAddress("TCP", usesTCP)
	publisher.sendUntilKeyframe(subscriber)

	subscriber.setFilter(nil)
	subscriber.waitForAddress("UDP", func(address clientAddress) bool { return !usesTCP(address) })
	publisher.sendUntilDecodable(subscriber)
	require.EqualValues(t, 2, room.engine.Stats().Handshakes)
}

func TestTransportMovesFromIPv4ToIPv6(t *testing.T) {
	t.Parallel()
	room := startRoomOn(t, udp.Listen, loopbackIP, netip.IPv6Loopback())
	publisher, subscriber := room.startTrack(camera)
	subscriber.setFilter(func(socket net.Conn, _ bool, _ []byte) bool {
		return socket.RemoteAddr().(*net.UDPAddr).IP.To4() != nil
	})
	subscriber.conn.Rebind()
	subscriber.waitForAddress("IPv6", func(address clientAddress) bool { return address.Addr().Is6() })
	publisher.sendUntilDecodable(subscriber)
	require.EqualValues(t, 2, room.engine.Stats().Handshakes)
}

func TestUnauthenticatedConnectionsGetNothingAndAreClosed(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	dialConnection := func(data string) net.Conn {
		connection, err := net.Dial("tcp", room.Candidates()[0].String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(tcpIdleTimeout/2)))
		_, err = io.WriteString(connection, data)
		require.NoError(t, err)
		return connection
	}
	for _, connection := range []net.Conn{dialConnection("\xff\xff"), dialConnection("\x00\x01\x16"), dialConnection("")} {
		received, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Empty(t, received)
	}
}

// heldDatagram is an outgoing datagram that a test delivers later.
type heldDatagram struct {
	socket net.Conn
	data   []byte
}

// A stalled server reads its sockets in any order, so a client's first socket can be heard after its second.
func TestDelayedPacketsOfAReplacedSocketDoNotMoveTheTransportBack(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	var held []heldDatagram
	var hasHeldCheck atomic.Bool
	publisher.setFilter(func(socket net.Conn, isOutgoing bool, datagram []byte) bool {
		if !isOutgoing || len(held) > 0 && held[0].socket != socket {
			return false
		}
		held = append(held, heldDatagram{socket, bytes.Clone(datagram)})
		hasHeldCheck.CompareAndSwap(false, transport.Classify(datagram) == transport.STUN)
		return true
	})
	waitUntil(t, "a check is held", hasHeldCheck.Load)
	publisher.sendPacket(true)
	publisher.conn.Rebind()
	room.waitForStats("the address changes", func(s Stats) bool { return s.AddressChanges == 1 })
	publisher.setFilter(nil)

	time.Sleep(time.Second) // exceeds the hold-down of a deselected address
	for _, datagram := range held {
		_, err := datagram.socket.Write(datagram.data)
		require.NoError(t, err)
	}
	subscriber.waitForPackets(2)
	require.EqualValues(t, 1, room.engine.Stats().AddressChanges)
}

func TestReplacedSocketIsReadUntilTheServerAnswersTheNewOne(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	subscriber.setFilter(func(_ net.Conn, isOutgoing bool, _ []byte) bool { return isOutgoing })
	subscriber.conn.Rebind()

	for start := time.Now(); time.Since(start) < consentTimeout*2/3; time.Sleep(100 * time.Millisecond) {
		publisher.sendPacket(true)
	}
	subscriber.waitForPackets(publisher.sentCount)
}

func TestOriginalReversesTheMoveOfACopyThatOvertookIt(t *testing.T) {
	for name, buildDatagram := range map[string]func(*steppedRoom) ([]byte, error){
		"STUN": func(room *steppedRoom) ([]byte, error) {
			return transport.NewChecker(sdp.Endpoint{}, sdp.Endpoint{Ufrag: "server"}, 1).BuildRequest(room.now)
		},
		"SRTP": func(room *steppedRoom) ([]byte, error) {
			client := room.participants[0]
			client.nextIndex++
			return client.session.EncryptRTP(room.now, client.buffers[0][:0], client.sender, rtpstream.Packet{Index: client.nextIndex, Payload: room.payload}), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			room := newSteppedRoom(t, 2)
			room.entries[0].LocalUfrag = "server"
			room.entries = room.entries[:1] // The second socket is the third party's.
			room.engine.index.replaceUfrags(room.Room, nil, room.entries)
			room.installKeys()
			client, thirdParty := room.participants[0].socket.LocalAddress(), room.participants[1].socket.LocalAddress()
			var selected []netip.AddrPort
			for _, sources := range [][]netip.AddrPort{{client}, {thirdParty, client}, {thirdParty, client}} {
				data, err := buildDatagram(room)
				require.NoError(t, err)
				for _, source := range sources {
					room.engine.routeDatagram(newDatagram(room.now, clientAddress{Route: udp.Route{AddrPort: source}}, data), func(*Room) {})
					batch := room.takeBatch()
					room.router.processBatch(room.worker, room.now, batch)
					batch.reset()
					selected = append(selected, room.router.peersByUfrag["server"].address.AddrPort)
				}
			}
			require.Equal(t, []netip.AddrPort{client, thirdParty, client, client, client}, selected)
		})
	}
}
