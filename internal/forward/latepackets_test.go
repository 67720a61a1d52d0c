package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatePacketsAreDroppedOnlyIfSheddingVideoIsNotEnough(t *testing.T) {
	room := newOverloadedRoom(t, 10, 3)
	shedding := &room.router.shedding
	for !shedding.directive.IsActive {
		require.False(t, shedding.isExpired(time.Second), "the node has not shed any video")
		room.runWithDelay(2*frameInterval, time.Second)
	}

	room.runWithDelay(3*time.Second, time.Second)
	require.True(t, shedding.isExpired(time.Second))
	require.False(t, shedding.isExpired(900*time.Millisecond))

	room.runWithDelay(2*frameInterval, 100*time.Millisecond)
	require.False(t, shedding.isExpired(time.Second), "a stall after the backlog has ended")
}
