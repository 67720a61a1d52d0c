package mediaclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

func TestEarlyKeyframeSatisfiesOnlyTheRequestsThatCrossedIt(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	interframe, keyframe, now := codec.VP8.ParsePayload([]byte{0x10, 0x01}), codec.VP8.ParsePayload([]byte{0x10, 0x00}), time.Now()
	early := earlyKeyframe{isPending: true}
	early.recordPacket(now, interframe)
	require.False(t, early.satisfiesRequest(now, roundTripTime))
	early.recordPacket(now, keyframe)
	require.True(t, early.satisfiesRequest(now.Add(roundTripTime), roundTripTime))

	later := now.Add(2 * roundTripTime)
	early.recordPacket(later, keyframe)
	require.False(t, early.satisfiesRequest(later, roundTripTime))
}
