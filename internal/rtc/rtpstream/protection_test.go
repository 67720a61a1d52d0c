package rtpstream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFramesForWhichTheReceiverWaitsAreProtected(t *testing.T) {
	sender := new(SenderRegistry).OpenSender(videoStream)
	for i, step := range []struct {
		milliseconds int
		before       func()
		packet       Packet
		expected     Protection
	}{
		{0, nil, Packet{Index: 0, RandomAccess: true}, ProtectedFirst},
		{0, nil, Packet{Index: 2, Marker: true}, ProtectedNext},
		{0, nil, Packet{Index: 3}, Unprotected}, // Padding.
		{60, nil, Packet{Index: 5, Timestamp: 1}, Unprotected},
		{70, nil, Packet{Index: 1}, ProtectedLate},
		{70, nil, Packet{Index: 4, Timestamp: 1}, Unprotected},
		{120, nil, Packet{Index: 6, Timestamp: 2, RandomAccess: true}, Unprotected},
		{180, sender.ProtectNextKeyframe, Packet{Index: 7, Timestamp: 3}, Unprotected},
		{240, nil, Packet{Index: 8, Timestamp: 4, RandomAccess: true}, ProtectedFirst},
		{300, nil, Packet{Index: 9, Timestamp: 5, RandomAccess: true}, Unprotected},
		{5000, nil, Packet{Index: 11, Timestamp: 6}, ProtectedFirst},
		{5060, func() { sender.Restart(12) }, Packet{Index: 12, Timestamp: 7, RandomAccess: true}, ProtectedFirst},
	} {
		if step.before != nil {
			step.before()
		}
		packet, _ := sender.Rewrite(addMilliseconds(step.milliseconds), step.packet)
		require.Equal(t, step.expected, packet.Protection, "step %d", i)
	}
	audio, _ := new(SenderRegistry).OpenSender(audioStream).Rewrite(startTime, Packet{RandomAccess: true})
	require.Equal(t, Unprotected, audio.Protection)
}

func TestProtectionOfOneFrameIsBounded(t *testing.T) {
	sender, protectedCount := new(SenderRegistry).OpenSender(videoStream), 0
	for range 2 {
		for index := range uint64(1000) {
			if packet, _ := sender.Rewrite(startTime, Packet{Index: index, RandomAccess: true}); packet.Protection != Unprotected {
				protectedCount++
			}
		}
	}
	require.Equal(t, maxProtectedCount+maxLateCount, protectedCount)
}

func TestStartFrameEndsWithItsTimestampOrAfterKeyframePeriod(t *testing.T) {
	receiver := NewReceiver(videoStream)
	receiver.Receive(startTime, Packet{Timestamp: 5, RandomAccess: true})
	require.True(t, receiver.IsInStartFrame(addMilliseconds(10), Packet{Timestamp: 5}))
	require.False(t, receiver.IsInStartFrame(addMilliseconds(10), Packet{Timestamp: 6}))
	require.False(t, receiver.IsInStartFrame(startTime.Add(keyframePeriod), Packet{Timestamp: 5}))
}
