package forward

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const browserPassword = "browser password"

// startPassiveEntry returns the entry of a standby, a socket that has sent it a check, and that check.
func startPassiveEntry(t *testing.T, room *testRoom) (entry table.Transport, socket net.Conn, check []byte) {
	entry = table.Transport{ID: 1, LocalUfrag: "node", LocalPassword: "node password", RemoteUfrag: "browser", RemotePassword: browserPassword}
	entry.Move = table.Move{IsPassive: true, ControlsICE: true, RelayTicket: "ticket", MoveCount: 1}
	room.Update(table.Table{Transports: []table.Transport{entry}})
	checker := transport.NewChecker(sdp.Endpoint{Ufrag: "browser"}, sdp.Endpoint{Ufrag: "node", Password: entry.LocalPassword}, 0)
	check, err := checker.BuildRequest(time.Now())
	require.NoError(t, err)
	socket = room.dialWorker()
	writeDatagram(t, socket, check)
	return entry, socket, check
}

// answerNextCheck skips other datagrams, and reports whether the check was a nomination.
func answerNextCheck(t *testing.T, socket net.Conn) (isNomination bool) {
	var responder transport.Responder
	for buffer := make([]byte, 1500); ; {
		byteCount, err := socket.Read(buffer)
		require.NoError(t, err)
		if _, _, err := responder.ParseRequest(buffer[:byteCount]); err != nil {
			continue
		}
		_, response, err := responder.AnswerRequest(browserPassword, netip.MustParseAddrPort("192.0.2.1:1"))
		require.NoError(t, err)
		writeDatagram(t, socket, response)
		var request stun.Message
		require.NoError(t, stun.Decode(buffer[:byteCount], &request))
		return request.Contains(stun.AttrUseCandidate)
	}
}

func TestStandbyChecksAnIdlePairAndNominatesItWhenActivated(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	entry, socket, _ := startPassiveEntry(t, room)
	for end := time.Now().Add(transport.PassiveCheckInterval); time.Now().Before(end); {
		require.False(t, answerNextCheck(t, socket))
	}
	entry.IsPassive = false
	room.Update(table.Table{Transports: []table.Transport{entry}})
	waitUntil(t, "a check is a nomination", func() bool { return answerNextCheck(t, socket) })
}

func TestStandbyRelaysMediaUntilItIsActivated(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	local, remote := net.Pipe()
	room.engine.SetRelayResolver(func(ticket string, _ netip.AddrPort) func() net.Conn {
		if ticket != "ticket" {
			return nil
		}
		return func() net.Conn { return local }
	})
	holder, buffer := icetcp.NewConn(remote, &icetcp.Group{}), make([]byte, 1500)
	defer holder.Close()
	require.NoError(t, holder.SetReadDeadline(time.Now().Add(30*time.Second)))
	readFromStream := func() []byte {
		byteCount, err := holder.Read(buffer)
		require.NoError(t, err)
		return buffer[:byteCount]
	}
	entry, socket, check := startPassiveEntry(t, room)
	answerNextCheck(t, socket)
	require.Zero(t, room.engine.relay.flows.Stats().FlowCount, "checks alone need no stream")

	media := append([]byte{0x80, 111}, make([]byte, 40)...)
	writeDatagram(t, socket, media)
	require.Equal(t, check, readFromStream(), "the browser's check authenticates the stream")
	writeDatagram(t, holder, media)
	waitUntil(t, "the holder's packet arrives", func() bool { return readProtocol(t, socket) == transport.SRTP })
	writeDatagram(t, socket, media)
	waitUntil(t, "the browser's packet arrives", func() bool { return transport.Classify(readFromStream()) == transport.SRTP })

	entry.IsPassive = false
	room.Update(table.Table{Transports: []table.Transport{entry}})
	waitUntil(t, "the flow ends", func() bool { return room.engine.relay.flows.Stats().FlowCount == 0 })
}
