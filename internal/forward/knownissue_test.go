package forward

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// A process can be suspended between its last check of the permit and the system call.
func TestKnownIssueOneWritePassesALapsedPermit(t *testing.T) {
	room, d := startCachedStream(t)
	room.worker.batches[ipv4].AllowWrite = func(datagramCount int) bool {
		isAllowed := room.worker.allowWrite(datagramCount)
		room.engine.PermitForwardingUntil(time.Now())
		return isAllowed
	}
	d.retransmitPacket(0, false)
	d.peer.sendQueue(room.worker)
	room.worker.flushDatagrams()
	hasMedia := false
	waitUntil(t, "a packet arrives after the lapse", func() bool {
		room.readDatagrams(room.participants[1], func(data []byte) { hasMedia = hasMedia || transport.Classify(data) == transport.SRTP })
		return hasMedia
	})
	require.Zero(t, room.engine.Stats().Drops.NotPermitted)
}

// A batch applies its table first, so a mute also stops the packets that arrived just before it.
func TestKnownIssueMuteDropsThePacketsThatAreQueuedBeforeIt(t *testing.T) {
	room := newScreenRoom(t, 100e6, 2)
	room.runFor(time.Second)
	room.publishFrame(false, 1)
	room.entries[0].Uplinks[0].Muted = true
	room.applyEntries()
	room.runFor(time.Second)
	require.Len(t, room.received, 2)
	require.EqualValues(t, 1, room.engine.Stats().Drops.Muted)
}

// A node that is over a second late even without video drops packets, although no link has lost any.
func TestKnownIssueSaturatedNodeDropsPackets(t *testing.T) {
	room := newOverloadedRoom(t, 2, 1)
	room.runWithDelay(3*time.Second, time.Second)
	client := room.participants[0]
	data := client.session.EncryptRTP(room.now, client.buffers[0][:0], client.sender, rtpstream.Packet{Index: client.nextIndex, Payload: room.payload})
	source := clientAddress{Route: udp.Route{AddrPort: client.socket.LocalAddress()}}
	room.engine.routeDatagram(newDatagram(room.now.Add(-time.Second), source, data), func(*Room) {})
	room.forwardFrames(0)
	require.EqualValues(t, 1, room.engine.Stats().Drops.Overload)
}

// The transport of a cold resume is new, so it inherits no limit.
func TestKnownIssueColdResumeFloodsASmallLink(t *testing.T) {
	require.Positive(t, countFirstKeyframeRepairs(t, table.InheritedLimit{}))
}

func TestKnownIssueQuickReturnKeepsAStoppedAudioClock(t *testing.T) {
	const stoppedTicks = 2 * audioPacketTicks
	require.EqualValues(t, stoppedTicks, forwardAfterPause(t, 800*time.Millisecond, 3, stoppedTicks).timestamp)
}

// At three times the capacity, repairs can lie between all packets that the link delivers.
func TestKnownIssueLossySwitchLowersTheFirstLimit(t *testing.T) {
	lowestLimit := math.Inf(1)
	for seed := range uint64(12) {
		lowestLimit = min(lowestLimit, measureLimitAfterSwitch(t, seed, 0.1, 10*time.Millisecond))
	}
	require.Less(t, lowestLimit, 0.7*lossySwitchBitrate)
}

// The packet was captured before a suspension, so its timestamp looks like that of a stopped clock.
// The suspension is added to the timestamp offset, although the next packets' timestamps include it.
func TestKnownIssueDelayedPacketAfterASuspensionShiftsTheTimestamps(t *testing.T) {
	const suspension, capturedTicks = 12 * time.Second, 2 * audioPacketTicks
	shift := forwardAfterPause(t, suspension, 3, capturedTicks).timestamp - capturedTicks
	require.InEpsilon(t, suspension.Seconds()*48_000, shift, 0.01)
}
