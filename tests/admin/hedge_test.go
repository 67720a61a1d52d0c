package admin_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	hedgeSeed           = flag.Uint64("hedge-seed", 1, "seed of the faults in TestHedgedAudioRespectsRestrictions")
	hedgeRoundCount     = flag.Int("hedge-rounds", 4, "number of restrictions in TestHedgedAudioRespectsRestrictions")
	hedgePreviousBinary = flag.String("hedge-previous-binary", "", "executable of the previous release for the store and one node in TestHedgedAudioRespectsRestrictions")
)

// hedgeRun records the audio that one tutor receives. Each payload is the time of its WriteRTP call.
type hedgeRun struct {
	*testCluster
	gates     *clustertest.Gates
	random    *rand.Rand
	startedAt time.Time
	tutor     *timedSpeaker
	ownerName atomic.Value

	mutex sync.Mutex
	// deliveries is indexed by track id and payload.
	deliveries                          map[string]map[time.Duration][]audioDelivery
	standbyPacketCount, srtpPacketCount int
}

type audioDelivery struct {
	Node      string
	ArrivedAt time.Duration
}

// timedSpeaker is a participant whose signaling input can be suspended, so that it keeps sending after a moderation.
type timedSpeaker struct {
	*clustertest.Participant
	microphone                     *client.LocalTrack
	isSignalingSuspended, isSilent atomic.Bool
}

// observedConn suspends the reads of a TCP socket, and checks the SRTP packets that a UDP socket receives.
type observedConn struct {
	net.Conn
	run     *hedgeRun
	speaker *timedSpeaker
	// checksums is indexed by SSRC and sequence number, and is nil for TCP. run.mutex guards it.
	checksums map[[2]uint32]uint32
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	for c.checksums == nil && c.speaker.isSignalingSuspended.Load() && c.run.t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
	// RFC 7983 and RFC 5761 distinguish SRTP from STUN, DTLS and SRTCP.
	if packet := buffer[:length]; c.checksums != nil && length >= 12 && packet[0]>>6 == 2 && (packet[1] < 192 || packet[1] > 223) {
		nonce, checksum := [2]uint32{binary.BigEndian.Uint32(packet[8:]), uint32(binary.BigEndian.Uint16(packet[2:]))}, crc32.ChecksumIEEE(packet)
		c.run.mutex.Lock()
		defer c.run.mutex.Unlock()
		if previous, found := c.checksums[nonce]; found {
			assert.Equal(c.run.t, previous, checksum, "two different packets have SSRC %d and sequence number %d", nonce[0], nonce[1])
		}
		c.checksums[nonce] = checksum
		c.run.srtpPacketCount++
	}
	return length, err
}

func (r *hedgeRun) joinSpeaker(identity string, config client.Config) *timedSpeaker {
	s := &timedSpeaker{Participant: clustertest.NewParticipant(r.t, r.Cluster, waiter), microphone: client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})}
	config.URLs, config.Token, config.Tracks = r.URLs(), r.signToken(identity, time.Now()), []*client.LocalTrack{s.microphone}
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := s.Link.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		observed := &observedConn{Conn: conn, run: r, speaker: s}
		if network == "udp" {
			observed.checksums = map[[2]uint32]uint32{}
		}
		return observed, nil
	}
	var err error
	s.Session, err = client.Join(newContext(r.t), config)
	require.NoError(r.t, err)
	r.t.Cleanup(s.Close)
	go func() {
		for timestamp := uint32(0); s.Err() == nil; timestamp += 480 {
			if s.isSilent.Load() {
				time.Sleep(time.Millisecond)
				continue
			}
			_ = s.microphone.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: timestamp}, Payload: binary.BigEndian.AppendUint64(nil, uint64(r.readClock()))})
			time.Sleep(10 * time.Millisecond)
		}
	}()
	return s
}

func (r *hedgeRun) readClock() time.Duration { return time.Since(r.startedAt) }

