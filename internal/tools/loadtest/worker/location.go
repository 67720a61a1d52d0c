package worker

import (
	"context"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
)

// RoomLocation is where a room runs, as far as its participants know. A field is empty if none of them knows.
type RoomLocation = participant.RoomLocation

// LocateRoom returns the view of the participant that has seen the highest epoch of room.
func (p *Pool) LocateRoom(ctx context.Context, room string) (newest RoomLocation, err error) {
	locations, err := callAll[RoomLocation](ctx, p, "LocateRoom", room)
	for _, location := range locations {
		if location.Epoch > newest.Epoch {
			newest = location
		}
	}
	return newest, err
}

func (s *service) LocateRoom(room string, newest *RoomLocation) error {
	for _, p := range s.participants {
		if status := p.GetStatus(); p.Plan.Room == room && status.IsPresent() && status.Location.Epoch > newest.Epoch {
			*newest = status.Location
		}
	}
	return nil
}
