package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// At testBitrate a packet takes 10 ms.
const testBitrate, packetDuration = 800e3, 10 * time.Millisecond

var testPayload = make([]byte, 1000-datagramOverheadBytes)

type testPacer struct {
	Pacer
	now     time.Time
	senders [2]rtpstream.Sender
	sent    [2][]uint64
}

func newTestPacer() *testPacer {
	p := &testPacer{now: time.Unix(1000, 0)}
	p.SetBitrate(p.now, testBitrate)
	return p
}

func (p *testPacer) addFrame(streamIndex int, firstIndex, packetCount uint64, isKeyframe bool) (acceptedCount int) {
	for index := range packetCount {
		packet := rtpstream.Packet{Index: firstIndex + index, Timestamp: uint32(firstIndex), RandomAccess: isKeyframe && index == 0, Payload: testPayload}
		if p.AddPacket(p.now, &p.senders[streamIndex], packet) {
			acceptedCount++
		}
	}
	return acceptedCount
}

func (p *testPacer) runFor(duration time.Duration) {
	for end := p.now.Add(duration); p.now.Before(end); p.now = p.now.Add(packetDuration) {
		for sender, packet, ok := p.TakePacket(p.now); ok; sender, packet, ok = p.TakePacket(p.now) {
			for i := range p.senders {
				if sender == &p.senders[i] {
					p.sent[i] = append(p.sent[i], packet.Index)
				}
			}
		}
		p.ReleaseExpired(p.now)
	}
}

func TestVideoGetsTheBitrateThatAudioLeaves(t *testing.T) {
	p := newTestPacer()
	p.now = p.now.Add(time.Hour)
	p.addFrame(0, 0, 500, true)
	for range 25 {
		p.ChargePacket(p.now, len(testPayload))
		p.runFor(4 * packetDuration)
	}
	require.Len(t, p.sent[0], 75+int(maxBurst/packetDuration))
}

func TestKeyframeDoesNotDelayAnotherStream(t *testing.T) {
	p := newTestPacer()
	p.addFrame(0, 0, 100, true)
	p.addFrame(1, 0, 2, false)
	p.runFor(4 * packetDuration)
	require.Equal(t, [2][]uint64{{0, 1}, {0, 1}}, p.sent)
}

func TestKeyframeReplacesABacklogButNotAStartedKeyframe(t *testing.T) {
	p := newTestPacer()
	p.addFrame(0, 0, 30, true)
	p.addFrame(0, 30, 5, false)
	p.addFrame(0, 35, 5, true)
	p.runFor(maxBacklogAge)
	p.addFrame(0, 40, 1, true)
	p.addFrame(0, 31, 1, false) // A retransmission.
	p.runFor(time.Second)
	require.Equal(t, []uint64{28, 29, 40}, p.sent[0][28:])
}

func TestKeyframeReplacesARecentBacklogThatTakesLongToSend(t *testing.T) {
	const packetCount = uint64(maxBacklogAge / packetDuration)
	for queuedCount, expectedCount := range map[uint64]int{packetCount - 1: int(packetCount), packetCount + 1: 1} {
		p := newTestPacer()
		p.addFrame(0, 0, queuedCount, false)
		p.addFrame(0, queuedCount, 1, true)
		p.runFor(time.Second)
		require.Len(t, p.sent[0], expectedCount)
		require.Equal(t, queuedCount, p.sent[0][expectedCount-1])
	}
}

func TestKeyframeReplacesAnOldBacklogBehindARetransmission(t *testing.T) {
	p := newTestPacer()
	p.addFrame(0, 1, 5, false)
	p.now = p.now.Add(maxBacklogAge)
	p.addFrame(0, 0, 1, false) // A retransmission.
	p.addFrame(0, 6, 1, true)
	p.runFor(time.Second)
	require.Equal(t, []uint64{6}, p.sent[0])
}

