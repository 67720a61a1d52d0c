package netem

import (
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// blockingTask stalls an event loop from the close of started until that of resumed.
type blockingTask struct{ started, resumed chan struct{} }

func (b blockingTask) Run() {
	close(b.started)
	<-b.resumed
}

func stallLoop(link *Link) (resume func()) {
	task := blockingTask{make(chan struct{}), make(chan struct{})}
	link.loop.Schedule(task, time.Now())
	<-task.started
	return func() { close(task.resumed) }
}

// connectWithTimestamps returns once Linux, which does so asynchronously, has enabled timestamps.
func connectWithTimestamps(t *testing.T, link *Link) (client *shapedDatagramConn, server net.Conn) {
	conn, server := connectPair(t, link, "udp")
	client = conn.(*shapedDatagramConn)
	for deadline := time.Now().Add(deliveryTimeout); ; {
		require.True(t, time.Now().Before(deadline), "every arrival time is the time of the read")
		resume := stallLoop(link)
		writeText(t, server, "media")
		time.Sleep(time.Millisecond)
		resumedAt := time.Now()
		resume()
		_, arrivedAt, err := client.ReadWithArrival(make([]byte, 100))
		if require.NoError(t, err); arrivedAt.Before(resumedAt.Add(testRTT / 2)) {
			return client, server
		}
	}
}

func TestSetReadBufferReachesTheSocket(t *testing.T) {
	client, _ := connectPair(t, newTestLink(t, Profile{}, nil), "udp")
	require.Implements(t, (*datagramConn)(nil), client)

	client, _ = connectPair(t, newTestLink(t, Profile{RTT: testRTT}, nil), "udp")
	shaped := client.(*shapedDatagramConn)
	require.NoError(t, shaped.SetReadBuffer(8192))
	bufferBytes, err := unix.GetsockoptInt(int(shaped.socket), unix.SOL_SOCKET, unix.SO_RCVBUF)
	require.NoError(t, err)
	assert.Contains(t, []int{8192, 2 * 8192}, bufferBytes, "Linux doubles the value")
}

func TestGateAppliesAtTheArrivalAndNotAtTheRead(t *testing.T) {
	var destination Gate
	link := newTestLink(t, Profile{RTT: testRTT}, &destination)
	client, server := connectWithTimestamps(t, link)
	writeAndWait := func(text string) {
		time.Sleep(time.Millisecond) // exceeds the resolution of a timestamp
		writeText(t, server, text)
		time.Sleep(time.Millisecond)
	}

	resume := stallLoop(link)
	writeAndWait("before")
	destination.Block()
	writeAndWait("lost")
	resume()
	requireText(t, client, "before")

	resume = stallLoop(link)
	writeAndWait("lost")
	destination.Unblock()
	writeAndWait("after")
	resume()
	requireText(t, client, "after")
}

func TestOnlyADueDatagramIsABacklog(t *testing.T) {
	client, server := connectPair(t, newTestLink(t, Profile{RTT: time.Hour}, nil), "udp")
	writeText(t, server, "in transit")
	assert.False(t, udp.HasUnreadDatagram(client))

	link := newTestLink(t, Profile{RTT: testRTT}, nil)
	client, server = connectPair(t, link, "udp")
	defer stallLoop(link)()
	writeText(t, server, "due")
	assert.Eventually(t, func() bool { return udp.HasUnreadDatagram(client) }, deliveryTimeout, time.Millisecond)
}

func TestPushContinuesAfterTheLastReadInOrder(t *testing.T) {
	const datagramCount = 100
	client, server := connectPair(t, newTestLink(t, Profile{RTT: testRTT, Jitter: testRTT, PushesDatagrams: true}, nil), "udp")
	sentAt := time.Now()
	for index := range datagramCount {
		writeText(t, server, strconv.Itoa(index))
	}
	requireText(t, client, "0")
	texts := make(chan string, datagramCount)
	client.(udp.Pusher).PushDatagrams(func(datagram []byte, arrivedAt time.Time) {
		assert.WithinRange(t, arrivedAt, sentAt.Add(testRTT/2), time.Now())
		texts <- string(datagram)
	})
	for index := 1; index < datagramCount; index++ {
		require.Equal(t, strconv.Itoa(index), <-texts)
	}
}

func TestBurstKeepsItsOrderAndItsDatagramBoundaries(t *testing.T) {
	link := newTestLink(t, Profile{RTT: testRTT}, nil)
	client, server := connectPair(t, link, "udp")
	resume := stallLoop(link)
	const datagramCount = 2 * maxSegmentCount
	for index := range datagramCount {
		writeText(t, client, strconv.Itoa(index))
	}
	time.Sleep(testRTT) // All are due in one tick.
	resume()
	for index := range datagramCount {
		requireText(t, server, strconv.Itoa(index))
	}
}

func TestClosedPortIsReportedAcrossTheLink(t *testing.T) {
	client, server := connectPair(t, newTestLink(t, Profile{RTT: testRTT}, nil), "udp")
	require.NoError(t, server.Close())
	sentAt := time.Now()
	writeText(t, client, "refused")
	_, err := readText(client, deliveryTimeout)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	assert.GreaterOrEqual(t, time.Since(sentAt), testRTT)
}
