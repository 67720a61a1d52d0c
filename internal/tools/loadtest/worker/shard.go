package worker

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is one of Count disjoint sets of a scenario's rooms. The zero value is all rooms.
type Shard struct {
	Index, Count int
}

// UnmarshalText parses INDEX/COUNT.
func (s *Shard) UnmarshalText(text []byte) error {
	indexText, countText, _ := strings.Cut(string(text), "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return fmt.Errorf("got %q, expected INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}

// selectRooms takes every Count-th of rooms, which is ordered by packet rate. That balances both the
// packets and the clients.
func (s Shard) selectRooms(rooms []share) (selected []share, err error) {
	if s.Count > len(rooms) {
		return nil, fmt.Errorf("shard count is %d, expected at most the number of rooms, %d", s.Count, len(rooms))
	}
	for index := s.Index; index < len(rooms); index += max(s.Count, 1) {
		selected = append(selected, rooms[index])
	}
	return selected, nil
}
