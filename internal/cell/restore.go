package cell

import (
	"context"
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

// requireReplacedStore checks a change that gives a cell a restored or an empty store.
func (c Coordinator) requireReplacedStore(ctx context.Context, previous, restored Cell) error {
	if _, err := c.CallCell(ctx, previous, Request{}); err == nil {
		return fmt.Errorf("%w: cell %q still answers with the store %q; stop those nodes first", ErrRefused, previous.Name, previous.StoreID)
	}
	reply, err := c.CallCell(ctx, restored, Request{})
	if err == nil && reply.Map.GetVersion() > 0 {
		return fmt.Errorf("%w: cell %q already has the map %q; restore its backup again, or give it an empty store", ErrRefused, restored.Name, reply.Map.Changes)
	}
	return err
}

// deleteOutdatedRooms deletes those rooms of a restored store that have ended since its backup and may run in another cell.
// Every other cell has accepted the map of state. Until this cell lists its rooms, none of them can settle a map that makes it a home.
func (c Coordinator) deleteOutdatedRooms(ctx context.Context, state State) error {
	rooms, err := c.Store.ListStoredRooms(ctx)
	if err != nil {
		return err
	}
	roomsByHome := map[string][]string{}
	for _, room := range rooms {
		home := state.GetMap().SelectHome(room)
		roomsByHome[home] = append(roomsByHome[home], room)
	}
	isOutdated := map[string]bool{}
	for _, other := range state.ListOtherCells() {
		// The list of all rooms comes last, so that it has any room that other creates meanwhile.
		var requests []Request
		for batch := range slices.Chunk(roomsByHome[other.Name], store.MaxRoomBatchSize) {
			requests = append(requests, Request{FindRooms: batch, CreatableDespite: c.Name})
		}
		for _, request := range append(requests, Request{ListsRooms: true}) {
			found, err := c.callWithMap(ctx, state, other, request)
			if err != nil {
				return err
			}
			for _, room := range found {
				isOutdated[room] = true
			}
		}
	}
	return c.Store.DeleteRooms(ctx, state.revision, slices.DeleteFunc(rooms, func(room string) bool { return !isOutdated[room] }))
}

// findCreatableRooms returns those of rooms that this cell can create without asking the cell cellName.
func (c Coordinator) findCreatableRooms(ctx context.Context, rooms []string, cellName string) (creatable []string, _ error) {
	for _, room := range rooms {
		state, location, err := c.readLocation(ctx, room)
		if err != nil {
			return nil, err
		}
		if state.canCreate(room) && location.ForeignCell != cellName {
			creatable = append(creatable, room)
		}
	}
	return creatable, nil
}
