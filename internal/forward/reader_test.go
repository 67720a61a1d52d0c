package forward

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// blockingJob occupies a worker until it is closed.
type blockingJob chan struct{}

func (j blockingJob) run(*worker) { <-j }

// delayRead makes the read of what send sends exceed maxReadDuration, by holding a mutex that routing needs.
func (r *testRoom) delayRead(mutex *sync.Mutex, send func()) {
	mutex.Lock()
	defer mutex.Unlock()
	send()
	time.Sleep(2 * idleReadInterval)
}

// sendFromNewSources sends SRTP datagrams that belong to no room.
func (r *testRoom) sendFromNewSources(sourceCount, datagramsPerSource int) {
	for range sourceCount {
		socket, err := net.Dial("udp", r.Candidates()[0].String())
		require.NoError(r.t, err)
		for range datagramsPerSource {
			_, err = socket.Write(append([]byte{0x80}, make([]byte, 99)...))
			require.NoError(r.t, err)
		}
		require.NoError(r.t, socket.Close())
	}
}

func TestBacklogIsReadWhileEveryWorkerIsBusy(t *testing.T) {
	room, job := startRoomOn(t, udp.ListenPlain, loopbackIP), make(blockingJob)
	defer close(job)
	for range room.engine.config.MaxWorkerCount {
		require.True(t, room.engine.pool.tryStartJob(job))
	}
	room.delayRead(&room.engine.index.mutex, func() { room.sendFromNewSources(20, 5) })
	room.waitForStats("every datagram is read", func(s Stats) bool { return s.PacketsIn == 100 })
}

func TestIdleWorkersReadABacklog(t *testing.T) {
	room := startRoom(t)
	waitUntil(t, "a worker has run, although no room has input", func() bool {
		expectedCount := room.engine.Stats().PacketsIn + 100
		room.delayRead(&room.engine.index.mutex, func() { room.sendFromNewSources(20, 5) })
		room.waitForStats("every datagram is read", func(s Stats) bool { return s.PacketsIn == expectedCount })
		return room.engine.overload.busyTime.Load() > 0
	})
}

func TestPacketsKeepTheirOrderWhenTheirReaderChangesGoroutines(t *testing.T) {
	room := startRoomOn(t, udp.ListenPlain, loopbackIP)
	publisher, subscriber := room.startTrack(microphone)
	for range 4 {
		room.delayRead(&room.mutex, func() {
			for range 50 {
				publisher.sendPacket(false)
			}
		})
		for index, packet := range subscriber.waitForPackets(publisher.sentCount) {
			require.EqualValues(t, index, packet.number)
		}
	}
}
