package record

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

const (
	// maxJoinsPerPoll keeps several recorders from all joining every room when many lessons start at once.
	maxJoinsPerPoll = 8
	// takeoverDelay is how long a room's recorder may be reconnecting before another one replaces it.
	takeoverDelay = time.Second
	// unhealthyDelay lets the other recorders go first while this one's disk fails. If none takes a room, this one
	// tries once, so that the backend gets a webhook.
	unhealthyDelay = 5 * time.Second
	// A room is not joined for retryDelay after its session or its join has ended, or for failureDelay after a Failure.
	retryDelay   = 500 * time.Millisecond
	failureDelay = 10 * time.Second
)

// schedule decides which rooms a Service joins. It is pure.
type schedule struct {
	maxRoomCount int
	random       *rand.Rand
	// rooms has those that are active, pending or waiting for a retry.
	rooms         map[string]*scheduledRoom
	activeCount   int
	isDiskFailing bool
}

type scheduledRoom struct {
	// pendingSince is zero while the room is not listed.
	pendingSince, retryAt time.Time
	isActive, hasFailed   bool
}

// selectRooms marks the rooms that it returns as active. hasMore tells that maxJoinsPerPoll has left some out.
func (s *schedule) selectRooms(now time.Time, pending []admin.PendingRecording) (names []string, hasMore bool) {
	isListed := make(map[string]bool, len(pending))
	for _, listed := range pending {
		if isListed[listed.Room] = true; s.rooms[listed.Room] == nil {
			s.rooms[listed.Room] = &scheduledRoom{}
		}
		room := s.rooms[listed.Room]
		if room.pendingSince.IsZero() {
			room.pendingSince = now
		}
		if s.isDue(now, room, listed) {
			names = append(names, listed.Room)
		}
	}
	for name, room := range s.rooms {
		if !isListed[name] {
			if room.pendingSince = (time.Time{}); !room.isActive && now.After(room.retryAt) {
				delete(s.rooms, name)
			}
		}
	}
	s.random.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
	dueCount := min(len(names), s.maxRoomCount-s.activeCount)
	names = names[:min(dueCount, maxJoinsPerPoll)]
	for _, name := range names {
		s.rooms[name].isActive = true
	}
	s.activeCount += len(names)
	return names, dueCount > len(names)
}

func (s *schedule) isDue(now time.Time, room *scheduledRoom, listed admin.PendingRecording) bool {
	var delay time.Duration
	if listed.IsRecorderReconnecting {
		delay = takeoverDelay
	}
	if s.isDiskFailing {
		delay += unhealthyDelay
	}
	return !room.isActive && !now.Before(room.retryAt) && now.Sub(room.pendingSince) >= delay && (!room.hasFailed || !s.isDiskFailing)
}

// endRoom takes the end of an active room. hasFailed tells that retrying soon would not help.
func (s *schedule) endRoom(now time.Time, name string, hasFailed bool) {
	room := s.rooms[name]
	room.isActive, room.hasFailed, room.retryAt = false, hasFailed, now.Add(retryDelay)
	if s.activeCount--; hasFailed {
		room.retryAt = now.Add(failureDelay)
	}
}
