package replica_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestAnswerTimeoutGrowsWithTheOffer(t *testing.T) {
	for trackCount, timeout := range map[int]time.Duration{20: 3 * time.Second, 49: 7350 * time.Millisecond} {
		f := newFixture(t)
		for index := range trackCount {
			f.joinRoom("student" + strconv.Itoa(index))
		}
		tutor := f.sendHello("tutor", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
		f.advanceTime(timeout - tick)
		require.Empty(t, tutor.errorCode)
		f.advanceTime(2 * tick)
		require.Equal(t, protocol.CodeTransportFailed, tutor.errorCode)
	}
}

func TestLateAnswerReplacesATransportOnlyWithinTheBudget(t *testing.T) {
	isGranted := false
	f := newFixture(t)
	f.startOwner(replica.Config{TryGrantRelay: func() bool { return isGranted }})
	f.joinRoom("student")
	tutor := f.sendHello("tutor", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
	f.advanceTime(10 * time.Second)
	require.Empty(t, tutor.errorCode)

	isGranted = true
	f.advanceTime(tick)
	require.Equal(t, protocol.CodeTransportFailed, tutor.errorCode)
}
