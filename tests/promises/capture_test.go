package promises_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	masterKeyBytes, masterSaltBytes = 16, 12
	// drainDuration outlasts every pause, so the capture has what a woken node sends to a closed socket.
	drainDuration = time.Minute
)

// mirroredKeyPrefix precedes the AES-GCM master keys and salts of both directions in a mirror message: the field's length and the profile.
var mirroredKeyPrefix = []byte{2 * (2 + 2*(masterKeyBytes+masterSaltBytes)), 0, 7}

// masterKey is a master key followed by its salt.
type masterKey [masterKeyBytes + masterSaltBytes]byte

// observeClientKeys gives a capture the keys of the clients' handshakes, in a build with the tag clientkeys.
var observeClientKeys = func(*capture) {}

// capture has the datagrams that the run's clients send and receive, before the SDK filters them, and the keys that
// the run's nodes mirror to each other.
type capture struct {
	readClock func() time.Duration

	mutex   sync.Mutex
	keys    map[masterKey]bool
	sockets []*capturedSocket
	// publishers has the identity of each track id.
	publishers map[string]string
	ballots    map[ballotBox]*ballotCounts
}

type capturedDatagram struct {
	arrival time.Duration
	data    []byte
}

// capturedSocket is one client's UDP socket to one node. It belongs to one transport.
type capturedSocket struct {
	net.Conn
	capture  *capture
	receiver *participant
	address  string
	isClosed atomic.Bool
	// readMutex is held during each read.
	readMutex sync.Mutex
	// datagrams and sentDatagrams are guarded by capture.mutex.
	datagrams, sentDatagrams []capturedDatagram
}

func newCapture(readClock func() time.Duration) *capture {
	return &capture{readClock: readClock, keys: map[masterKey]bool{}, publishers: map[string]string{}, ballots: map[ballotBox]*ballotCounts{}}
}

func (c *capture) findKeys(peerData []byte) {
	for _, rest := range bytes.Split(peerData, mirroredKeyPrefix)[1:] {
		if len(rest) >= 2*len(masterKey{}) {
			c.addKey(masterKey(rest))
			c.addKey(masterKey(rest[len(masterKey{}):]))
		}
	}
}

func (c *capture) addKey(key masterKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keys[key] = true
}

func (c *capture) addTrack(trackID, publisher string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.publishers[trackID] = publisher
}

func (c *capture) getPublisher(trackID string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.publishers[trackID]
}

// findSocket returns the participant's last socket to a node, or nil.
func (c *capture) findSocket(p *participant, nodeIndex int) *capturedSocket {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, socket := range slices.Backward(c.sockets) {
		if socket.receiver == p && p.room.run.nodeLogs.FindMediaNode(socket.address) == nodeIndex {
			return socket
		}
	}
	return nil
}

// dialNode is the participant's client.Config.Dial.
func (p *participant) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := p.link.Dial(ctx, network, address)
	if err != nil || network != "udp" || !*auditsWire {
		return conn, err
	}
	c := p.room.run.capture
	socket := &capturedSocket{Conn: conn, capture: c, receiver: p, address: address}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sockets = append(c.sockets, socket)
	return socket, nil
}

func (s *capturedSocket) Read(buffer []byte) (byteCount int, err error) {
	if !s.isClosed.Load() {
		s.readMutex.Lock()
		defer s.readMutex.Unlock()
		byteCount, err = s.readDatagram(buffer)
	}
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (s *capturedSocket) readDatagram(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.appendDatagram(&s.datagrams, buffer[:max(byteCount, 0)])
	return byteCount, err
}

// appendDatagram ignores all but SRTP and SRTCP.
func (s *capturedSocket) appendDatagram(datagrams *[]capturedDatagram, data []byte) {
	const versionMask, rtpVersion, minBytes = 0xc0, 0x80, 24
	if len(data) >= minBytes && data[0]&versionMask == rtpVersion {
		datagram := capturedDatagram{s.capture.readClock(), bytes.Clone(data)}
		s.capture.mutex.Lock()
		defer s.capture.mutex.Unlock()
		*datagrams = append(*datagrams, datagram)
	}
}

func (s *capturedSocket) Write(datagram []byte) (int, error) {
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	s.appendDatagram(&s.sentDatagrams, datagram)
	if other := s.receiver.copySocket.Load(); other != nil && other != s {
		_, _ = other.Conn.Write(datagram) // It fails after drainDuration.
	}
	return s.Conn.Write(datagram)
}

// SetReadBuffer keeps the SDK's larger buffer, without which a stall of this process loses packets.
func (s *capturedSocket) SetReadBuffer(byteCount int) error {
	if socket, hasBuffer := s.Conn.(interface{ SetReadBuffer(int) error }); hasBuffer {
		return socket.SetReadBuffer(byteCount)
	}
	return nil
}

// Close ends the SDK's reads and writes at once, and the capture after drainDuration.
func (s *capturedSocket) Close() error {
	if s.isClosed.Swap(true) {
		return net.ErrClosed
	}
	time.AfterFunc(drainDuration, func() { s.Conn.Close() })
	err := s.SetReadDeadline(time.Now())
	go func() {
		s.readMutex.Lock()
		defer s.readMutex.Unlock()
		buffer := make([]byte, 2048)
		for err := s.SetReadDeadline(time.Time{}); err == nil; {
			_, err = s.readDatagram(buffer)
		}
	}()
	return err
}
