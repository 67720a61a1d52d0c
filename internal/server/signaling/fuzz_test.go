package signaling

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/protocol"
)

// scriptedConn returns input and discards what is written.
type scriptedConn struct {
	net.Conn
	input io.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (scriptedConn) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedConn) Close() error                      { return nil }
func (scriptedConn) SetReadDeadline(time.Time) error   { return nil }
func (scriptedConn) SetWriteDeadline(time.Time) error  { return nil }
func (scriptedConn) SetDeadline(time.Time) error       { return nil }

func newScriptedConnection(t *testing.T, input []byte, isCompressed bool) *connection {
	permit, err := admission.NewLimiter(DefaultLimits).Admit(time.Now(), netip.Addr{})
	require.NoError(t, err)
	c := newConnection(newSocket(scriptedConn{input: bytes.NewReader(input)}, isCompressed), permit, newBudget(DefaultBufferLimits))
	c.limiter.SetLimit(rate.Inf)
	t.Cleanup(c.abort)
	return c
}

func createCompressedFrame(t testing.TB, text []byte) ws.Frame {
	encoded, err := compressFrame(text)
	require.NoError(t, err)
	reader := bytes.NewBuffer(encoded)
	header, err := ws.ReadHeader(reader)
	require.NoError(t, err)
	return ws.Frame{Header: header, Payload: reader.Bytes()}
}

func FuzzFrames(f *testing.F) {
	encodeFrame := func(frame ws.Frame) []byte { return ws.MustCompileFrame(ws.MaskFrame(frame)) }
	f.Add(encodeFrame(createCompressedFrame(f, []byte(resumeJSON))), true)
	f.Add(slices.Concat(encodeFrame(ws.NewFrame(ws.OpText, false, []byte("{"))), encodeFrame(ws.NewPingFrame(nil)),
		encodeFrame(ws.NewFrame(ws.OpContinuation, true, []byte("}"))), encodeFrame(ws.NewCloseFrame(nil))), false)
	f.Add([]byte("\x81\xff\x7f\xff\xff\xff\xff\xff\xff\xffmask"), false)
	f.Fuzz(func(t *testing.T, input []byte, isCompressed bool) {
		c := newScriptedConnection(t, input, isCompressed)
		defer c.socket.discardUntilClose()
		for range len(input) + 1 {
			message, err := c.socket.readMessage(c.readAll)
			if err != nil {
				return
			}
			require.LessOrEqual(t, message.Len(), protocol.MaxMessageBytes)
		}
		require.Fail(t, "read more messages than the input has bytes")
	})
}

func FuzzDecompression(f *testing.F) {
	f.Add(createCompressedFrame(f, []byte(resumeJSON)).Payload)
	f.Add(createCompressedFrame(f, make([]byte, 2*protocol.MaxMessageBytes)).Payload)
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newScriptedConnection(t, nil, true)
		if text, err := decompressPayload(bytes.NewBuffer(bytes.Clone(data)), c.readAll); err == nil {
			require.LessOrEqual(t, text.Len(), protocol.MaxMessageBytes)
		}
		data = data[:min(len(data), protocol.MaxMessageBytes)]
		text, err := decompressPayload(bytes.NewBuffer(createCompressedFrame(t, data).Payload), c.readAll)
		require.NoError(t, err)
		require.Equal(t, string(data), text.String())
	})
}

func FuzzForwardedFor(f *testing.F) {
	f.Add("203.0.113.9, [::ffff:10.0.0.1]:80,,fe80::1%eth0")
	proxies, client := Proxies{netip.MustParsePrefix("10.0.0.0/8")}, netip.MustParseAddr("198.51.100.7")
	f.Fuzz(func(t *testing.T, forged string) {
		findSource := func(remoteAddress string, values ...string) netip.Addr {
			return proxies.findSource(remoteAddress, http.Header{"X-Forwarded-For": values})
		}
		require.Equal(t, client, findSource("198.51.100.7:1", forged), "without a proxy")
		require.Equal(t, client, findSource("10.0.0.1:1", forged+", 198.51.100.7"), "appended to the header")
		require.Equal(t, client, findSource("10.0.0.1:1", forged, "198.51.100.7"), "in a second header")
		require.False(t, proxies.contains(findSource("10.0.0.1:1", forged)))
	})
}
