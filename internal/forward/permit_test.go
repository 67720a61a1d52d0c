package forward

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func (r *testRoom) expirePermit() { r.engine.PermitForwardingUntil(time.Now()) }
func (r *testRoom) renewPermit()  { r.engine.PermitForwardingUntil(time.Now().Add(time.Hour)) }

func TestNothingIsForwardedPastTheDeadline(t *testing.T) {
	for name, test := range map[string]struct{ usesTCP, limitsRoom bool }{
		"UDP": {}, "TCP": {usesTCP: true}, "room on UDP": {limitsRoom: true}, "room on TCP": {usesTCP: true, limitsRoom: true},
	} {
		t.Run(name, func(t *testing.T) {
			room, usesTCP := startRoom(t), test.usesTCP
			expire, renew := room.expirePermit, room.renewPermit
			if test.limitsRoom {
				expire, renew = func() { room.LimitForwarding(time.Now()) }, func() { room.LimitForwarding(time.Time{}) }
			}
			publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
			for _, c := range room.clients {
				c.allowsTCP = usesTCP
				c.setFilter(func(net.Conn, bool, []byte) bool { return usesTCP })
			}
			room.renewPermit()
			room.connectClients()
			publisher.drainKeyframeRequests()
			renew() // A renewal before the deadline interrupts nothing.
			publisher.sendPacket(false)
			countBeforeLapse := len(subscriber.waitForPackets(publisher.sentCount))

			expire()
			for range 10 {
				publisher.sendPacket(true)
			}
			room.waitForStats("the packets are dropped", func(s Stats) bool { return s.Drops.NotPermitted == 10 })
			firstNumber := publisher.sentCount
			renew()
			publisher.sendUntilKeyframe(subscriber)
			first := subscriber.getPackets()[countBeforeLapse]
			require.True(t, first.isKeyframe)
			require.GreaterOrEqual(t, first.number, firstNumber)
			require.EqualValues(t, countBeforeLapse, first.sequenceNumber)
		})
	}
}

func TestPacketsInTheSocketDuringALapseAreDiscarded(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	room.delayRead(&room.mutex, func() {
		room.expirePermit()
		for range 100 {
			publisher.sendPacket(false)
		}
		room.renewPermit()
	})
	room.waitForStats("the packets are dropped", func(s Stats) bool { return s.Drops.NotPermitted == 100 })
	waitUntil(t, "forwarding resumes", func() bool {
		publisher.sendPacket(false)
		return len(subscriber.getPackets()) > 1
	})
	require.Greater(t, subscriber.getPackets()[1].number, uint32(100))
}

// startCachedStream returns a downlink that has sent packet 0. Every packet is a keyframe.
func startCachedStream(t *testing.T) (*steppedRoom, *downlink) {
	room := newSteppedRoom(t, 2)
	room.sendsFeedback = true
	room.installKeys()
	room.advanceTime(2 * frameInterval)
	return room, room.router.getTrack(room.entries[0].Uplinks[0].Stream, 0).downlinks[0]
}

func TestCachedPacketsAreNotSentDuringOrAfterALapse(t *testing.T) {
	room, d := startCachedStream(t)
	countCachedSends := func() (packetCount int) {
		room.router.processBatch(room.worker, room.now, &inputBatch{tasks: []func(){func() {
			d.retransmitPacket(0, false)
			if d.canSend() {
				d.startFromCache()
			}
			packetCount = len(d.peer.queue.video)
		}}})
		return packetCount
	}
	require.Equal(t, 2, countCachedSends(), "a retransmission and the last keyframe")
	room.engine.PermitForwardingUntil(time.Now())
	require.Zero(t, countCachedSends())
	room.engine.PermitForwardingUntil(time.Now().Add(time.Hour))
	require.Zero(t, countCachedSends())
}

func TestLapseAfterEncryptionDiscardsTheBatch(t *testing.T) {
	for _, limitsRoom := range []bool{false, true} {
		room, d := startCachedStream(t)
		setDeadline := room.engine.PermitForwardingUntil
		if limitsRoom {
			setDeadline = room.LimitForwarding
		}
		d.retransmitPacket(0, false)
		d.peer.sendQueue(room.worker)
		setDeadline(time.Now())
		setDeadline(time.Now().Add(time.Hour))
		room.worker.flushDatagrams()
		require.EqualValues(t, 1, room.engine.Stats().Drops.NotPermitted)
		room.readDatagrams(room.participants[1], func(data []byte) { require.NotEqual(t, transport.SRTP, transport.Classify(data)) })
	}
}

func TestLimitOfOneRoomDoesNotStopAnother(t *testing.T) {
	room := startRoom(t)
	room.engine.OpenRoom().LimitForwarding(time.Now())
	room.startTrack(microphone)
}