func (r *hedgeRun) recordPacket(packet client.Packet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deliveries[packet.TrackID] == nil {
		r.deliveries[packet.TrackID] = map[time.Duration][]audioDelivery{}
	}
	writtenAt := time.Duration(binary.BigEndian.Uint64(packet.RTP.Payload))
	r.deliveries[packet.TrackID][writtenAt] = append(r.deliveries[packet.TrackID][writtenAt], audioDelivery{packet.Node, r.readClock()})
	if packet.Node != r.ownerName.Load() {
		r.standbyPacketCount++
	}
}

func (r *hedgeRun) waitForAudioFrom(speaker *timedSpeaker, packetCount int) {
	countPackets := func() int {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return len(r.deliveries[speaker.microphone.ID()])
	}
	expected := countPackets() + packetCount
	waitUntil(r.t, "audio arrives", func() bool { return countPackets() >= expected })
}

// startFault pauses or kills the tutor's owner, or pauses another node, and returns a function that waits for the recovery.
func (r *hedgeRun) startFault() (waitForRecovery func()) {
	target := r.Nodes[r.random.IntN(len(r.Nodes))]
	targetsOwner, isKill := r.random.IntN(4) > 0, r.random.IntN(6) == 0
	for _, node := range r.Nodes {
		if targetsOwner && node.Name == r.ownerName.Load() {
			target = node
		}
	}
	duration := []time.Duration{130, 200, 400, 1000, 2500}[r.random.IntN(5)] * time.Millisecond
	r.t.Logf("%v: %s stops for %v (killed: %t)", r.readClock(), target.Name, duration, isKill)
	var fault sync.WaitGroup
	fault.Go(func() {
		if isKill {
			target.Kill()
			time.Sleep(duration)
			assert.NoError(r.t, target.Start(newContext(r.t)))
			return
		}
		target.Pause()
		time.Sleep(duration)
		target.Resume()
	})
	r.t.Cleanup(fault.Wait)
	return fault.Wait
}

// startPartition cuts some links of node 0, and returns a function that waits for the end of that.
func (r *hedgeRun) startPartition() (waitForRecovery func()) {
	mask, duration := 1+r.random.IntN(7), time.Duration(500+r.random.IntN(4000))*time.Millisecond
	r.t.Logf("%v: node-0 loses the links %03b (from peers, to peers, store) for %v; the owner is %s", r.readClock(), mask, duration, r.ownerName.Load())
	var fault sync.WaitGroup
	for index, gate := range []*netem.Gate{&r.gates.Store, &r.gates.ToPeers, &r.gates.FromPeers} {
		if mask&(1<<index) != 0 {
			gate.Block()
			fault.Go(func() {
				time.Sleep(duration)
				gate.Unblock()
			})
		}
	}
	return fault.Wait
}

// applyRestriction returns once the restriction is confirmed. The returned function requests its end.
func (r *hedgeRun) applyRestriction(kind, identity string, student *timedSpeaker) (liftRestriction func()) {
	trackID := student.microphone.ID()
	switch kind {
	case "self-mute":
		student.WaitForCall(student.SetMuted(trackID, true))
	case "unsubscribe":
		r.tutor.WaitForCall(r.tutor.SetSubscribed(trackID, false))
		return func() { r.tutor.WaitForCall(r.tutor.SetSubscribed(trackID, true)) }
	default:
		student.isSignalingSuspended.Store(true)
		waitUntil(r.t, "the command is confirmed", func() bool {
			_, err := r.attemptCommand("room", kind, roomName, identity, "--idempotency-key="+identity)
			return err == nil
		})
	}
	if kind == "ban" {
		return func() {}
	}
	return func() {
		student.isSignalingSuspended.Store(false)
		waitUntil(r.t, "the unmute is saved", func() bool {
			_, err := student.SetMuted(trackID, false).Wait(newContext(r.t))
			return err == nil
		})
	}
}

