package cell

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two releases that disagree about a home would both create the room.
func TestHomesNeverChangeBetweenReleases(t *testing.T) {
	cells, homes := Map{Cells: []Cell{{Name: "a", Weight: 10}, {Name: "b", Weight: 10}, {Name: "c", Weight: MaxWeight / 4}}}, ""
	for index := range 40 {
		homes += cells.SelectHome(fmt.Sprint("room-", index))
	}
	require.Equal(t, "cacccbbccccccbaaacaacbaccccabbcaacccccbc", homes)
}

func TestNewCellGetsItsShareAndNoOtherRoomChangesItsHome(t *testing.T) {
	const roomCount = 20_000
	before := Map{Cells: []Cell{{Name: "a", Weight: 10}, {Name: "b", Weight: 30}, {Name: "retired"}}}
	after, counts := Map{Cells: append([]Cell{{Name: "c", Weight: 10}}, before.Cells...)}, map[string]float64{}
	for index := range roomCount {
		room := fmt.Sprint("room-", index)
		home := after.SelectHome(room)
		require.Contains(t, []string{"c", before.SelectHome(room)}, home)
		counts[home] += 1.0 / roomCount
	}
	require.InDeltaMapValues(t, map[string]float64{"a": 0.2, "b": 0.6, "c": 0.2}, counts, 0.01)
}

func newInitializedStore(t *testing.T, s *simulation, name string) *simulatedStore {
	added := s.addStore(name)
	require.NoError(t, added.newCoordinator().Initialize(t.Context(), added.id, Cell{Name: name, StoreID: added.id, Weight: 1}, time.Time{}, time.Time{}))
	return added
}

func TestCellsOfTwoServicesRefuseEachOther(t *testing.T) {
	s := &simulation{}
	first, second := newInitializedStore(t, s, "a"), newInitializedStore(t, s, "b")
	_, err := second.newCoordinator().Accept(t.Context(), first.getState().GetMap())
	require.ErrorIs(t, err, ErrMismatch)
	err = first.newCoordinator().Propose(t.Context(), Change{Cell: Cell{Name: second.name, StoreID: second.id, Weight: 1}})
	require.ErrorContains(t, err, `cell "b" already has the map ["b1"]`)
	_, err = Coordinator{Name: "b", Store: first}.ReadState(t.Context())
	require.ErrorContains(t, err, `setting cell is "b", but the store belongs to cell "a"`)
}

func TestRestoredStoreServesNoRoom(t *testing.T) {
	restored := newInitializedStore(t, &simulation{}, "a")
	restored.id, restored.rooms["algebra"] = "new", true
	_, err := restored.newCoordinator().LocateRoom(t.Context(), "algebra")
	require.ErrorIs(t, err, ErrNoMap)
	guard, err := restored.newCoordinator().GuardCreation(t.Context(), "biology")
	require.NoError(t, err)
	require.Zero(t, guard)
}
