package cell

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restoreFixture has the cells a, b and c without faults. b has the room, and is the one that is restored.
type restoreFixture struct {
	*simulation
	a, b, c *simulatedStore
}

const restoredRoom = "algebra"

func newRestoreFixture(t *testing.T) *restoreFixture {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(1, 0)), counts: map[string]int{}}
	f := &restoreFixture{simulation: s, a: s.addStore("a"), b: s.addStore("b"), c: s.addStore("c")}
	require.NoError(t, f.a.newCoordinator().Initialize(t.Context(), "0", Cell{Name: "a", StoreID: f.a.id, Weight: 1}, time.Time{}, time.Time{}))
	f.setWeight(f.b, 0)
	f.setWeight(f.c, 0)
	f.moveHome(f.b)
	f.b.createRoom(t.Context(), restoredRoom)
	s.backUpStores()
	return f
}

func (f *restoreFixture) setWeight(target *simulatedStore, weight int) {
	f.proposeChange(f.t.Context(), f.a, Change{Cell: Cell{Name: target.name, StoreID: target.id, Weight: weight}}, "changes")
	f.settleAll()
}

// moveHome makes home the only cell with a weight.
func (f *restoreFixture) moveHome(home *simulatedStore) {
	f.setWeight(home, 1)
	for _, other := range f.stores {
		if other != home {
			f.setWeight(other, 0)
		}
	}
}

// settleAll begins with the first cell, whose attempt therefore precedes that of a restored one.
func (f *restoreFixture) settleAll() {
	for range 2 {
		for _, member := range f.listRunningStores() {
			_ = member.newCoordinator().Settle(f.t.Context())
		}
	}
}

func (f *restoreFixture) endRoom() {
	clear(f.b.rooms)
	clear(f.b.uninterruptedRooms)
}

func TestRestoredCellKeepsOnlyTheRoomsThatNoOtherCellCanRun(t *testing.T) {
	for name, test := range map[string]struct {
		changeAfterBackup func(f *restoreFixture)
		expectedCell      string
		isKept            bool
	}{
		"nothing changes":      {func(*restoreFixture) {}, "b", true},
		"room gets a new home": {func(f *restoreFixture) { f.moveHome(f.a) }, "b", true},
		"room ends, and its new home can create it": {func(f *restoreFixture) {
			f.endRoom()
			f.moveHome(f.a)
		}, "a", false},
		"room starts in a third cell, and gets a new home": {func(f *restoreFixture) {
			f.endRoom()
			f.moveHome(f.c)
			f.c.createRoom(f.t.Context(), restoredRoom)
			f.moveHome(f.a)
		}, "c", false},
		"room starts in another cell, and gets its first home again": {func(f *restoreFixture) {
			f.endRoom()
			f.moveHome(f.c)
			f.c.createRoom(f.t.Context(), restoredRoom)
			f.moveHome(f.b)
		}, "c", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t)
			test.changeAfterBackup(f)
			restored := f.restoreBackup(f.b)
			require.NoError(t, f.a.newCoordinator().Propose(t.Context(), Change{ID: "restore", Cell: Cell{Name: "b", StoreID: restored.id}, IsForced: true}))

			// The home settles first. It must not record an outdated room, even for a moment.
			_ = f.a.newCoordinator().Settle(t.Context())
			_, err := restored.newCoordinator().LocateRoom(t.Context(), restoredRoom)
			require.ErrorIs(t, err, ErrMapChanging)
			require.False(t, !test.isKept && f.a.foreign[restoredRoom] == "b")
			require.False(t, f.a.getState().IsSettled() && f.a.getState().canCreate(restoredRoom))

			f.settleAll()
			require.Equal(t, test.isKept, restored.rooms[restoredRoom])
			f.requireConvergence(t.Context())
			require.Equal(t, []string{test.expectedCell}, f.listHolders(restoredRoom))
		})
	}
}

func TestCellIsNotRestoredWhileItsStoreAnswersOrOntoAnotherMap(t *testing.T) {
	f := newRestoreFixture(t)
	restored := f.restoreBackup(f.b)
	change := Change{ID: "restore", Cell: Cell{Name: "b", StoreID: restored.id}, IsForced: true}
	f.b.isLost = false
	require.ErrorContains(t, f.a.newCoordinator().Propose(t.Context(), change), "still answers")

	f.b.isLost = true
	require.NoError(t, restored.newCoordinator().Initialize(t.Context(), "other", change.Cell, time.Time{}, time.Time{}))
	require.ErrorContains(t, f.a.newCoordinator().Propose(t.Context(), change), "already has the map")
}
