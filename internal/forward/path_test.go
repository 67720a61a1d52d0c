package forward

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/udp"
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
	publisher.sendUntilKeyframe(subscriber)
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
	publisher.sendUntilKeyframe(subscriber)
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