func TestRepairPrecedesTheQueueAndIsSentOnce(t *testing.T) {
	const roundTripTime, firstIndex = 50 * time.Millisecond, 65_530
	p := newTestPacer()
	p.addFrame(0, firstIndex, 20, true)
	p.runFor(10 * packetDuration)
	for _, index := range []uint64{firstIndex + 1, firstIndex + 1, firstIndex + 15} {
		isHandled, _ := p.RepairPacket(p.now, &p.senders[0], uint16(index), roundTripTime)
		require.True(t, isHandled)
	}
	p.runFor(roundTripTime)
	p.RepairPacket(p.now, &p.senders[0], firstIndex+1, roundTripTime)
	p.runFor(time.Second)
	require.Equal(t, []uint64{firstIndex + 1, firstIndex + 10}, p.sent[0][10:12])
	require.Len(t, p.sent[0], 21)

	require.True(t, p.IsCatchingUp(p.now, &p.senders[0], time.Second))
	p.runFor(retentionTime)
	require.False(t, p.IsCatchingUp(p.now, &p.senders[0], time.Second))
	isHandled, _ := p.RepairPacket(p.now, &p.senders[0], firstIndex, roundTripTime)
	require.False(t, isHandled)
}

func TestQueuesAreBounded(t *testing.T) {
	p := newTestPacer()
	require.Equal(t, maxQueuedCount, p.addFrame(0, 0, 2*maxQueuedCount, false))
	p.RemoveStream(&p.senders[0])
	require.False(t, p.HasPackets())
}

func TestSteadyStreamDoesNotAllocate(t *testing.T) {
	p, index := newTestPacer(), uint64(0)
	runSeconds := func() {
		for frame := range 30 {
			p.addFrame(0, index, 8, frame == 0)
			p.runFor(10 * packetDuration)
			index, p.sent[0] = index+8, p.sent[0][:0]
		}
	}
	runSeconds()
	require.Zero(t, testing.AllocsPerRun(10, runSeconds))
}

// Check 3 of a load test allows 5 s without a picture, and this backlog lasts over 10 s.
func TestBacklogSuppressesKeyframeRequestsForTwoSecondsAfterAKeyframe(t *testing.T) {
	// The pacer sends 1.08 times the limit, which the stream uses up.
	const framePacketCount, frameInterval = 25, 27 * packetDuration
	const backlogCount = uint64(time.Second / packetDuration)
	for isKeyframe, expected := range map[bool]time.Duration{false: 2200 * time.Millisecond, true: 3 * time.Second} {
		p := newTestPacer()
		startedAt := p.now
		p.addFrame(0, 0, backlogCount, isKeyframe)
		for index := backlogCount; p.now.Sub(startedAt) < 6*time.Second; index += framePacketCount {
			p.addFrame(0, index, framePacketCount, false)
			p.runFor(frameInterval)
			elapsed := p.now.Sub(startedAt)
			require.Equal(t, elapsed < expected, p.IsCatchingUp(p.now, &p.senders[0], 300*time.Millisecond), "isKeyframe %t, after %s", isKeyframe, elapsed)
		}
		require.True(t, p.HasPackets())
	}
}

func TestBackgroundStreamWaitsForTheOthers(t *testing.T) {
	p := newTestPacer()
	p.SetBackground(p.now, &p.senders[0], true)
	p.addFrame(0, 0, 10, true)
	p.addFrame(1, 0, 10, true)
	p.runFor(10 * packetDuration)
	require.Empty(t, p.sent[0])
	require.Len(t, p.sent[1], 10)
	p.runFor(4 * packetDuration)
	require.Len(t, p.sent[0], 4)

	p.SetBackground(p.now, &p.senders[0], false)
	p.addFrame(1, 10, 10, false)
	p.runFor(4 * packetDuration)
	require.Len(t, p.sent[0], 6)
}

func TestBackgroundStreamTakesTurnsOnceItHasWaited(t *testing.T) {
	p := newTestPacer()
	p.SetBackground(p.now, &p.senders[0], true)
	p.addFrame(0, 0, 10, true)
	p.addFrame(1, 0, 100, true)
	p.runFor(maxBackgroundWait + 10*packetDuration)
	require.Len(t, p.sent[0], 5)
}
