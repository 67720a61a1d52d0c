package peer

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// A stream is a request whose two bodies carry a relayed client's bytes for as long as both ends keep it open. Tunnels and
// relayed media each have their own connections, so they never delay a call, and media never delays a tunnel.
const (
	tunnelPath = "/v1/tunnel"
	mediaPath  = "/v1/media"
	// relayHeader has the URL of a media stream's sender, and clientHeader the address of its client.
	relayHeader  = "Rsfu-Relay"
	clientHeader = "Rsfu-Client"
	// streamBufferBytes holds a datagram, or a typical message.
	streamBufferBytes = 4 << 10
	// streamCloseTimeout bounds the last write of a stream.
	streamCloseTimeout = 2 * time.Second
)

// ServerHTTP2Config suits many streams. A client allocates a buffer of MaxReadFrameSize for each.
var ServerHTTP2Config = http.HTTP2Config{MaxConcurrentStreams: 4096, MaxReadFrameSize: 16 << 10}

// OpenTunnel returns at once with a stream to the Services.ServeTunnel of target. The stream ends with ctx, or if the request fails.
func (c *Client) OpenTunnel(ctx context.Context, target store.Node) net.Conn {
	return c.openStream(ctx, c.tunnels, target, tunnelPath, c.header.Clone())
}

// OpenMediaStream is OpenTunnel for Services.ServeMediaStream.
func (c *Client) OpenMediaStream(ctx context.Context, target store.Node, relayURL string, client netip.AddrPort) net.Conn {
	header := c.header.Clone()
	header.Set(relayHeader, relayURL)
	header.Set(clientHeader, client.String())
	return c.openStream(ctx, c.media, target, mediaPath, header)
}

// clientStream cancels its request when it is closed.
type clientStream struct {
	net.Conn
	cancel context.CancelFunc
}

func (s clientStream) Close() error {
	s.cancel()
	return s.Conn.Close()
}

func (c *Client) openStream(ctx context.Context, pool *http.Client, target store.Node, path string, header http.Header) net.Conn {
	local, remote := net.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = remote.Close() })
	go func() {
		defer cancel()
		// The transport closes the request's body when that ends, which must not discard the rest of the response.
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.PeerURL+path, io.NopCloser(remote))
		if err != nil {
			return
		}
		request.Header, request.ContentLength = header, -1
		timer := time.AfterFunc(c.timeout, cancel)
		response, err := pool.Do(request)
		if timer.Stop(); err != nil {
			return
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK && response.Header.Get(incarnationHeader) == target.Incarnation {
			copyStream(remote, response.Body)
		}
		cancel() // Closing an HTTP/2 response waits for the end of the request's body.
	}()
	return clientStream{local, cancel}
}

func newMediaHandler(serve func(stream net.Conn, relayURL string, client netip.AddrPort)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		serveStream(response, request, func(stream net.Conn) {
			if client, err := netip.ParseAddrPort(request.Header.Get(clientHeader)); err == nil && request.Header.Get(relayHeader) != "" {
				serve(stream, request.Header.Get(relayHeader), client)
			}
		})
	}
}

// serveStream keeps the request open until serve returns.
func serveStream(response http.ResponseWriter, request *http.Request, serve func(net.Conn)) {
	controller := http.NewResponseController(response)
	if controller.EnableFullDuplex() != nil || controller.SetReadDeadline(time.Time{}) != nil ||
		controller.SetWriteDeadline(time.Time{}) != nil || controller.Flush() != nil {
		return
	}
	local, remote := net.Pipe()
	var copies sync.WaitGroup
	copies.Go(func() {
		defer remote.Close()
		copyStream(remote, request.Body)
	})
	copies.Go(func() {
		defer remote.Close()
		copyStream(flushingWriter{response, controller}, remote)
	})
	serve(local)
	// Neither body may be used after the handler has returned. These calls fail only if the stream has ended.
	_, _, _ = local.Close(), controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now().Add(streamCloseTimeout))
	copies.Wait()
}

// copyStream returns at the end of source, or at an error, which ends the stream in the same way.
func copyStream(destination io.Writer, source io.Reader) {
	_, _ = io.CopyBuffer(destination, source, make([]byte, streamBufferBytes))
}

type flushingWriter struct {
	response   http.ResponseWriter
	controller *http.ResponseController
}

func (w flushingWriter) Write(data []byte) (int, error) {
	if count, err := w.response.Write(data); err != nil {
		return count, err
	}
	return len(data), w.controller.Flush()
}
