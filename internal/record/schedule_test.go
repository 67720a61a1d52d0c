package record

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

func newSchedule(maxRoomCount int) *schedule {
	return &schedule{maxRoomCount: maxRoomCount, random: rand.New(rand.NewPCG(1, 1)), rooms: map[string]*scheduledRoom{}}
}

// findSelectionTime polls from start on, and returns when s selects room, or -1 if it has not after a minute.
func findSelectionTime(s *schedule, start time.Duration, room admin.PendingRecording) time.Duration {
	for now := start; now < start+time.Minute; now += 100 * time.Millisecond {
		if names, _ := s.selectRooms(lessonStart.Add(now), []admin.PendingRecording{room}); len(names) > 0 {
			return now
		}
	}
	return -1
}

func TestScheduleJoinsABurstInStepsUpToItsLimit(t *testing.T) {
	s, pending := newSchedule(20), make([]admin.PendingRecording, 100)
	for index := range pending {
		pending[index].Room = fmt.Sprint(index)
	}
	selected, counts := map[string]bool{}, []int{}
	for hasMore := true; hasMore; {
		var names []string
		names, hasMore = s.selectRooms(lessonStart, pending)
		for _, name := range names {
			selected[name] = true
		}
		counts = append(counts, len(names))
	}
	require.Equal(t, []int{8, 8, 4}, counts)
	require.Len(t, selected, 20)
	for name := range selected {
		s.endRoom(lessonStart, name, false)
	}
	s.selectRooms(lessonStart.Add(time.Second), nil)
	require.Empty(t, s.rooms)
}

func TestScheduleWaitsForAReconnectingRecorder(t *testing.T) {
	s, room := newSchedule(1), admin.PendingRecording{Room: "algebra", IsRecorderReconnecting: true}
	// An earlier reconnect does not count.
	s.selectRooms(lessonStart.Add(-time.Hour), []admin.PendingRecording{room})
	s.selectRooms(lessonStart.Add(-time.Minute), nil)
	require.Equal(t, takeoverDelay, findSelectionTime(s, 0, room))
}

func TestScheduleTriesEachRoomOnceWhileTheDiskFails(t *testing.T) {
	s, room := newSchedule(1), admin.PendingRecording{Room: "algebra"}
	s.isDiskFailing = true
	require.Equal(t, unhealthyDelay, findSelectionTime(s, 0, room))
	s.selectRooms(lessonStart.Add(unhealthyDelay), nil)
	s.endRoom(lessonStart.Add(unhealthyDelay), room.Room, true)
	require.Negative(t, findSelectionTime(s, unhealthyDelay, room))
	s.isDiskFailing = false
	require.Equal(t, time.Hour, findSelectionTime(s, time.Hour, room))
	s.endRoom(lessonStart.Add(time.Hour), room.Room, true)
	require.Equal(t, time.Hour+failureDelay, findSelectionTime(s, time.Hour, room))
}
