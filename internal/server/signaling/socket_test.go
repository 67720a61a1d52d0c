package signaling

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/protocol"
)

// sendFrames opens another WebSocket, with compression, and sends frames on it.
func (f *fixture) sendFrames(frames ...ws.Frame) net.Conn {
	dialer := ws.Dialer{Protocols: []string{protocol.Subprotocol}}
	dialer.Extensions = append(dialer.Extensions, wsflate.DefaultParameters.Option())
	conn, _, _, err := dialer.Dial(f.ctx, strings.Replace(f.url, "http", "ws", 1))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	writeFrames(f.t, conn, frames...)
	return conn
}

func writeFrames(t *testing.T, conn net.Conn, frames ...ws.Frame) {
	var data []byte
	for _, frame := range frames {
		data = append(data, ws.MustCompileFrame(ws.MaskFrame(frame))...)
	}
	_, err := conn.Write(data)
	require.NoError(t, err)
}

func TestPingBetweenFragmentsIsAnswered(t *testing.T) {
	f := connectClient(t)
	conn := f.sendFrames(
		ws.NewFrame(ws.OpText, false, []byte(resumeJSON[:9])), ws.NewPingFrame([]byte("ping")),
		ws.NewFrame(ws.OpContinuation, true, []byte(resumeJSON[9:])))
	pong, err := ws.ReadHeader(conn)
	require.NoError(t, err)
	require.Equal(t, ws.NewPongFrame([]byte("ping")).Header, pong)
	require.Equal(t, "algebra", receiveInput[cluster.Route](f).Room)
}

func TestIncompleteOrInvalidMessageIsNotRouted(t *testing.T) {
	reserved := ws.NewTextFrame([]byte(resumeJSON))
	reserved.Header.Rsv = ws.Rsv(false, true, false)
	for name, frame := range map[string]ws.Frame{
		"first fragment only": ws.NewFrame(ws.OpText, false, []byte(resumeJSON)),
		"RSV2 is set":         reserved,
		"invalid UTF-8":       ws.NewTextFrame([]byte(strings.Replace(resumeJSON, "{", "{\"\xff\":0,", 1))),
	} {
		t.Run(name, func(t *testing.T) {
			f := connectClient(t)
			_, _ = io.ReadAll(f.sendFrames(frame, ws.NewCloseFrame(nil))) // The server may reset the connection.
			require.Empty(t, f.inputs)
		})
	}
}

func TestInvalidCompressionOfferIsDeclined(t *testing.T) {
	f := connectClient(t)
	dialer := ws.Dialer{
		Protocols: []string{protocol.Subprotocol},
		Header:    ws.HandshakeHeaderString("Sec-WebSocket-Extensions: permessage-deflate; unknown\r\n"),
	}
	conn, _, handshake, err := dialer.Dial(f.ctx, strings.Replace(f.url, "http", "ws", 1))
	require.NoError(t, err)
	require.Empty(t, handshake.Extensions)
	require.NoError(t, conn.Close())
}

func TestCompressedBytesCountTowardTheRateLimit(t *testing.T) {
	f := connectClient(t)
	conn := f.sendFrames(ws.NewTextFrame([]byte(resumeJSON)))
	id := receiveInput[cluster.Route](f).Attach.Connection
	f.server.Bind(id, f.deliverInput)
	limiter := f.server.findEndpoint(id).(*connection).limiter
	limiter.SetLimit(0.001)

	const emptyBlock, extraCount = "\x00" + flushMarker, 100
	encoded, err := compressFrame([]byte(pingJSON))
	require.NoError(t, err)
	reader := bytes.NewBuffer(encoded)
	header, err := ws.ReadHeader(reader)
	require.NoError(t, err)
	ping := ws.Frame{Header: header, Payload: reader.Bytes()}
	ping.Payload = append([]byte(strings.Repeat(emptyBlock, extraCount*bytesPerExtraMessage/len(emptyBlock))), ping.Payload...)
	ping.Header.Length = int64(len(ping.Payload))
	writeFrames(t, conn, ping)
	receiveInput[any](f)
	require.Less(t, limiter.Tokens(), float64(messagesPerSecond-extraCount))
}

func TestFramingErrorClosesWithAProtocolError(t *testing.T) {
	f := connectClient(t)
	for expected, frame := range map[error]ws.Frame{
		ws.ErrProtocolOpCodeReserved:         ws.NewFrame(3, true, nil),
		ws.ErrProtocolContinuationUnexpected: ws.NewFrame(ws.OpContinuation, true, nil),
		ws.ErrProtocolControlPayloadOverflow: ws.NewPingFrame(make([]byte, 10*readBufferBytes)),
	} {
		conn := f.sendFrames(frame).(*net.TCPConn)
		require.NoError(t, conn.CloseWrite())
		reply, err := io.ReadAll(conn)
		require.NoError(t, err, expected)
		require.Equal(t, ws.MustCompileFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusProtocolError, expected.Error()))), reply)
	}
}