func startHedgeRun(t *testing.T) *hedgeRun {
	gates := clustertest.NewGates(t)
	r := &hedgeRun{
		testCluster: startClusterWithConfig(t, localcluster.Config{Binary: *hedgePreviousBinary, Router: gates}), random: rand.New(rand.NewPCG(*hedgeSeed, 0)),
		gates: gates, startedAt: time.Now(), deliveries: map[string]map[time.Duration][]audioDelivery{},
	}
	if *hedgePreviousBinary != "" {
		for _, node := range []*localcluster.Node{r.Nodes[0], r.Nodes[2]} {
			require.NoError(t, node.Terminate(newContext(t)))
			node.SetBinary(clustertest.BuildBinary(t))
			require.NoError(t, node.Start(newContext(t)))
		}
	}
	r.tutor = r.joinSpeaker("tutor", client.Config{
		OnPacket: r.recordPacket,
		Trace:    &client.Trace{Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { r.ownerName.Store(welcome.Node.Name) }},
	})
	return r
}

// A fault follows the end of each restriction, so the standby replays a period that includes the restriction.
func TestHedgedAudioRespectsRestrictions(t *testing.T) {
	r := startHedgeRun(t)
	for round := range *hedgeRoundCount {
		kind, identity := []string{"mute", "unsubscribe", "ban", "self-mute"}[round%4], fmt.Sprintf("student-%d", round)
		student := r.joinSpeaker(identity, client.Config{})
		r.waitForAudioFrom(student, 80)
		waitForRecovery := func() {}
		switch r.random.IntN(3) {
		case 0:
			waitForRecovery = r.startFault()
		case 1:
			waitForRecovery = r.startPartition()
		}
		liftRestriction := r.applyRestriction(kind, identity, student)
		confirmedAt := r.readClock()
		time.Sleep(time.Duration(50+r.random.IntN(400)) * time.Millisecond)
		waitForRecovery()
		liftedAt := r.readClock()
		liftRestriction()
		r.startFault()()
		if kind == "ban" {
			student.isSignalingSuspended.Store(false)
			student.WaitForEnd(protocol.CodeBanned)
			liftedAt = r.readClock()
		} else {
			r.waitForAudioFrom(student, 30)
			require.NoError(t, student.Leave(newContext(t)))
		}
		r.mutex.Lock()
		for writtenAt, deliveries := range r.deliveries[student.microphone.ID()] {
			assert.Len(t, deliveries, 1, "round %d: deliveries of the packet written at %v", round, writtenAt)
			assert.False(t, confirmedAt < writtenAt && writtenAt < liftedAt,
				"round %d: the packet written at %v was delivered despite the %s from %v to %v: %v", round, writtenAt, kind, confirmedAt, liftedAt, deliveries)
		}
		r.mutex.Unlock()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	t.Logf("%d SRTP packets checked, %d packets delivered by another node than the owner", r.srtpPacketCount, r.standbyPacketCount)
	require.NotZero(t, r.srtpPacketCount)
}

// The standby wakes with the old subscription, the copies and the silence reports. The student is silent meanwhile, because
// the SDK drops the backlog after any newer packet.
func TestStalledReplicaDeliversNoAudioFromBeforeAResubscription(t *testing.T) {
	r := startHedgeRun(t)
	student := r.joinSpeaker("student", client.Config{})
	for range 3 {
		r.waitForAudioFrom(student, 100)
		var pausedNodes []*localcluster.Node
		for _, node := range r.Nodes {
			if node.Name != r.ownerName.Load() {
				node.Pause()
				pausedNodes = append(pausedNodes, node)
			}
		}
		r.gates.ToPeers.Block() // The feed must not overtake the backlog.
		subscribe := r.applyRestriction("unsubscribe", "student", student)
		confirmedAt := r.readClock()
		time.Sleep(300 * time.Millisecond)
		student.isSilent.Store(true)
		liftedAt := r.readClock()
		subscribe()
		for _, node := range pausedNodes {
			node.Resume()
		}
		time.Sleep(300 * time.Millisecond)
		student.isSilent.Store(false)
		r.waitForAudioFrom(student, 30)
		r.gates.ToPeers.Unblock()
		r.mutex.Lock()
		for writtenAt, deliveries := range r.deliveries[student.microphone.ID()] {
			assert.False(t, confirmedAt < writtenAt && writtenAt < liftedAt, "the packet written at %v was delivered: %v", writtenAt, deliveries)
		}
		r.mutex.Unlock()
	}
}
