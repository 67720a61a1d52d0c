// Package cell keeps each room in exactly one of several clusters, the cells, whatever version of their map a node has.
// journal/decisions/cells.md has the safety argument.
//
// A Coordinator has no state, no clock and no goroutine. Any number of them can work for one cell, and stop at any call.
package cell

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

var (
	// ErrNoMap means that the store belongs to no cell.
	ErrNoMap = errors.New("store has no map of cells; run `rsfu cell add` or `rsfu cell restore` at another cell, or `rsfu cell init` if this is the only one")
	// ErrMapChanging means that a room cannot be created until its home has settled the latest map.
	ErrMapChanging = errors.New("map of cells is changing")
	// ErrMismatch means that two maps, or a map and a cell, do not belong together. Only an operator can end that.
	ErrMismatch = errors.New("cells do not match")

	errRestoring = fmt.Errorf("%w: the restored cell has not compared its rooms with those of the others", ErrMapChanging)
)

// Store is the cell's own. Every read is linearizable, and a write whose condition fails returns store.ErrFenced.
type Store interface {
	ID() string
	ReadCell(ctx context.Context) (store.CellRecord, error)
	// WriteCell replaces the record if it still has record.Revision.
	WriteCell(ctx context.Context, record store.CellRecord) error
	ReadRoomLocation(ctx context.Context, room string) (store.RoomLocation, error)
	// FindRooms returns those of rooms that have an owner record or a log.
	FindRooms(ctx context.Context, rooms []string) ([]string, error)
	// ListStoredRooms returns at least the rooms that have either during the whole call.
	ListStoredRooms(ctx context.Context) ([]string, error)
	CountBacklogEntries(ctx context.Context) (int, error)
	// ListForeignRooms returns the cells that the first store.MaxRoomBatchSize foreign records after afterRoom name.
	ListForeignRooms(ctx context.Context, afterRoom string) (cellsByRoom map[string]string, _ error)
	// WriteForeignRooms writes foreign records if the cell's record has cellRevision. An empty cell deletes one.
	// After an error, it may have written any of them.
	WriteForeignRooms(ctx context.Context, cellRevision int64, cellsByRoom map[string]string) error
	// DeleteRooms deletes the owner records and logs of rooms if the cell's record has cellRevision. After an error, it may have deleted any of them.
	DeleteRooms(ctx context.Context, cellRevision int64, rooms []string) error
}

// Request is a call of another cell, which accepts Map before it reads any room.
type Request struct {
	Map Map `json:"map"`
	// FindRooms asks which of these rooms the cell has.
	FindRooms []string `json:"find_rooms,omitempty"`
	// CreatableDespite names a cell. It makes FindRooms ask for the rooms that the receiver can create although that cell has them.
	CreatableDespite string `json:"creatable_despite,omitempty"`
	// ListsRooms asks for all of its rooms, or with Home for those whose home that is in Map.
	ListsRooms bool   `json:"lists_rooms,omitempty"`
	Home       string `json:"home,omitempty"`
}

// Reply answers a Request, with the cell's latest map.
type Reply struct {
	Map   Map      `json:"map"`
	Rooms []string `json:"rooms,omitempty"`
	// BacklogSize accompanies a list of all rooms.
	BacklogSize int `json:"backlog_size,omitempty"`
}

// Coordinator carries out the protocol for the cell Name.
type Coordinator struct {
	Name  string
	Store Store
	// CallCell returns the result of Answer at a node that has the name and the store of target.
	CallCell func(ctx context.Context, target Cell, request Request) (Reply, error)
	// RecordMap, unless it is nil, gets the latest map of each read. That precedes any result that depends on the map.
	RecordMap func(Map)
}

// ReadState fails with ErrMismatch if the store belongs to another cell.
func (c Coordinator) ReadState(ctx context.Context) (State, error) {
	record, err := c.Store.ReadCell(ctx)
	if err != nil {
		return State{}, err
	}
	return c.decodeState(record)
}

// decodeState ignores the record in a restored store, which has a new id, because it may show a map that has been replaced.
func (c Coordinator) decodeState(record store.CellRecord) (state State, _ error) {
	if record.Revision != 0 {
		if err := json.Unmarshal(record.Data, &state); err != nil {
			return State{}, fmt.Errorf("%w: decode the cell's record: %w", store.ErrUnreadableRecord, err)
		}
	}
	if state.StoreID != c.Store.ID() {
		state = State{Name: c.Name, StoreID: c.Store.ID()}
	}
	if state.revision = record.Revision; state.Name != c.Name {
		return state, fmt.Errorf("%w: setting cell is %q, but the store belongs to cell %q", ErrMismatch, c.Name, state.Name)
	}
	if c.RecordMap != nil {
		c.RecordMap(state.GetMap())
	}
	return state, nil
}

