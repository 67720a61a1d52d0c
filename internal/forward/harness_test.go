package forward

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/internal/sdk/mediaclient"
)

const (
	camera     = "camera"
	microphone = "microphone"
)

var loopbackIP = netip.MustParseAddr("127.0.0.1")

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(2 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func createStream(trackID string, ssrc uint32) table.Stream {
	extensions := table.Extensions{TransportSequence: sdp.TransportSequenceID}
	if trackID == camera {
		return table.Stream{TrackID: trackID, Codec: codec.VP8, SSRC: ssrc, PayloadType: 96, Extensions: extensions}
	}
	return table.Stream{TrackID: trackID, SSRC: ssrc, PayloadType: 111, Extensions: extensions}
}

// testRoom is one room of a running engine. Tests edit the clients' entries and call applyEntries.
type testRoom struct {
	*Room
	t          testing.TB
	clients    []*testClient
	activation table.Activation
}

func startRoom(t testing.TB) *testRoom { return startRoomOn(t, udp.Listen, loopbackIP) }

func startRoomOn(t testing.TB, listen listenFunc, bindIPs ...netip.Addr) *testRoom {
	return startRoomWithConfig(t, listen, Config{BindIPs: bindIPs})
}

func startRoomWithConfig(t testing.TB, listen listenFunc, config Config) *testRoom {
	config.MaxWorkerCount, config.MaxAudioKbps, config.MaxVideoKbps = 3, maxLimitKbps, maxLimitKbps
	engine, err := newEngine(config, listen)
	if err != nil && containsFamily(config.BindIPs, netip.IPv6Loopback()) {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	require.NoError(t, err)
	engine.startReading()
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return &testRoom{Room: engine.OpenRoom(), t: t, activation: table.Activation{Epoch: 1}}
}

func (r *testRoom) addClient() *testClient {
	certificate, err := transport.NewCertificate()
	require.NoError(r.t, err)
	id := uint64(len(r.clients) + 1)
	c := &testClient{room: r, certificate: certificate, entry: table.Transport{
		ID: id, LocalUfrag: fmt.Sprint("server", id), LocalPassword: fmt.Sprint("password", id),
		RemoteUfrag: "client", RemoteFingerprint: certificate.Fingerprint(),
	}}
	c.state.Store(mediaclient.Connecting)
	r.clients = append(r.clients, c)
	return c
}

func (r *testRoom) addPublisher(trackID string) *testClient {
	c := r.addClient()
	c.entry.Uplinks = []table.Uplink{{Stream: createStream(trackID, 100+uint32(c.entry.ID))}}
	return c
}

func (r *testRoom) addSubscriber(trackID string) *testClient {
	c := r.addClient()
	c.entry.Downlinks = []table.Stream{createStream(trackID, 200)}
	return c
}

// startTrack connects a publisher and a subscriber, and delivers the packet with number 0.
func (r *testRoom) startTrack(trackID string) (publisher, subscriber *testClient) {
	publisher, subscriber = r.addPublisher(trackID), r.addSubscriber(trackID)
	r.connectClients()
	publisher.sendPacket(true)
	subscriber.waitForPackets(1)
	return publisher, subscriber
}

// applyEntries updates the table and the clients' streams, and starts the clients that are new.
func (r *testRoom) applyEntries() {
	next := table.Table{Activation: r.activation}
	for _, c := range r.clients {
		entry := c.entry
		entry.Uplinks, entry.Downlinks = slices.Clone(entry.Uplinks), slices.Clone(entry.Downlinks)
		next.Transports = append(next.Transports, entry)
	}
	r.Update(next)
	for _, c := range r.clients {
		if c.conn == nil {
			c.startConn()
		}
		var sending []table.Stream
		for _, u := range c.entry.Uplinks {
			sending = append(sending, u.Stream)
		}
		c.conn.SetStreams(sending, c.entry.Downlinks)
	}
}

func (r *testRoom) connectClients() {
	r.applyEntries()
	for _, c := range r.clients {
		c.waitForState(mediaclient.Connected)
	}
	r.waitForStats("all handshakes finish", func(s Stats) bool { return s.Handshakes == uint64(len(r.clients)) })
}

func (r *testRoom) waitForStats(description string, condition func(Stats) bool) {
	r.t.Helper()
	waitUntil(r.t, description, func() bool { return condition(r.engine.Stats()) })
}

// runOnWorker runs task on the worker's goroutine and waits for it.
func (r *testRoom) runOnWorker(task func()) {
	done := make(chan struct{})
	r.submitTask(func() { task(); close(done) })
	<-done
}

type receivedPacket struct {
	number         uint32
	sequenceNumber uint16
	isKeyframe     bool
}

// dropFilter reports whether a datagram is lost. Its calls are serialized.
type dropFilter func(socket net.Conn, isOutgoing bool, datagram []byte) bool

type testClient struct {
	room        *testRoom
	entry       table.Transport
	certificate *transport.Certificate
	conn        *mediaclient.Conn
	sentCount   uint32
	allowsTCP   bool
	// packetDelay is the duration of each OnPacket call, and readDelay that of each read. The latter disables filter.
	packetDelay, readDelay time.Duration
	// wrapSocket, if set, replaces readDelay and filter.
	wrapSocket func(*net.UDPConn) net.Conn

	state             atomic.Value
	keyframeRequested atomic.Bool

	mutex       sync.Mutex
	filter      dropFilter
	received    []receivedPacket
	activations []table.Activation
}

func (c *testClient) startConn() {
	c.conn = mediaclient.Connect(mediaclient.Config{
		Certificate: c.certificate,
		MayMove:     c.entry.MayMove,
		Local:       sdp.Endpoint{Ufrag: c.entry.RemoteUfrag},
		Remote:      c.getServerEndpoint(),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "tcp" && !c.allowsTCP {
				return nil, errors.New("TCP is blocked")
			}
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			if network == "tcp" {
				return socket, err
			}
			if c.wrapSocket != nil && err == nil {
				return c.wrapSocket(socket.(*net.UDPConn)), nil
			}
			if c.readDelay > 0 {
				return &delayedSocket{socket, udp.NewArrivalReader(socket), c.readDelay}, err
			}
			return &filteredSocket{socket, c}, err
		},
		OnPacket: func(_ string, packet *rtp.Packet, _ time.Time) {
			time.Sleep(c.packetDelay)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			number := binary.BigEndian.Uint32(packet.Payload[2:])
			c.received = append(c.received, receivedPacket{number, packet.SequenceNumber, codec.VP8.ParsePayload(packet.Payload).StartsKeyframe()})
		},
		OnActivation: func(activation table.Activation) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.activations = append(c.activations, activation)
		},
		OnKeyframeRequest: func(string) { c.keyframeRequested.Store(true) },
		OnStateChange:     func(state mediaclient.State) { c.state.Store(state) },
	})
	c.room.t.Cleanup(c.conn.Close)
}

