package signaling

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"github.com/gobwas/ws/wsutil"

	"github.com/wovenleaf/rsfu/internal/platform/tcpsocket"
	"github.com/wovenleaf/rsfu/protocol"
)

// readBufferBytes holds a ping or a request. A larger message is read without the buffer.
const readBufferBytes = 256

// MaxUnsentBytes keeps the backlog of a client that does not read out of the kernel, where no budget counts it.
const MaxUnsentBytes = 64 << 10

// errClosedByPeer is not io.EOF, which between two fragments would pass for the end of the message.
var errClosedByPeer = errors.New("the peer sent a close frame")

// readAllFunc returns a buffer from bufferpool.Get with all that the reader has.
type readAllFunc func(io.Reader) (*bytes.Buffer, error)

// socket is the server's end of a WebSocket. Between messages it holds no compressor and only a small
// buffer; see journal/decisions/memory.md. One goroutine may read while others write.
type socket struct {
	conn                         net.Conn
	hasSubprotocol, isCompressed bool

	frames       wsutil.Reader
	messageState wsflate.MessageState
	// waitForFrame limits the rate of incoming frames.
	waitForFrame func() error
	// timeout is BufferLimits.Timeout.
	timeout time.Duration

	writeMutex  sync.Mutex
	isCloseSent bool
}

// acceptSocket writes the response, also if it returns an error.
func acceptSocket(response http.ResponseWriter, request *http.Request, subprotocol string) (*socket, error) {
	compression := wsflate.Extension{Parameters: wsflate.DefaultParameters}
	upgrader := ws.HTTPUpgrader{
		Timeout: closeTimeout,
		Negotiate: func(offer httphead.Option) (httphead.Option, error) {
			accepted, _ := compression.Negotiate(offer) // An invalid offer is declined (RFC 7692, section 7).
			return accepted, nil
		},
		Protocol: func(name string) bool { return name == subprotocol },
	}
	// A client sends no frame before it has the response, so the HTTP server's buffers are empty.
	conn, _, handshake, err := upgrader.Upgrade(request, response)
	if err != nil {
		if conn != nil {
			_ = conn.Close()
		}
		return nil, err
	}
	tcpsocket.LimitUnsentBytes(conn, MaxUnsentBytes)
	_, isCompressed := compression.Accepted()
	s := newSocket(conn, isCompressed)
	s.hasSubprotocol = handshake.Protocol != ""
	return s, nil
}

func newSocket(conn net.Conn, isCompressed bool) *socket {
	s := &socket{conn: conn, isCompressed: isCompressed}
	s.frames = wsutil.Reader{
		Source: bufio.NewReaderSize(conn, readBufferBytes), State: ws.StateServerSide,
		OnIntermediate: s.handleControlFrame, OnContinuation: func(ws.Header, io.Reader) error { return s.waitForFrame() },
	}
	if isCompressed {
		s.frames.State |= ws.StateExtended
		s.frames.Extensions = []wsutil.RecvExtension{&s.messageState, wsutil.RecvExtensionFunc(rejectReservedBits)}
	}
	return s
}

// rejectReservedBits restores the check that ws.StateExtended turns off.
func rejectReservedBits(header ws.Header) (ws.Header, error) {
	if header.Rsv != 0 {
		return header, ws.ErrProtocolNonZeroRsv
	}
	return header, nil
}

// readMessage returns the next message. readAll gets its payload, and then its decompressed form if any.
func (s *socket) readMessage(readAll readAllFunc) (*bytes.Buffer, error) {
	header, err := s.frames.NextFrame()
	for err == nil && header.OpCode.IsControl() {
		if err = s.handleControlFrame(header, &s.frames); err == nil {
			header, err = s.frames.NextFrame()
		}
	}
	if err != nil {
		return nil, err
	}
	payload, err := readAll(&s.frames)
	if err != nil || !s.messageState.IsCompressed() {
		return payload, err
	}
	return decompressPayload(payload, readAll)
}

// discardUntilClose reads up to the peer's close frame. Closing with unread input would reset the
// connection, and the peer might lose the last message.
func (s *socket) discardUntilClose() {
	for s.frames.Discard() == nil {
		if header, err := s.frames.NextFrame(); err != nil || header.OpCode == ws.OpClose {
			return
		}
	}
}

// failConnection reports a framing error (RFC 6455, section 7.1.7). It discards the remaining input without
// parsing it, for the same reason as discardUntilClose.
func (s *socket) failConnection(err ws.ProtocolError) {
	s.writeClose(ws.StatusProtocolError, err.Error())
	_, _ = io.CopyN(io.Discard, s.conn, protocol.MaxMessageBytes)
}

func (s *socket) handleControlFrame(header ws.Header, frame io.Reader) error {
	payload, err := io.ReadAll(frame)
	if err == nil {
		err = s.waitForFrame()
	}
	switch {
	case err == nil && header.OpCode == ws.OpPing:
		return s.writeFrame(ws.NewPongFrame(payload), s.timeout)
	case err == nil && header.OpCode == ws.OpClose:
		s.writeClose(ws.StatusNormalClosure, "")
		return errClosedByPeer
	default:
		return err
	}
}

// writeClose sends the last frame, and gives the peer closeTimeout to reply.
func (s *socket) writeClose(status ws.StatusCode, reason string) {
	_ = s.conn.SetDeadline(time.Now().Add(closeTimeout))
	_ = s.writeFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason)), closeTimeout) // The connection ends either way.
}

func (s *socket) writeFrame(frame ws.Frame, timeout time.Duration) error {
	data, err := ws.CompileFrame(frame)
	if err != nil {
		return err
	}
	return s.writeFrames(data, time.Now().Add(timeout), frame.Header.OpCode == ws.OpClose)
}

func (s *socket) writeFrames(data []byte, deadline time.Time, endsWithClose bool) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isCloseSent {
		return net.ErrClosed
	}
	s.isCloseSent = endsWithClose
	_ = s.conn.SetWriteDeadline(deadline) // The write fails too.
	_, err := s.conn.Write(data)
	return err
}