func (c Coordinator) writeState(ctx context.Context, state State) error {
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return c.Store.WriteCell(ctx, store.CellRecord{Data: data, Revision: state.revision})
}

// Accept returns a state whose map extends offered. From then on, this cell creates no room that has another home in offered.
func (c Coordinator) Accept(ctx context.Context, offered Map) (State, error) {
	for {
		state, err := c.ReadState(ctx)
		if err != nil || state.GetMap().Extends(offered) {
			return state, err
		}
		if own := state.GetMap(); !offered.Extends(own) {
			return state, fmt.Errorf("%w: cell %q has the map %q, which neither precedes nor follows %q", ErrMismatch, c.Name, own.Changes, offered.Changes)
		}
		if entry, _ := offered.FindCell(c.Name); len(state.Maps) == 0 && !state.isMember(offered) {
			return state, fmt.Errorf("%w: cell %q has the store %q, but the map has %q", ErrMismatch, c.Name, state.StoreID, entry.StoreID)
		}
		if err := c.writeState(ctx, state.addMap(offered)); err != nil && !errors.Is(err, store.ErrFenced) {
			return state, err
		}
	}
}

// Answer serves the request of another cell.
func (c Coordinator) Answer(ctx context.Context, request Request) (Reply, error) {
	state, err := c.Accept(ctx, request.Map)
	reply := Reply{Map: state.GetMap()}
	switch {
	case err != nil:
	case request.ListsRooms && request.Home == "":
		// A room moves its webhooks to the backlog before it ends.
		if reply.Rooms, err = c.Store.ListStoredRooms(ctx); err == nil {
			reply.BacklogSize, err = c.Store.CountBacklogEntries(ctx)
		}
	case request.ListsRooms && state.IsRestoring:
		err = errRestoring
	case request.ListsRooms:
		reply.Rooms, err = c.Store.ListStoredRooms(ctx)
		reply.Rooms = slices.DeleteFunc(reply.Rooms, func(room string) bool { return request.Map.SelectHome(room) != request.Home })
	case request.CreatableDespite != "":
		reply.Rooms, err = c.findCreatableRooms(ctx, request.FindRooms, request.CreatableDespite)
	case len(request.FindRooms) > 0:
		reply.Rooms, err = c.Store.FindRooms(ctx, request.FindRooms)
	}
	return reply, err
}

