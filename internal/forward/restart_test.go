package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// restartICE gives c's entry new local credentials, and returns the previous endpoint.
func (c *testClient) restartICE() sdp.Endpoint {
	previous := c.getServerEndpoint()
	c.entry.PreviousCredentials = []table.Credentials{{Ufrag: previous.Ufrag, Password: previous.Password}}
	c.entry.LocalUfrag, c.entry.LocalPassword = previous.Ufrag+"restarted", previous.Password+"restarted"
	c.room.applyEntries()
	return previous
}

// A browser checks with the previous credentials until it has applied the answer to its ICE restart.
func TestICERestartAnswersChecksWithPreviousCredentials(t *testing.T) {
	room := startRoom(t)
	publisher, _ := room.startTrack(microphone)
	previous := publisher.restartICE()
	for _, server := range []sdp.Endpoint{previous, publisher.getServerEndpoint()} {
		socket, checker := room.dialWorker(), transport.NewChecker(sdp.Endpoint{Ufrag: "restarted"}, server, 0)
		request, err := checker.BuildRequest(time.Now())
		require.NoError(t, err)
		writeDatagram(t, socket, request)
		buffer := make([]byte, 1500)
		byteCount, err := socket.Read(buffer)
		require.NoError(t, err)
		_, err = checker.ReceiveResponse(time.Now(), buffer[:byteCount])
		require.NoError(t, err)
	}
}

func TestCheckFromBeforeAnICERestartDoesNotMoveThePath(t *testing.T) {
	room := startRoom(t)
	publisher, _ := room.startTrack(microphone)
	publisher.setFilter(dropAll)
	request, err := transport.NewChecker(sdp.Endpoint{Ufrag: "client"}, publisher.getServerEndpoint(), 1000).BuildRequest(time.Now())
	require.NoError(t, err)
	socket, replaySocket := room.dialWorker(), room.dialWorker()
	writeDatagram(t, socket, request)
	isOriginalSource := func(address clientAddress) bool { return address.String() == socket.LocalAddr().String() }
	publisher.waitForAddress("the check's socket", isOriginalSource)

	publisher.restartICE()
	writeDatagram(t, replaySocket, request)
	require.Equal(t, transport.STUN, readProtocol(t, replaySocket))
	var addresses []clientAddress
	room.runOnWorker(func() { addresses = room.router.peersByUfrag[publisher.entry.LocalUfrag].path.Addresses() })
	require.True(t, isOriginalSource(addresses[0]))
	for _, address := range addresses {
		require.NotEqual(t, replaySocket.LocalAddr().String(), address.String())
	}
}

func TestIndexReleasesPreviousCredentials(t *testing.T) {
	room := startRoom(t)
	publisher, _ := room.startTrack(microphone)
	first := publisher.restartICE()
	publisher.restartICE()
	require.NotContains(t, room.engine.index.byUfrag, first.Ufrag)
	room.Close()
	require.Empty(t, room.engine.index.byUfrag)
}
