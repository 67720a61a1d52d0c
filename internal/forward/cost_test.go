package forward

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	packetsPerFrame     = 2
	frameInterval       = time.Second / 15
	transportSequenceID = 3
)

// steppedRoom drives a room without the dispatcher, on a virtual clock. Every participant publishes a
// camera at 150 kbit/s and subscribes to all others. Output goes to real sockets.
type steppedRoom struct {
	*Room
	t            testing.TB
	worker       *worker
	entries      []table.Transport
	participants []*steppedParticipant
	now          time.Time
	frameCount   int
	payload      []byte
	timestamp    uint32
	// sendsFeedback makes the participants confirm the packets that they receive.
	sendsFeedback bool
}

type steppedParticipant struct {
	socket    *udp.Socket
	session   *transport.Session
	sender    *rtpstream.Sender
	recorder  congestion.Recorder
	header    rtp.Header
	nextIndex uint64
	buffers   [packetsPerFrame][udp.MaxDatagramBytes]byte
}

func createKeys(t testing.TB) *transport.Keys {
	key, salt := make([]byte, 16), make([]byte, 12)
	keys, err := transport.NewKeys(srtp.ProtectionProfileAeadAes128Gcm, srtp.SessionKeys{LocalMasterKey: key, LocalMasterSalt: salt, RemoteMasterKey: key, RemoteMasterSalt: salt})
	require.NoError(t, err)
	return keys
}

func newSteppedRoom(t testing.TB, participantCount int) *steppedRoom {
	engine, err := newEngine(Config{BindIPs: []netip.Addr{loopbackIP}, MaxWorkerCount: 3}, udp.Listen)
	require.NoError(t, err)
	t.Cleanup(func() { engine.Close() })
	r := &steppedRoom{Room: engine.OpenRoom(), t: t, worker: newWorker(engine), now: time.Now(), payload: append([]byte{0x10}, make([]byte, 624)...)}
	var streams []table.Stream
	for i := range participantCount {
		streams = append(streams, table.Stream{TrackID: fmt.Sprint(camera, i), Codec: codec.VP8, SSRC: uint32(i), PayloadType: 96, Extensions: table.Extensions{TransportSequence: transportSequenceID}})
	}
	for i, stream := range streams {
		r.entries = append(r.entries, table.Transport{
			ID: uint64(i), Uplinks: []table.Uplink{{Stream: stream}}, Downlinks: slices.Concat(streams[:i], streams[i+1:]),
		})
		socket, err := udp.Listen(netip.AddrPortFrom(loopbackIP, 0))
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		session := transport.NewSession()
		session.SetKeys(createKeys(t))
		session.RepeatsDatagrams = true
		r.participants = append(r.participants, &steppedParticipant{socket: socket, session: session, sender: session.OpenSender(stream)})
	}
	return r
}

// connectPeers installs keys, and forwards frames until the caches have their final size.
func (r *steppedRoom) connectPeers() {
	r.installKeys()
	r.advanceTime(40 * frameInterval)
}

// installKeys applies the table and connects its peers without handshakes.
func (r *steppedRoom) installKeys() {
	r.router.processBatch(r.worker, r.now, &inputBatch{table: &table.Table{Transports: r.entries}})
	for key, p := range r.router.peers {
		p.session.SetKeys(createKeys(r.t))
		p.changeAddress(clientAddress{Route: udp.Route{AddrPort: r.participants[key.transportID].socket.LocalAddress()}}, 0)
	}
}

func (r *steppedRoom) advanceTime(duration time.Duration) {
	for range duration / frameInterval {
		r.forwardFrames(len(r.participants))
	}
}

// forwardFrames processes one batch with a frame from each of the next frameCount participants.
func (r *steppedRoom) forwardFrames(frameCount int) {
	for range frameCount {
		p := r.participants[r.frameCount%len(r.participants)]
		for i := range p.buffers {
			data := p.session.EncryptRTP(r.now, p.buffers[i][:0], p.sender, rtpstream.Packet{Index: p.nextIndex, Timestamp: r.timestamp, Payload: r.payload})
			p.nextIndex++
			r.engine.routeDatagram(newDatagram(r.now, clientAddress{Route: udp.Route{AddrPort: p.socket.LocalAddress()}}, data), func(*Room) {})
		}
		r.frameCount++
		r.now = r.now.Add(frameInterval / time.Duration(len(r.participants)))
	}
	batch := r.takeBatch()
	r.router.processBatch(r.worker, r.now, batch)
	batch.reset()
	if r.sendsFeedback {
		for key, p := range r.router.peers {
			r.confirmPackets(r.participants[key.transportID], p)
		}
	}
}

// confirmPackets reads the socket of client, and passes the feedback that is due to p without encryption.
func (r *steppedRoom) confirmPackets(client *steppedParticipant, p *peer) {
	r.readDatagrams(client, func(data []byte) {
		if transport.Classify(data) == transport.SRTP {
			_, err := client.header.Unmarshal(data)
			require.NoError(r.t, err)
			client.recorder.RecordArrival(r.now, binary.BigEndian.Uint16(client.header.GetExtension(transportSequenceID)))
		}
	})
	if client.recorder.IsFeedbackDue() {
		p.session.Estimator.ReceiveFeedback(r.now, client.recorder.AppendFeedback(client.buffers[0][:0], 0, 0))
	}
}

