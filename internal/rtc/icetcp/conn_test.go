package icetcp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// newStalledConn returns a Conn that sends only what the test takes with takeFrames.
func newStalledConn(group *Group) *Conn {
	stream, _ := net.Pipe()
	c := NewConn(stream, group)
	c.isWriting = true
	return c
}

func TestUnreadConnectionDropsWholeDatagramsInsteadOfBlocking(t *testing.T) {
	local, remote := net.Pipe()
	group := &Group{}
	sender, receiver := NewConn(local, group), NewConn(remote, group)
	defer sender.Close()
	const datagramBytes = 1000
	maxBytes := classLimits[Video].maxBytes
	for range 3 * maxBytes / datagramBytes {
		sender.QueueDatagram(time.Now().Add(time.Hour), Video, make([]byte, datagramBytes))
	}
	require.LessOrEqual(t, int(group.queuedBytes.Load()), maxBytes+timestampBytes+lengthBytes+datagramBytes)

	for range maxBytes / (timestampBytes + lengthBytes + datagramBytes) {
		byteCount, err := receiver.Read(make([]byte, 1500))
		require.NoError(t, err)
		require.Equal(t, datagramBytes, byteCount)
	}
	_, err := receiver.Read(make([]byte, 999))
	require.ErrorContains(t, err, "1000 bytes, the limit is 999")
}

func TestClassesAreSentInOrderUntilTheyExpire(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "\x00\x01c\x00\x01a\x00\x01v", time.Second / 2: "\x00\x01c\x00\x01v", 2 * time.Second: ""} {
		c, now := newStalledConn(&Group{}), time.Now()
		c.QueueDatagram(now, Video, []byte("v"))
		c.QueueDatagram(now, Audio, []byte("a"))
		c.QueueDatagram(now, Control, []byte("c"))
		require.Equal(t, expected, string(c.takeFrames(now.Add(delay))))
		require.EqualValues(t, 3-len(expected)/3, c.group.DropCount.Load())
	}
}

func TestAllowMediaDropsQueuedMediaOnly(t *testing.T) {
	now := time.Now()
	c := newStalledConn(&Group{})
	c.AllowMedia = now.Before
	for class := range classCount {
		c.QueueDatagram(now, class, []byte{byte(class)})
	}
	c.QueueDatagram(now.Add(time.Nanosecond), Video, []byte("v"))
	require.Equal(t, "\x00\x01\x00\x00\x01v", string(c.takeFrames(now)))
}

func TestGroupBoundsTheSumOfItsQueues(t *testing.T) {
	const connectionCount = 200
	group, now, datagram := &Group{}, time.Now(), make([]byte, 1400)
	t.Cleanup(func() { require.Zero(t, group.queuedBytes.Load()) })
	for range connectionCount {
		c := newStalledConn(group)
		t.Cleanup(func() { _ = c.Close() })
		for range 400 {
			c.QueueDatagram(now, Video, datagram)
		}
		require.NotZero(t, c.queuedBytes)
	}
	require.Less(t, group.queuedBytes.Load(), int64(maxGroupBytes+connectionCount*maxIdleBytes))
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("\x00\x01a\x00\x00\x00\x03abc\xff\xff"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		c, buffer := &Conn{socket: socketReader{socket: iotest.HalfReader(bytes.NewReader(stream))}}, make([]byte, 1500)
		c.reader = bufio.NewReader(&c.socket)
		for {
			byteCount, err := c.Read(buffer)
			if len(stream) < lengthBytes || int(binary.BigEndian.Uint16(stream)) > min(len(stream)-lengthBytes, len(buffer)) {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			require.Equal(t, stream[lengthBytes:][:binary.BigEndian.Uint16(stream)], buffer[:byteCount])
			stream = stream[lengthBytes+byteCount:]
		}
	})
}
