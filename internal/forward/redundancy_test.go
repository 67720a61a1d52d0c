package forward

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// sendKeyframe sends one keyframe of packetCount packets, and returns what a subscriber from its start receives.
func (c *testClient) sendKeyframe(packetCount int) (expected []receivedPacket) {
	timestamp := c.sentCount
	for index := range packetCount {
		header := []byte{0, 0}
		if index == 0 {
			header[0] = 0x10
		}
		expected = append(expected, receivedPacket{c.sentCount, uint16(c.sentCount), index == 0})
		require.NoError(c.room.t, c.conn.WriteRTP(camera, &rtp.Packet{
			Header:  rtp.Header{Timestamp: timestamp, Marker: index == packetCount-1},
			Payload: append(binary.BigEndian.AppendUint32(header, c.sentCount), make([]byte, 10*index)...),
		}))
		c.sentCount++
	}
	return expected
}

// dropAllTransmissions loses every SRTP packet with one of sequenceNumbers, so that only parity can deliver it.
func (c *testClient) dropAllTransmissions(sequenceNumbers ...uint16) {
	c.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool {
		return transport.Classify(datagram) == transport.SRTP && slices.Contains(sequenceNumbers, binary.BigEndian.Uint16(datagram[2:]))
	})
}

func TestParityRecoversTheFirstKeyframeOnBothLegs(t *testing.T) {
	for name, test := range map[string]struct {
		packetCount              int
		uplinkLoss, downlinkLoss []uint16
	}{
		"first and last":  {6, []uint16{0, 5}, []uint16{0, 5}},
		"the whole frame": {2, []uint16{0, 1}, []uint16{0, 1}},
		"two groups":      {40, []uint16{0, 39}, []uint16{3, 31, 32, 38}},
	} {
		t.Run(name, func(t *testing.T) {
			room := startRoom(t)
			publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
			publisher.dropAllTransmissions(test.uplinkLoss...)
			subscriber.dropAllTransmissions(test.downlinkLoss...)
			room.connectClients()
			expected := publisher.sendKeyframe(test.packetCount)
			require.ElementsMatch(t, expected, subscriber.waitForPackets(publisher.sentCount))
		})
	}
}

func TestParityRecoversNothingFromAMutedUplink(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.addPublisher(camera), room.addSubscriber(camera)
	publisher.entry.Uplinks[0].Muted = true
	publisher.dropAllTransmissions(0, 5)
	room.connectClients()
	publisher.sendKeyframe(6)
	room.waitForStats("the recovered packets are dropped too", func(s Stats) bool { return s.Drops.Muted == 6 })
	require.Empty(t, subscriber.getPackets())
}

func TestClientWithoutParityGetsTheFirstLastAndLatePacketsTwice(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.installKeys()
	room.runIdleBatches(time.Second, room.router.activation)
	source := room.router.getTrack(room.entries[0].Uplinks[0].Stream, 0).source
	room.router.processBatch(room.worker, room.now, &inputBatch{tasks: []func(){func() {
		for _, index := range []uint64{0, 1, 3, 4, 2} {
			source.forwardPacket(rtpstream.Packet{Index: index, RandomAccess: index == 0, Marker: index == 4})
		}
		source.forwardPacket(rtpstream.Packet{Index: 5, Timestamp: 1, Marker: true})
	}}})
	var sequenceNumbers []uint16
	room.readDatagrams(room.participants[1], func(data []byte) {
		require.Equal(t, transport.SRTP, transport.Classify(data))
		sequenceNumbers = append(sequenceNumbers, binary.BigEndian.Uint16(data[2:]))
	})
	require.Equal(t, []uint16{0, 0, 1, 3, 4, 4, 2, 2, 5}, sequenceNumbers)
}

func TestHandshakeMeasuresTheRoundTrip(t *testing.T) {
	const delay = 120 * time.Millisecond
	room := startRoom(t)
	client := room.addClient()
	client.setFilter(func(_ net.Conn, isOutgoing bool, datagram []byte) bool {
		if !isOutgoing && transport.Classify(datagram) == transport.DTLS {
			time.Sleep(delay)
		}
		return false
	})
	room.connectClients()
	var roundTripTime time.Duration
	room.runOnWorker(func() { roundTripTime = room.router.peersByUfrag[client.entry.LocalUfrag].session.RoundTripTime })
	require.GreaterOrEqual(t, roundTripTime, delay)
}
