package netem

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"
)

const (
	streamReadBytes = 16 << 10
	// maxQueuedSegments stands in for the socket buffers. A sender blocks when they are full.
	maxQueuedSegments = 256
)

// segment is the result of one read: data, or with err the end of the stream.
type segment struct {
	data    []byte
	err     error
	arrival time.Time
}

// stream is one end of a relayed TCP connection, with what it has sent and is still in transit.
type stream struct {
	conn     net.Conn
	shaper   *shaper
	segments chan segment
	// reading ends when conn has no more data, or at close.
	reading     context.Context
	stopReading context.CancelFunc
}

// readStream starts to queue the data of conn, which it reads through reader.
func readStream(conn net.Conn, reader io.Reader, shaper *shaper) *stream {
	s := &stream{conn: conn, shaper: shaper, segments: make(chan segment, maxQueuedSegments)}
	s.reading, s.stopReading = context.WithCancel(context.Background())
	go s.queueSegments(reader)
	return s
}

func (s *stream) queueSegments(reader io.Reader) {
	defer s.stopReading()
	buffer := make([]byte, streamReadBytes)
	for {
		size, err := reader.Read(buffer)
		select {
		case s.segments <- segment{bytes.Clone(buffer[:size]), err, s.shaper.scheduleSegment(time.Now(), size)}:
		case <-s.reading.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

// deliverSegments writes the stream to destination. A close or a reset travels like data, so it
// does not cross a blocked gate.
func (s *stream) deliverSegments(ctx context.Context, destination net.Conn, route path) {
	for {
		var next segment
		select {
		case next = <-s.segments:
		case <-ctx.Done():
			return
		}
		if waitForArrival(ctx, next.arrival, route, s.shaper) != nil {
			return
		}
		if len(next.data) > 0 {
			// A failed write also fails the destination's reader, which reports it to this side.
			_, _ = destination.Write(next.data)
		}
		if errors.Is(next.err, io.EOF) {
			destination.Close()
			return
		} else if next.err != nil {
			resetConn(destination)
			return
		}
	}
}

func (s *stream) close() {
	s.stopReading()
	s.conn.Close()
}

// relayStreams connects two streams until both have ended or ctx ends, and then closes them.
func relayStreams(ctx context.Context, route path, a, b *stream) {
	ctx, cancel := context.WithCancel(ctx)
	defer a.close()
	defer b.close()
	defer cancel()
	go a.deliverSegments(ctx, b.conn, route)
	go b.deliverSegments(ctx, a.conn, route)
	for _, s := range []*stream{a, b} {
		select {
		case <-s.reading.Done():
		case <-ctx.Done():
		}
	}
}

// waitForArrival returns when a TCP segment that is due at arrival has crossed route.
func waitForArrival(ctx context.Context, arrival time.Time, route path, shaper *shaper) error {
	if err := sleepUntil(ctx, arrival); err != nil {
		return err
	}
	return route.waitUntilOpen(ctx, shaper.getRetransmissionTimeout())
}

// resetConn closes conn so that a TCP peer gets ECONNRESET.
func resetConn(conn net.Conn) {
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0) // fails only if the socket is closed already
	}
	conn.Close()
}
