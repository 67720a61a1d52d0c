package forward

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/noncetest"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// movingCall has a camera and a microphone with one subscriber each, on real sockets. Each replica is an engine.
type movingCall struct {
	t                       *testing.T
	active                  *testRoom
	publishers, subscribers []*testClient
	// isStandbySilent drops the mirror's messages.
	isStandbySilent *atomic.Bool
	inheritable     atomic.Pointer[[]table.Inheritable]

	mutex sync.Mutex
	// datagrams has every SRTP datagram that has reached each subscriber's sockets.
	datagrams [2][][]byte
	keys      [2][]byte
}

// startStallTolerantRoom keeps the video that waits through a stall of the test's process. Dropping it would cost a keyframe.
func startStallTolerantRoom(t *testing.T) *testRoom {
	return startRoomWithConfig(t, udp.Listen, Config{BindIPs: []netip.Addr{loopbackIP}, videoBacklogLimit: time.Minute})
}

func startMovingCall(t *testing.T) *movingCall {
	c := &movingCall{t: t, active: startStallTolerantRoom(t)}
	for i, trackID := range []string{camera, microphone} {
		c.publishers, c.subscribers = append(c.publishers, c.active.addPublisher(trackID)), append(c.subscribers, c.active.addSubscriber(trackID))
		c.subscribers[i].setFilter(func(_ net.Conn, isOutgoing bool, datagram []byte) bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if !isOutgoing && transport.Classify(datagram) == transport.SRTP {
				c.datagrams[i] = append(c.datagrams[i], bytes.Clone(datagram))
			}
			return false
		})
	}
	for i, client := range c.active.clients {
		client.entry.Move = table.Move{MayMove: true, FirstSSRC: 100, Signaling: []byte{byte(i)}}
	}
	c.active.connectClients()
	c.active.runOnWorker(func() {
		for i, subscriber := range c.subscribers {
			c.keys[i] = c.active.router.peers[peerKey{subscriber.entry.ID, subscriber.entry.RemoteFingerprint}].session.ExportKeys()
		}
	})
	for _, publisher := range c.publishers {
		publisher.sendPacket(true)
	}
	c.sendPackets(10)
	c.requireAllPackets()
	return c
}

