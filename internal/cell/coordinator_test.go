package cell

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A call of a stalled cell would use up the timeout of a join.
func TestUnsettledHomeAsksThePreviousHomeFirst(t *testing.T) {
	a, b, c := Cell{Name: "a", StoreID: "a0", Weight: 10}, Cell{Name: "b", StoreID: "b0", Weight: 10}, Cell{Name: "c", StoreID: "c0", Weight: 10}
	retired := Cell{Name: b.Name, StoreID: b.StoreID}
	for name, test := range map[string]struct{ previous, latest []Cell }{
		"added cell":   {previous: []Cell{a, b}, latest: []Cell{a, b, c}},
		"retired cell": {previous: []Cell{a, b, c}, latest: []Cell{a, retired, c}},
	} {
		previous, latest := Map{Changes: []string{"1"}, Cells: test.previous}, Map{Changes: []string{"1", "2"}, Cells: test.latest}
		coordinator := new(simulation).addStore(c.Name).newCoordinator()
		state := State{Name: c.Name, StoreID: c.StoreID}
		if state.isMember(previous) {
			state.Maps = []Map{previous}
		}
		require.NoError(t, coordinator.writeState(t.Context(), state.addMap(latest)))
		movedCount := 0
		for index := range 100 {
			room := fmt.Sprint("room-", index)
			if latest.SelectHome(room) != c.Name || previous.SelectHome(room) == c.Name {
				continue
			}
			coordinator.CallCell = func(_ context.Context, target Cell, request Request) (Reply, error) {
				require.Equal(t, previous.SelectHome(room), target.Name, name)
				return Reply{Map: latest, Rooms: request.FindRooms}, nil
			}
			cellName, err := coordinator.LocateRoom(t.Context(), room)
			require.NoError(t, err, name)
			require.Equal(t, previous.SelectHome(room), cellName, name)
			movedCount++
		}
		require.Positive(t, movedCount, name)
	}
}
