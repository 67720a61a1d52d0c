package cell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrRefused means that a change of the map is not possible in the current state.
var ErrRefused = errors.New("map of cells was not changed")

// Change replaces, adds or removes the cell that has the name and the store of Cell.
type Change struct {
	// ID is random.
	ID        string
	Cell      Cell
	IsRemoval bool
	// IsForced states that the cell's store is lost, and that no node uses it. The change then needs no other cell.
	// Unless it is a removal, Cell has the store that replaces the lost one.
	IsForced bool
	// Time becomes Map.LossTime if IsForced.
	Time time.Time
}

// Initialize makes this cell the first one, with the rooms that it has. changeID is random, and the times are those of its store.
// Repeating it changes nothing.
func (c Coordinator) Initialize(ctx context.Context, changeID string, self Cell, startTime, lossTime time.Time) error {
	state, err := c.ReadState(ctx)
	switch {
	case err != nil || state.GetMap().GetVersion() == 1:
		return err
	case len(state.Maps) > 0:
		return fmt.Errorf("%w: cell %q already has version %d", ErrRefused, c.Name, state.GetMap().GetVersion())
	}
	state.Maps = []Map{{Changes: []string{changeID}, StartTime: startTime, LossTime: lossTime, Cells: []Cell{self}}}
	return c.writeState(ctx, state)
}

// Propose makes this cell accept the next version of the map. Only the first cell may, unless change is forced, so
// that the versions form one sequence. Every other cell must answer, because none could settle the version without it.
func (c Coordinator) Propose(ctx context.Context, change Change) error {
	state, err := c.ReadState(ctx)
	if err != nil {
		return err
	}
	next, err := applyChange(state, change)
	if err != nil {
		return err
	}
	for _, other := range state.ListOtherCells() {
		// The addresses in change may be the remedy for those in the map.
		if other.Name == change.Cell.Name && change.IsForced {
			continue
		} else if other.Name == change.Cell.Name && !change.IsRemoval {
			other = change.Cell
		}
		if _, err := c.callWithMap(ctx, state, other, Request{}); err != nil && (!change.IsForced || errors.Is(err, ErrMapChanging)) {
			return err
		}
	}
	if previous, _ := state.GetMap().FindCell(change.Cell.Name); change.IsForced && !change.IsRemoval {
		err = c.requireReplacedStore(ctx, previous, change.Cell)
	} else {
		err = c.requireNoRooms(ctx, state, change)
	}
	if err != nil {
		return err
	}
	return c.writeState(ctx, state.addMap(next))
}

func applyChange(state State, change Change) (Map, error) {
	current, name := state.GetMap(), change.Cell.Name
	previous, isFound := current.FindCell(name)
	next := current
	next.Changes, next.Cells = append(slices.Clone(current.Changes), change.ID), slices.Clone(current.Cells)
	if change.IsForced && change.Time.After(next.LossTime) {
		next.LossTime = change.Time
	}
	switch index := slices.IndexFunc(next.Cells, func(c Cell) bool { return c.Name == name }); {
	case len(state.Maps) == 0:
		return next, fmt.Errorf("%w: %w", ErrRefused, ErrNoMap)
	case !state.isMember(current), change.IsForced && name == state.Name:
		return next, fmt.Errorf("%w: send the request to a node of a cell that stays, not to cell %q", ErrRefused, state.Name)
	case !change.IsForced && current.Cells[0].Name != state.Name:
		return next, fmt.Errorf("%w: the first cell is now %q", ErrMapChanging, current.Cells[0].Name)
	case change.IsRemoval && previous.StoreID != change.Cell.StoreID, !isFound && (change.IsRemoval || change.IsForced):
		return next, fmt.Errorf("%w: it has no cell %q", ErrRefused, name)
	case change.IsRemoval && previous.Weight > 0 && !change.IsForced:
		return next, fmt.Errorf("%w: cell %q has the weight %d; retire it first", ErrRefused, name, previous.Weight)
	case change.IsRemoval:
		next.Cells = slices.Delete(next.Cells, index, index+1)
	case change.IsForced:
		next.Cells[index] = change.Cell
		next.Cells[index].Weight, next.Cells[index].IsRestored = previous.Weight, true
	case !isFound:
		next.Cells = append(next.Cells, change.Cell)
	case previous.StoreID != change.Cell.StoreID:
		return next, fmt.Errorf("%w: cell %q has the store %q, expected %q; if that is lost, run `rsfu cell restore`",
			ErrRefused, name, change.Cell.StoreID, previous.StoreID)
	default:
		next.Cells[index].Weight, next.Cells[index].PeerURLs = change.Cell.Weight, change.Cell.PeerURLs
	}
	if next.SelectHome("") == "" {
		if !change.IsForced {
			return next, fmt.Errorf("%w: no cell would have a weight above 0", ErrRefused)
		}
		next.Cells[0].Weight = 1
	}
	return next, nil
}

// requireNoRooms applies to a cell that change adds or removes. Neither can create a room, so the result stays true.
func (c Coordinator) requireNoRooms(ctx context.Context, state State, change Change) (err error) {
	var reply Reply
	switch previous, isFound := state.GetMap().FindCell(change.Cell.Name); {
	case change.IsForced, isFound && !change.IsRemoval:
		return nil
	case change.Cell.Name == c.Name:
		reply, err = c.Answer(ctx, Request{ListsRooms: true})
	case isFound:
		reply, err = c.CallCell(ctx, previous, Request{Map: state.GetMap(), ListsRooms: true})
	default:
		reply, err = c.CallCell(ctx, change.Cell, Request{ListsRooms: true})
		if entry, _ := reply.Map.FindCell(change.Cell.Name); err == nil && (!state.GetMap().Extends(reply.Map) || entry.Weight > 0) {
			return fmt.Errorf("%w: cell %q already has the map %q; give it an empty store", ErrRefused, change.Cell.Name, reply.Map.Changes)
		}
	}
	if err == nil && len(reply.Rooms)+reply.BacklogSize > 0 {
		return fmt.Errorf("%w: cell %q has %d rooms, such as %q, and %d entries of undelivered webhooks",
			ErrRefused, change.Cell.Name, len(reply.Rooms), reply.Rooms[:min(len(reply.Rooms), 3)], reply.BacklogSize)
	}
	return err
}
