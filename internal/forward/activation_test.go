package forward

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func (r *testRoom) setActivation(epoch int64, number uint64) table.Activation {
	r.activation = table.Activation{Epoch: epoch, Number: number}
	r.applyEntries()
	return r.activation
}

func (c *testClient) waitForActivation(expected table.Activation) (activations []table.Activation) {
	c.room.t.Helper()
	waitUntil(c.room.t, "the activation arrives", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		activations = c.activations
		return slices.Contains(activations, expected)
	})
	return activations
}

func TestActivationIsReportedOnceDespiteLoss(t *testing.T) {
	room := startRoom(t)
	room.activation = table.Activation{}
	client, lossyClient := room.addClient(), room.addClient()
	room.connectClients()
	lossCount := 0
	lossyClient.setFilter(func(_ net.Conn, isOutgoing bool, datagram []byte) bool {
		if isOutgoing || transport.Classify(datagram) != transport.SRTCP {
			return false
		}
		lossCount++
		return lossCount < announcementCount
	})
	first := room.setActivation(7, 1)
	lossyClient.waitForActivation(first)
	room.setActivation(0, 0)
	second := room.setActivation(8, 0)
	require.Equal(t, []table.Activation{first, second}, client.waitForActivation(second))
}

func TestRecentActivationReachesATransportThatConnectsLater(t *testing.T) {
	room := startRoom(t)
	activation := room.setActivation(7, 1)
	room.runOnWorker(func() {})
	client := room.addClient()
	room.connectClients()
	client.waitForActivation(activation)
}

func TestAnnouncementsHaveGrowingGapsAndEnd(t *testing.T) {
	room := newSteppedRoom(t, 1)
	room.entries[0].Uplinks = nil
	room.installKeys()
	p := room.router.peers[peerKey{}]
	p.isActive, p.receivedAt = true, room.now
	var sentMilliseconds []int
	for elapsed := 0; elapsed < 1000; elapsed += 5 {
		next := &table.Table{Transports: room.entries, Activation: table.Activation{Epoch: 1}}
		room.router.processBatch(room.worker, room.now.Add(time.Duration(elapsed)*time.Millisecond), &inputBatch{table: next})
		if room.engine.Stats().PacketsOut > uint64(len(sentMilliseconds)) {
			sentMilliseconds = append(sentMilliseconds, elapsed)
		}
	}
	require.Equal(t, []int{0, 10, 30, 70, 150}, sentMilliseconds)
	require.False(t, room.router.needsTimer())
}

func TestSilenceCountsFromTheLastAuthenticatedPacket(t *testing.T) {
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	sentAt := time.Now()
	publisher.sendPacket(false)
	subscriber.waitForPackets(2)
	require.LessOrEqual(t, subscriber.conn.GetSilence(), time.Since(sentAt))
	subscriber.setFilter(func(net.Conn, bool, []byte) bool { return true })
	waitUntil(t, "the silence grows", func() bool { return subscriber.conn.GetSilence() > 50*time.Millisecond })
}