func (c *testClient) getServerEndpoint() sdp.Endpoint {
	return sdp.Endpoint{Ufrag: c.entry.LocalUfrag, Password: c.entry.LocalPassword, Fingerprint: c.room.Fingerprint(), Candidates: c.room.Candidates()}
}

// sendPacket sends a one-packet VP8 frame that carries the next number.
func (c *testClient) sendPacket(isKeyframe bool) {
	payload := binary.BigEndian.AppendUint32([]byte{0x10, 0x01}, c.sentCount)
	if isKeyframe {
		payload[1] = 0
	}
	c.sentCount++
	require.NoError(c.room.t, c.conn.WriteRTP(c.entry.Uplinks[0].TrackID, &rtp.Packet{Payload: payload}))
}

// sendUntilKeyframe sends frames, with keyframes only on request, until subscriber gets a new keyframe.
func (c *testClient) sendUntilKeyframe(subscriber *testClient) {
	c.room.t.Helper()
	firstNumber := c.sentCount
	waitUntil(c.room.t, "a keyframe arrives", func() bool {
		c.sendPacket(c.keyframeRequested.Swap(false))
		return slices.ContainsFunc(subscriber.getPackets(), func(p receivedPacket) bool { return p.isKeyframe && p.number >= firstNumber })
	})
}

// drainKeyframeRequests satisfies the keyframe requests that are pending or in flight, so that a test
// can attribute the next one.
func (c *testClient) drainKeyframeRequests() {
	quietFrameCount := 0
	c.sendPacket(true)
	waitUntil(c.room.t, "keyframe requests stop", func() bool {
		isRequested := c.keyframeRequested.Swap(false)
		if quietFrameCount++; isRequested {
			quietFrameCount = 0
		}
		c.sendPacket(isRequested)
		return quietFrameCount > 20
	})
}

func (c *testClient) getPackets() []receivedPacket {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.received
}

func (c *testClient) waitForPackets(packetCount uint32) []receivedPacket {
	c.room.t.Helper()
	waitUntil(c.room.t, fmt.Sprint(packetCount, " packets arrive"), func() bool { return len(c.getPackets()) >= int(packetCount) })
	return c.getPackets()
}

func (c *testClient) waitForState(state mediaclient.State) {
	c.room.t.Helper()
	waitUntil(c.room.t, "the state is "+string(state), func() bool { return c.state.Load() == state })
}

func (c *testClient) setFilter(filter dropFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filter = filter
}

// dropFirstTransmissions loses each SRTP packet with one of sequenceNumbers once, and all parity.
func (c *testClient) dropFirstTransmissions(sequenceNumbers ...uint16) {
	c.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool {
		i := slices.Index(sequenceNumbers, binary.BigEndian.Uint16(datagram[2:]))
		if protocol := transport.Classify(datagram); i < 0 || protocol != transport.SRTP {
			return protocol == transport.Parity
		}
		sequenceNumbers = slices.Delete(sequenceNumbers, i, i+1)
		return true
	})
}

type delayedSocket struct {
	net.Conn
	arrivals udp.ArrivalReader
	delay    time.Duration
}

func (s *delayedSocket) ReadWithArrival(buffer []byte) (int, time.Time, error) {
	time.Sleep(s.delay)
	return s.arrivals.ReadWithArrival(buffer)
}

type filteredSocket struct {
	net.Conn
	client *testClient
}

func (s *filteredSocket) isDropped(isOutgoing bool, datagram []byte) bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.client.filter != nil && s.client.filter(s.Conn, isOutgoing, datagram)
}

func (s *filteredSocket) Write(datagram []byte) (int, error) {
	if s.isDropped(true, datagram) {
		return len(datagram), nil
	}
	return s.Conn.Write(datagram)
}

func (s *filteredSocket) Read(buffer []byte) (int, error) {
	for {
		if byteCount, err := s.Conn.Read(buffer); err != nil || !s.isDropped(false, buffer[:byteCount]) {
			return byteCount, err
		}
	}
}