func (r *steppedRoom) readDatagrams(client *steppedParticipant, handle func(data []byte)) {
	for {
		datagrams, hasMore, err := client.socket.ReadBatch()
		require.NoError(r.t, err)
		for _, received := range datagrams {
			handle(received.Data)
		}
		if !hasMore {
			return
		}
	}
}

func measureHeapBytes() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties sync.Pools.
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	for _, sendsFeedback := range []bool{false, true} {
		room := newSteppedRoom(t, 4)
		room.sendsFeedback = sendsFeedback
		room.connectPeers()
		for _, p := range room.router.peers {
			p.nextReportAt = room.now.Add(time.Hour) // Reports allocate, once per second.
		}
		packetCount := room.engine.Stats().PacketsOut
		require.Zero(t, testing.AllocsPerRun(49, func() { room.advanceTime(2 * frameInterval) }))
		const feedbackCount = 100
		require.EqualValues(t, 100*4*packetsPerFrame*3+feedbackCount, room.engine.Stats().PacketsOut-packetCount)
	}
}

func TestMemoryPerTransportIsSmall(t *testing.T) {
	const participantCount = 40
	// Without feedback, the caches and the send histories have their maximum sizes.
	for sendsFeedback, maxBytes := range map[bool]int{false: 124_300, true: 72_300} {
		room := newSteppedRoom(t, participantCount)
		room.sendsFeedback = sendsFeedback
		room.drainSockets() // Allocates the clients' receive buffers.
		heapBytes := measureHeapBytes()
		room.connectPeers()
		bytesPerTransport := (measureHeapBytes() - heapBytes) / participantCount
		runtime.KeepAlive(room)
		t.Logf("%d bytes per transport with sendsFeedback=%t", bytesPerTransport, sendsFeedback)
		require.Less(t, bytesPerTransport, maxBytes)
	}
}

func TestPublishCyclesDoNotGrowMemory(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.connectPeers()
	publisher, ssrc := room.participants[0], uint32(1000)
	runCycles := func(cycleCount int) (heapBytes int) {
		for range cycleCount {
			ssrc++
			stream := table.Stream{TrackID: fmt.Sprint("screen", ssrc), Codec: codec.VP8, SSRC: ssrc, PayloadType: 96}
			publisher.session.CloseSender(publisher.sender)
			publisher.sender, publisher.nextIndex = publisher.session.OpenSender(stream), 0
			room.entries[0].Uplinks, room.entries[1].Downlinks = []table.Uplink{{Stream: stream}}, []table.Stream{stream}
			room.next.table = &table.Table{Transports: slices.Clone(room.entries)}
			room.forwardFrames(2)
		}
		return measureHeapBytes()
	}
	heapBytes := runCycles(300)
	require.Less(t, runCycles(5000)-heapBytes, 50_000)
	require.Greater(t, room.engine.Stats().PacketsOut, uint64(5300*2*packetsPerFrame))
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// drainSockets returns how many datagrams each subscriber's socket holds.
func (r *steppedRoom) drainSockets() (datagramCounts []int) {
	for _, p := range r.participants {
		datagramCount := 0
		r.readDatagrams(p, func([]byte) { datagramCount++ })
		datagramCounts = append(datagramCounts, datagramCount)
	}
	return datagramCounts
}

func TestWorkersShareTheSubscribersOfALargeBatch(t *testing.T) {
	const participantCount = 30
	room := newSteppedRoom(t, participantCount)
	for i := range room.entries {
		room.entries[i].Uplinks[0].Extensions = table.Extensions{} // Feedback would change the counts.
	}
	room.connectPeers()
	room.router.nextMaintenanceAt = room.now.Add(time.Hour)
	room.drainSockets()
	room.forwardFrames(participantCount)
	require.Equal(t, slices.Repeat([]int{(participantCount - 1) * packetsPerFrame}, participantCount), room.drainSockets())
	require.Greater(t, room.engine.pool.workerCount, 1)
}

// BenchmarkForwarding measures a 40-person room from decryption to delivery on loopback sockets. It
// leaves out recvmmsg, the wakeup of the worker, and the wakeups and reads of the subscribers.
func BenchmarkForwarding(b *testing.B) {
	const participantCount = 40
	for _, framesPerBatch := range []int{1, 4, 20} {
		b.Run(fmt.Sprint("frames_per_batch=", framesPerBatch), func(b *testing.B) {
			room := newSteppedRoom(b, participantCount)
			room.connectPeers()
			packetCount, cpuTime := room.engine.Stats().PacketsOut, time.Duration(0)
			for b.Loop() {
				room.drainSockets()
				cpuTime -= measureCPUTime(b)
				for range participantCount / framesPerBatch {
					room.forwardFrames(framesPerBatch)
				}
				cpuTime += measureCPUTime(b)
			}
			b.ReportMetric(float64(room.engine.Stats().PacketsOut-packetCount)/cpuTime.Seconds(), "packets/cpu-s")
		})
	}
}
