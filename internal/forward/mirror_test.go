package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// startUnreliableMirror is startMirror with lost messages, lost replies, late copies and a standby that loses its state, until faultsEndAt.
func (s *moveSimulation) startUnreliableMirror(faultsEndAt time.Time) {
	var earlierMessages [][]byte
	receiver := s.standby
	deliverMessage := func(message []byte) []byte {
		reply, err := receiver.receiveMirrorAt(s.now, message)
		require.NoError(s.t, err)
		return reply
	}
	s.active.SetMirror(&MirrorConfig{Epoch: s.epoch, Send: func(call MirrorCall) {
		var reply []byte
		earlierMessages = append(earlierMessages, call.Message)
		switch choice := s.random.IntN(20); {
		case choice >= 7 || s.now.After(faultsEndAt):
			reply = deliverMessage(call.Message)
		case choice < 2: // The message is lost.
		case choice < 4:
			deliverMessage(call.Message)
		case choice < 5:
			receiver.standbyMirror.releaseGrants(s.now, false)
			reply = deliverMessage(call.Message)
		default:
			deliverMessage(earlierMessages[s.random.IntN(len(earlierMessages))])
			reply = deliverMessage(call.Message)
		}
		s.schedule(simulationStep, func() { call.Finish(reply) })
	}})
}

func TestMirrorSurvivesLostRepeatedAndLateMessages(t *testing.T) {
	t.Parallel()
	for seed := range *moveSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newMoveSimulation(t, seed, 180, 0)
			s.startUnreliableMirror(s.now.Add(10 * time.Second))
			for range 20 {
				s.setPreference(s.random.IntN(2), table.Preference{MaxHeight: 180 << s.random.IntN(3), Hidden: s.random.IntN(5) == 0})
				s.runFor(500 * time.Millisecond)
			}
			for index := range s.subscribers {
				s.setPreference(index, table.Preference{})
			}
			s.runFor(6 * time.Second)
			s.requireUninterrupted(func() { s.crashAndTakeOver(260 * time.Millisecond) })
			require.EqualValues(t, 4, s.getCounts().ContinuedStreams)
		})
	}
}

func TestMirrorEndsWithItsEpoch(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	s.active.table.Activation.Epoch++
	s.active.applyTable()
	s.runFor(simulationStep)
	messageCount := s.getCounts().Messages + s.active.router.mirror.counts.Messages
	s.runFor(time.Second)
	require.Positive(t, messageCount)
	require.Equal(t, messageCount, s.getCounts().Messages+s.active.router.mirror.counts.Messages)
}

func TestMirroredKeysEndWithTheStandbysRoom(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	require.True(t, s.canTakeOver())
	s.standby.Close()
	s.runFor(time.Second)
	require.Empty(t, s.standby.standbyMirror.takeCheckpoint(s.now).Transports)
}
