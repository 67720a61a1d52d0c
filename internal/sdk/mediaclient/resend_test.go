package mediaclient

import (
	"encoding/binary"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// recordingSocket has the sequence number of each datagram. Conn.mutex guards it.
type recordingSocket struct {
	net.Conn
	sequenceNumbers []uint16
}

func (s *recordingSocket) Write(datagram []byte) (int, error) {
	s.sequenceNumbers = append(s.sequenceNumbers, binary.BigEndian.Uint16(datagram[2:]))
	return len(datagram), nil
}

// movedCamera has sent cameraPacketCount packets, moved, and been asked for the last outagePacketCount.
type movedCamera struct {
	*Conn
	t            *testing.T
	socket       recordingSocket
	payloadBytes int
}

const cameraPacketCount, outagePacketCount, cameraInterval = 300, 50, 8 * time.Millisecond

func newMovedCamera(t *testing.T, payloadBytes int, capacity congestion.BurstCapacity) *movedCamera {
	keys, err := transport.NewKeys(srtp.ProtectionProfileAeadAes128Gcm, srtp.SessionKeys{
		LocalMasterKey: make([]byte, 16), LocalMasterSalt: make([]byte, 12), RemoteMasterKey: make([]byte, 16), RemoteMasterSalt: make([]byte, 12),
	})
	require.NoError(t, err)
	c := &movedCamera{t: t, payloadBytes: payloadBytes, Conn: &Conn{session: transport.NewSession(), path: newPath(Config{}), sendersByTrack: map[string]*sender{}}}
	s := c.openSender(table.Stream{TrackID: "camera", Codec: codec.VP8, SSRC: 2})
	c.session.SetKeys(keys)
	c.state, c.session.RoundTripTime = Connected, 100*time.Millisecond
	c.sendPackets(cameraPacketCount)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session.Estimator.RestoreBurstCapacity(capacity)
	c.keepPathMeasurements(time.Now(), c.session.Estimator.Reset)
	c.path.socket = &c.socket
	for distance := range uint16(outagePacketCount) {
		c.retransmitPacket(time.Now(), s, cameraPacketCount-outagePacketCount+distance)
	}
	t.Cleanup(func() { time.Sleep(2 * time.Second) }) // The pacer's timer ends.
	return c
}

func (c *movedCamera) sendPackets(count int) {
	payload := make([]byte, c.payloadBytes)
	payload[0], payload[1] = 0x10, 1 // the start of a VP8 frame that is no keyframe
	for range count {
		advanceClock(cameraInterval)
		require.NoError(c.t, c.WriteRTP("camera", &rtp.Packet{Payload: payload}))
	}
}

func (c *movedCamera) listSent() []uint16 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.socket.sequenceNumbers
}

func TestOutageIsResentAtTheRateOfAPathThatHasQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMovedCamera(t, 1000, congestion.BurstCapacity{Bitrate: 2_000_000, HasQueued: true})
		c.sendPackets(25)
		require.InDelta(t, 52, len(c.listSent()), 4, "2 Mbit/s for 200 ms, and a burst of 20 ms")
		c.sendPackets(75)
		expected := []uint16{cameraPacketCount - 1}
		for number := uint16(cameraPacketCount - outagePacketCount); number < cameraPacketCount+100; number++ {
			if number != expected[0] {
				expected = append(expected, number)
			}
		}
		require.Equal(t, expected, c.listSent(), "the outage's last packet, and then each other one in order")
	})
}

func TestOutageIsResentTwiceOnAPathWithSpareCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMovedCamera(t, 1000, congestion.BurstCapacity{Bitrate: 10_000_000})
		advanceClock(30 * time.Millisecond)
		require.Len(t, c.listSent(), 2*outagePacketCount)
	})
}

func TestOutageOfSmallPacketsIsNotDelayedByTheirHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMovedCamera(t, 8, congestion.BurstCapacity{})
		c.sendPackets(10)
		require.GreaterOrEqual(t, len(c.listSent()), outagePacketCount+10)
	})
}