// callWithMap sends the map of state. If target has a later one, it accepts that and fails with ErrMapChanging.
func (c Coordinator) callWithMap(ctx context.Context, state State, target Cell, request Request) (rooms []string, _ error) {
	request.Map = state.GetMap()
	reply, err := c.CallCell(ctx, target, request)
	if err == nil && !request.Map.Extends(reply.Map) {
		if _, err = c.Accept(ctx, reply.Map); err == nil {
			err = ErrMapChanging
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cell %q: %w", target.Name, err)
	}
	return reply.Rooms, nil
}

// Settle lets this cell create the rooms that the latest map has given it. It needs an answer from every other cell.
func (c Coordinator) Settle(ctx context.Context) error {
	state, err := c.ReadState(ctx)
	if err != nil || len(state.Maps) <= 1 {
		return err
	}
	// Until all have accepted the map, a room can still end in a cell that has been listed, and start in another.
	for _, other := range state.ListOtherCells() {
		if _, err := c.callWithMap(ctx, state, other, Request{}); err != nil {
			return err
		}
	}
	if state.IsRestoring {
		if err := c.deleteOutdatedRooms(ctx, state); err != nil {
			return err
		}
		state.IsRestoring = false
		if err := c.writeState(ctx, state); err != nil {
			return err
		}
		return c.Settle(ctx)
	}
	if self, _ := state.GetMap().FindCell(c.Name); self.Weight > 0 {
		if err := c.recordForeignRooms(ctx, state); err != nil {
			return err
		}
	}
	state.Maps = []Map{state.GetMap()}
	return c.writeState(ctx, state)
}

func (c Coordinator) recordForeignRooms(ctx context.Context, state State) error {
	for _, other := range state.ListOtherCells() {
		rooms, err := c.callWithMap(ctx, state, other, Request{ListsRooms: true, Home: c.Name})
		if err != nil {
			return err
		}
		if err := c.writeForeignRooms(ctx, state, rooms, other.Name); err != nil {
			return err
		}
	}
	return nil
}

func (c Coordinator) writeForeignRooms(ctx context.Context, state State, rooms []string, cellName string) error {
	cellsByRoom := map[string]string{}
	for _, room := range rooms {
		cellsByRoom[room] = cellName
	}
	return c.Store.WriteForeignRooms(ctx, state.revision, cellsByRoom)
}

// deleteEndedRooms deletes the foreign records of those of rooms that cellName does not have, and returns the others.
func (c Coordinator) deleteEndedRooms(ctx context.Context, state State, cellName string, rooms []string) (remaining []string, err error) {
	if other, isFound := state.GetMap().FindCell(cellName); isFound {
		if remaining, err = c.callWithMap(ctx, state, other, Request{FindRooms: rooms}); err != nil {
			return rooms, err
		}
	}
	if ended := slices.DeleteFunc(slices.Clone(rooms), func(room string) bool { return slices.Contains(remaining, room) }); len(ended) > 0 {
		err = c.writeForeignRooms(ctx, state, ended, "")
	}
	return remaining, err
}

// Sweep deletes the obsolete ones among the next foreign records after afterRoom. It returns the next afterRoom.
func (c Coordinator) Sweep(ctx context.Context, afterRoom string) (lastRoom string, _ error) {
	state, err := c.ReadState(ctx)
	if err != nil || !state.IsSettled() {
		return afterRoom, err
	}
	cellsByRoom, err := c.Store.ListForeignRooms(ctx, afterRoom)
	roomsByCell := map[string][]string{}
	for _, lastRoom = range slices.Sorted(maps.Keys(cellsByRoom)) {
		roomsByCell[cellsByRoom[lastRoom]] = append(roomsByCell[cellsByRoom[lastRoom]], lastRoom)
	}
	for _, cellName := range slices.Sorted(maps.Keys(roomsByCell)) {
		_, deleteErr := c.deleteEndedRooms(ctx, state, cellName, roomsByCell[cellName])
		err = errors.Join(err, deleteErr)
	}
	return lastRoom, err
}

func (c Coordinator) readLocation(ctx context.Context, room string) (State, store.RoomLocation, error) {
	location, err := c.Store.ReadRoomLocation(ctx, room)
	if err != nil {
		return State{}, location, err
	}
	state, err := c.decodeState(location.Cell)
	return state, location, err
}

// LocateRoom returns the cell to which a join or a command for room has to go next. That is this one if it has the room
// or can create it. The result is only a hint: GuardCreation is what keeps a room in one cell.
func (c Coordinator) LocateRoom(ctx context.Context, room string) (cellName string, _ error) {
	state, location, err := c.readLocation(ctx, room)
	switch home := state.GetMap().SelectHome(room); {
	case err != nil:
		return "", err
	case state.IsRestoring:
		return "", errRestoring
	case state.HasUnverifiedRooms():
		return "", ErrNoMap
	case location.IsStored:
		return c.Name, nil
	case home == "":
		return "", ErrNoMap
	case home != c.Name:
		return home, nil
	case !state.canCreate(room):
		return c.searchRoom(ctx, state, room)
	case location.ForeignCell == "":
		return c.Name, nil
	}
	remaining, err := c.deleteEndedRooms(ctx, state, location.ForeignCell, []string{room})
	if len(remaining) > 0 {
		return location.ForeignCell, nil
	}
	return c.Name, err
}

// searchRoom keeps a running room reachable while its new home has no foreign records yet.
func (c Coordinator) searchRoom(ctx context.Context, state State, room string) (cellName string, _ error) {
	for _, other := range state.rankOtherCells(room) {
		if rooms, _ := c.callWithMap(ctx, state, other, Request{FindRooms: []string{room}}); len(rooms) > 0 {
			return other.Name, nil
		}
	}
	return "", fmt.Errorf("%w: cell %q has not settled version %d", ErrMapChanging, c.Name, state.GetMap().GetVersion())
}

// GuardCreation returns the condition for a claim of room while it has no owner record.
func (c Coordinator) GuardCreation(ctx context.Context, room string) (store.CreationGuard, error) {
	state, location, err := c.readLocation(ctx, room)
	if err != nil || location.IsStored {
		return store.CreationGuard{}, err
	}
	return state.GuardCreation(room), nil
}

// GuardCreation returns the zero value unless s lets the cell create room. s may have any age.
func (s State) GuardCreation(room string) store.CreationGuard {
	if !s.canCreate(room) {
		return store.CreationGuard{}
	}
	return store.CreationGuard{CellRevision: s.revision}
}