func (c *movingCall) sendPackets(count int) {
	for range count {
		for _, publisher := range c.publishers {
			publisher.sendPacket(false)
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// requireAllPackets requires each packet once, under the sequence number that the first node would have given it.
func (c *movingCall) requireAllPackets() {
	for i, subscriber := range c.subscribers {
		packets := subscriber.waitForPackets(c.publishers[i].sentCount)
		slices.SortFunc(packets, func(a, b receivedPacket) int { return int(a.number) - int(b.number) })
		require.Len(c.t, packets, int(c.publishers[i].sentCount))
		for number, packet := range packets {
			require.EqualValues(c.t, number, packet.number)
			require.EqualValues(c.t, number, packet.sequenceNumber)
		}
	}
}

func (c *movingCall) startMirror() *testRoom {
	standby := startStallTolerantRoom(c.t)
	standby.clients = c.active.clients
	standby.SetInheritanceHandler(func(list []table.Inheritable) { c.inheritable.Store(&list) })
	c.active.applyEntries()
	isSilent := new(atomic.Bool)
	c.isStandbySilent = isSilent
	c.active.SetMirror(&MirrorConfig{Epoch: c.active.activation.Epoch, Send: func(call MirrorCall) {
		if !isSilent.Load() {
			reply, _ := standby.ReceiveMirror(call.Message)
			call.Finish(reply)
		}
	}})
	return standby
}

// addStandby returns once the standby has acknowledged a pin of both downlinks.
func (c *movingCall) addStandby() *testRoom {
	standby := c.startMirror()
	waitUntil(c.t, "the standby has both pins", func() bool {
		c.sendPackets(1)
		standby.standbyMirror.mutex.Lock()
		defer standby.standbyMirror.mutex.Unlock()
		receiver := standby.standbyMirror.receiver
		return receiver != nil && receiver.CountPins() == 2 && len(*c.inheritable.Load()) == len(standby.clients) &&
			!slices.ContainsFunc(*c.inheritable.Load(), func(offered table.Inheritable) bool { return len(offered.Signaling) == 0 })
	})
	return standby
}

func (c *movingCall) moveTo(next *testRoom) {
	next.activation = table.Activation{Epoch: c.active.activation.Epoch, Number: 1}
	for _, inheritable := range *c.inheritable.Load() {
		entry := &next.clients[inheritable.Signaling[0]].entry
		entry.Inherits, entry.FirstSSRC, entry.Vote = inheritable.ID, inheritable.FirstSSRC, 0
	}
	next.applyEntries()
	for _, client := range next.clients {
		client.conn.MoveTo(next.Candidates())
	}
	c.active = next
}

func (c *movingCall) winClaim() {
	epoch := c.active.activation.Epoch
	c.active.activation = table.Activation{Epoch: epoch + 1}
	c.active.applyEntries()
	requests := make(chan table.GrantRequest, 1000)
	c.active.SetGrantHandler(func(request table.GrantRequest) { requests <- request })
	c.active.ReceiveClaim(epoch)
	for range c.active.clients {
		request := <-requests
		require.NotZero(c.t, request.Ballot)
		c.active.clients[request.TransportID-1].entry.Vote = request.Ballot
	}
	c.active.applyEntries()
}

// pauseRoom returns the function that wakes r.
func (c *movingCall) pauseRoom(r *testRoom) (wake func()) {
	isPaused, woken := make(chan struct{}), make(chan struct{})
	r.submitTask(func() { close(isPaused); <-woken })
	<-isPaused
	wake = sync.OnceFunc(func() { close(woken) })
	c.t.Cleanup(wake)
	return wake
}

// auditNonces returns the number of rollover counters that the camera has used.
func (c *movingCall) auditNonces() (counterCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, datagrams := range c.datagrams {
		audit, err := noncetest.NewAudit(c.keys[i][2:18], c.keys[i][18:30])
		require.NoError(c.t, err)
		for _, datagram := range datagrams {
			_, err := audit.AddDatagram(datagram)
			require.NoError(c.t, err)
		}
		counterCount = max(counterCount, audit.CountRolloverCounters())
	}
	return counterCount
}

func (c *movingCall) requireNoKeyframeRequest() {
	require.Zero(c.t, c.active.engine.Stats().KeyframeRequests)
	require.False(c.t, c.publishers[0].keyframeRequested.Load())
}

func TestPlannedMovesLoseNoPacketAndNeedNoKeyframe(t *testing.T) {
	c := startMovingCall(t)
	c.publishers[0].drainKeyframeRequests()
	for range 3 {
		c.moveTo(c.addStandby())
		c.sendPackets(20)
		c.requireAllPackets()
		c.winClaim()
		c.sendPackets(200)
		c.requireNoKeyframeRequest()
	}
	c.requireAllPackets()
	require.Equal(t, 4, c.auditNonces())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, datagram := range slices.Concat(c.datagrams[:]...) {
		require.NotEqualValues(t, advancePayloadType, datagram[1], "the Go SDK needs no advance packet")
	}
}

func TestPausedReplicaThatWakesReusesNoNonce(t *testing.T) {
	c := startMovingCall(t)
	c.publishers[0].drainKeyframeRequests()
	previous, standby := c.active, c.addStandby()
	wake := c.pauseRoom(previous)
	c.sendPackets(50)
	c.moveTo(standby)
	c.sendPackets(20)
	c.requireAllPackets()

	sentCount := previous.engine.Stats().PacketsOut
	wake()
	previous.waitForStats("the previous replica has sent its backlog", func(s Stats) bool { return s.PacketsOut >= sentCount+50 })
	c.sendPackets(20)
	c.requireAllPackets()
	c.requireNoKeyframeRequest()
	require.Equal(t, 2, c.auditNonces())
}

func TestDeadStandbyCostsNoPacketAndNoKeyframe(t *testing.T) {
	c := startMovingCall(t)
	c.addStandby()
	c.isStandbySilent.Store(true)
	c.sendPackets(20)
	c.winClaim()
	c.sendPackets(20)
	c.requireAllPackets()

	c.publishers[0].drainKeyframeRequests()
	c.moveTo(c.addStandby())
	c.sendPackets(20)
	c.requireAllPackets()
	c.requireNoKeyframeRequest()
	require.Equal(t, 3, c.auditNonces(), "the reclaim skips the counter of the dead standby")
}

func TestNewMappingIsNotSilencedByASilentStandby(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		c := startMovingCall(t)
		c.addStandby()
		c.isStandbySilent.Store(isSilent)
		publisher, subscriber := c.publishers[1], c.subscribers[1]
		before := subscriber.waitForPackets(publisher.sentCount)
		publisher.entry.Uplinks[0].SSRC++
		c.active.applyEntries()
		c.sendPackets(5)

		packets := subscriber.waitForPackets(publisher.sentCount)[len(before):]
		gap := int(packets[0].sequenceNumber) - len(before)
		require.Len(t, packets, 5)
		if isSilent {
			require.Greater(t, gap, 4096, "the pinned numbers are skipped")
		}
		t.Logf("the gap is %d numbers with isSilent=%t", gap, isSilent)
		c.auditNonces()
	}
}

func TestVideoThatStartsAfterTheLastCheckpointIsNotDeliveredTwice(t *testing.T) {
	c := &movingCall{t: t, active: startStallTolerantRoom(t)}
	publisher, subscriber := c.active.addPublisher(camera), c.active.addSubscriber(camera)
	for i, client := range c.active.clients {
		client.entry.Move = table.Move{MayMove: true, FirstSSRC: 100, Signaling: []byte{byte(i)}}
	}
	c.active.connectClients()
	standby := c.startMirror()
	waitUntil(t, "the standby has both transports", func() bool { return c.inheritable.Load() != nil && len(*c.inheritable.Load()) == 2 })
	c.isStandbySilent.Store(true)
	publisher.sendPacket(true)
	publisher.sendPacket(false)
	subscriber.waitForPackets(2)

	c.moveTo(standby)
	waitUntil(t, "the standby receives for longer than a repair takes", func() bool {
		publisher.sendPacket(false)
		time.Sleep(5 * time.Millisecond)
		return standby.engine.Stats().PacketsIn > 30
	})
	waitUntil(t, "the video continues", func() bool {
		publisher.sendPacket(true)
		return len(subscriber.getPackets()) > 4
	})
	for _, packet := range subscriber.getPackets()[2:] {
		require.GreaterOrEqual(t, packet.number, uint32(2))
	}
}
