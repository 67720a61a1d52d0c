package cell

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// MaxWeight limits Cell.Weight, and thereby the work of Map.SelectHome.
const MaxWeight = 100

// Cell is one entry of a Map.
type Cell struct {
	Name    string `json:"name"`
	StoreID string `json:"store_id"`
	// Weight sets the cell's share of the new rooms. A cell with 0 is retired.
	Weight int `json:"weight"`
	// PeerURLs reach some of its nodes. A node uses them until it has learned the current ones.
	PeerURLs []string `json:"peer_urls,omitempty"`
	// IsRestored tells that this store has replaced the cell's first one, and may have had rooms from a backup.
	IsRestored bool `json:"restored,omitempty"`
}

// DefaultWeight is the weight of a cell for which the operator gives none.
const DefaultWeight = 10

// Map is one version of the list of cells. The zero value has none.
type Map struct {
	// Changes has a random id for each version up to this one.
	Changes []string `json:"changes"`
	// StartTime is when the store of the first version was created.
	StartTime time.Time `json:"start_time"`
	// LossTime is that of the last forced change, or of a loss of the first store. The lost store may have revoked any earlier token, so every cell refuses those.
	LossTime time.Time `json:"loss_time,omitzero"`
	// Cells are in the order in which they were added.
	Cells []Cell `json:"cells"`
}

// GetVersion counts from 1.
func (m Map) GetVersion() int { return len(m.Changes) }

// Extends reports whether m is earlier or one of its later versions.
func (m Map) Extends(earlier Map) bool {
	return len(m.Changes) >= len(earlier.Changes) && slices.Equal(m.Changes[:len(earlier.Changes)], earlier.Changes)
}

// FindCell returns the entry with name.
func (m Map) FindCell(name string) (_ Cell, isFound bool) {
	if index := slices.IndexFunc(m.Cells, func(c Cell) bool { return c.Name == name }); index >= 0 {
		return m.Cells[index], true
	}
	return Cell{}, false
}

// SelectHome returns the name of the cell that creates room, or "" if no cell has a weight. It is a rendezvous hash in which a cell
// has one score for each unit of weight. Every release and processor must compute the same result.
func (m Map) SelectHome(room string) (name string) {
	var bestScore uint64
	for _, c := range m.Cells {
		digest := sha256.Sum256([]byte(c.Name + "/" + room))
		seed := binary.BigEndian.Uint64(digest[:])
		for index := range c.Weight {
			if score := computeSplitMix64(seed, index); name == "" || score > bestScore {
				name, bestScore = c.Name, score
			}
		}
	}
	return name
}

// computeSplitMix64 returns the output at index of the generator that starts with seed.
func computeSplitMix64(seed uint64, index int) uint64 {
	value := seed + uint64(index+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// State is the content of a store.CellRecord. The zero value is that of a store that belongs to no cell.
type State struct {
	Name    string `json:"name"`
	StoreID string `json:"store_id"`
	// Maps has the last map that this cell has settled, which is empty in a new cell, and then those that it has accepted since.
	Maps []Map `json:"maps"`
	// IsRestoring is set from a restored cell's first map until it has deleted its outdated rooms.
	IsRestoring bool `json:"restoring,omitempty"`

	revision int64
}

// GetMap returns the latest map.
func (s State) GetMap() Map {
	if len(s.Maps) == 0 {
		return Map{}
	}
	return s.Maps[len(s.Maps)-1]
}

// IsSettled reports whether the cell has a map, and can create every room whose home it is in that.
func (s State) IsSettled() bool { return len(s.Maps) == 1 }

// HasUnverifiedRooms reports whether the store is from a backup, whose rooms may have started again in other cells.
func (s State) HasUnverifiedRooms() bool { return s.IsRestoring || len(s.Maps) == 0 && s.revision != 0 }

// canCreate does not consider the room's foreign record.
func (s State) canCreate(room string) bool {
	return len(s.Maps) > 0 && !slices.ContainsFunc(s.Maps, func(m Map) bool { return !s.isMember(m) || m.SelectHome(room) != s.Name })
}

// isMember compares the store too, because the name of a removed cell can be given to another.
func (s State) isMember(m Map) bool {
	entry, isFound := m.FindCell(s.Name)
	return isFound && entry.StoreID == s.StoreID
}

// ListOtherCells returns the cells of the latest map, except for this one.
func (s State) ListOtherCells() []Cell {
	return slices.DeleteFunc(slices.Clone(s.GetMap().Cells), func(c Cell) bool { return c.Name == s.Name })
}

// rankOtherCells returns ListOtherCells, beginning with the earlier homes of room, so that a stalled cell does not delay the
// search for a room of another. A new cell has no earlier map, and uses the latest one without itself.
func (s State) rankOtherCells(room string) []Cell {
	others := s.ListOtherCells()
	for _, m := range append([]Map{{Cells: s.ListOtherCells()}}, s.Maps...) {
		home := m.SelectHome(room)
		if index := slices.IndexFunc(others, func(c Cell) bool { return c.Name == home }); index > 0 {
			others = slices.Concat(others[index:index+1], others[:index], others[index+1:])
		}
	}
	return others
}

func (s State) addMap(next Map) State {
	if len(s.Maps) == 0 {
		entry, _ := next.FindCell(s.Name)
		s.Maps, s.IsRestoring = []Map{{}}, entry.IsRestored
	}
	s.Maps = append(slices.Clone(s.Maps), next)
	return s
}
