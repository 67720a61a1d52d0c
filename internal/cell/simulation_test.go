package cell

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

var seedCount = flag.Int("seeds", 200, "number of simulated histories")

var (
	errInjected    = errors.New("injected failure")
	simulatedRooms = []string{"algebra", "biology", "chemistry", "drama"}
)

// simulation interleaves the real Coordinators of several cells at every call of a store or a cell. A call can fail
// before or after it has taken effect, and can wait while any number of others run.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	stores []*simulatedStore
	tasks  []*task
	// suspend returns to the scheduler from the running task. It is nil once the faults have ended.
	suspend     func()
	changeCount int
	counts      map[string]int
}

type task struct {
	resume  func() (struct{}, bool)
	suspend func()
	// skipCount is the number of draws for which the task still waits.
	skipCount int
}

type simulatedStore struct {
	simulation *simulation
	name, id   string
	isLost     bool
	isRestored bool
	record     store.CellRecord
	rooms      map[string]bool
	foreign    map[string]string
	// backup is a copy from an earlier step. uninterruptedRooms are those of its rooms that have not ended since.
	backup             *simulatedStore
	uninterruptedRooms map[string]bool
}

// execute runs operation atomically.
func (s *simulatedStore) execute(operation func() error) error {
	hasFailed := func() bool {
		if s.simulation.suspend == nil {
			return s.isLost
		}
		s.simulation.suspend()
		return s.isLost || s.simulation.random.IntN(100) == 0
	}
	if hasFailed() {
		return errInjected
	}
	err := operation()
	if hasFailed() {
		return errInjected
	}
	return err
}

func read[T any](s *simulatedStore, getValue func() T) (value T, err error) {
	if err := s.execute(func() error { value = getValue(); return nil }); err != nil {
		return *new(T), err
	}
	return value, nil
}

func (s *simulatedStore) writeIfUnchanged(revision int64, write func()) error {
	return s.execute(func() error {
		if revision != s.record.Revision {
			return store.ErrFenced
		}
		write()
		return nil
	})
}

func (s *simulatedStore) ID() string { return s.id }

func (s *simulatedStore) ReadCell(context.Context) (store.CellRecord, error) {
	return read(s, func() store.CellRecord { return s.record })
}

func (s *simulatedStore) WriteCell(_ context.Context, record store.CellRecord) error {
	return s.writeIfUnchanged(record.Revision, func() { s.record = store.CellRecord{Data: record.Data, Revision: record.Revision + 1} })
}

func (s *simulatedStore) ReadRoomLocation(_ context.Context, room string) (store.RoomLocation, error) {
	return read(s, func() store.RoomLocation {
		return store.RoomLocation{Cell: s.record, IsStored: s.rooms[room], ForeignCell: s.foreign[room]}
	})
}

func (s *simulatedStore) FindRooms(_ context.Context, rooms []string) ([]string, error) {
	return read(s, func() []string {
		return slices.DeleteFunc(slices.Clone(rooms), func(room string) bool { return !s.rooms[room] })
	})
}

func (s *simulatedStore) ListStoredRooms(context.Context) ([]string, error) {
	return read(s, func() []string { return slices.Sorted(maps.Keys(s.rooms)) })
}

func (*simulatedStore) CountBacklogEntries(context.Context) (int, error) { return 0, nil }

func (s *simulatedStore) ListForeignRooms(context.Context, string) (map[string]string, error) {
	return read(s, func() map[string]string { return maps.Clone(s.foreign) })
}

func (s *simulatedStore) WriteForeignRooms(_ context.Context, cellRevision int64, cellsByRoom map[string]string) error {
	return s.writeIfUnchanged(cellRevision, func() {
		maps.Copy(s.foreign, cellsByRoom)
		maps.DeleteFunc(s.foreign, func(_, cellName string) bool { return cellName == "" })
	})
}

func (s *simulatedStore) DeleteRooms(_ context.Context, cellRevision int64, rooms []string) error {
	return s.writeIfUnchanged(cellRevision, func() {
		for _, room := range rooms {
			require.False(s.simulation.t, s.rooms[room] && s.uninterruptedRooms[room], "deletion of room %q, which has not ended since the backup", room)
			delete(s.rooms, room)
			s.simulation.counts["outdated rooms"]++
		}
	})
}

// createRoom is a claim, which need not follow a LocateRoom.
func (s *simulatedStore) createRoom(ctx context.Context, room string) {
	guard, err := s.newCoordinator().GuardCreation(ctx, room)
	if err != nil || guard.CellRevision == 0 {
		return
	}
	_ = s.writeIfUnchanged(guard.CellRevision, func() {
		if s.foreign[room] == "" {
			s.rooms[room] = true
			s.simulation.counts["creations"]++
		}
	})
}

func (s *simulatedStore) newCoordinator() Coordinator {
	return Coordinator{Name: s.name, Store: s, CallCell: func(ctx context.Context, target Cell, request Request) (Reply, error) {
		for _, other := range s.simulation.stores {
			if other.id == target.StoreID && !s.isLost {
				return other.newCoordinator().Answer(ctx, request)
			}
		}
		return Reply{}, errInjected
	}}
}

func (s *simulatedStore) getState() State {
	state, _ := s.newCoordinator().decodeState(s.record)
	return state
}

func (s *simulatedStore) isAwaitingVerification() bool {
	return s.isRestored && (len(s.getState().Maps) == 0 || s.getState().IsRestoring)
}

func (s *simulation) findLatestMap() Map {
	return slices.MaxFunc(s.stores, func(a, b *simulatedStore) int {
		return cmp.Compare(a.getState().GetMap().GetVersion(), b.getState().GetMap().GetVersion())
	}).getState().GetMap()
}

func (s *simulation) addStore(name string) *simulatedStore {
	added := &simulatedStore{simulation: s, name: name, id: fmt.Sprint(name, len(s.stores)), rooms: map[string]bool{}, foreign: map[string]string{}}
	s.stores = append(s.stores, added)
	return added
}

func (s *simulation) listRunningStores() []*simulatedStore {
	return slices.DeleteFunc(slices.Clone(s.stores), func(other *simulatedStore) bool { return other.isLost })
}

func pick[T any](random *rand.Rand, elements []T) T { return elements[random.IntN(len(elements))] }

func (s *simulation) proposeChange(ctx context.Context, proposer *simulatedStore, change Change, outcome string) {
	s.changeCount++
	change.ID = fmt.Sprint(s.changeCount)
	if proposer.newCoordinator().Propose(ctx, change) == nil {
		s.counts[outcome]++
	}
}

func (s *simulation) runRandomAction(ctx context.Context) {
	running := s.listRunningStores()
	own, other, room := pick(s.random, running), pick(s.random, running), pick(s.random, simulatedRooms)
	switch draw := s.random.IntN(100); {
	case draw < 35:
		if name, err := own.newCoordinator().LocateRoom(ctx, room); err == nil && name != own.name && own.foreign[room] == name {
			s.counts["redirects by a foreign record"]++
		}
		own.createRoom(ctx, room)
	case draw < 50:
		delete(own.rooms, room)
		delete(own.uninterruptedRooms, room)
	case draw < 70:
		_ = own.newCoordinator().Settle(ctx)
	case draw < 75:
		_, _ = own.newCoordinator().Sweep(ctx, "")
	case draw < 82:
		_, _ = own.newCoordinator().Accept(ctx, other.getState().GetMap())
	case draw < 94:
		s.proposeChange(ctx, own, Change{Cell: Cell{Name: other.name, StoreID: other.id, Weight: s.random.IntN(4)}}, "changes")
	default:
		s.proposeChange(ctx, own, Change{Cell: Cell{Name: other.name, StoreID: other.id}, IsRemoval: true}, "removals")
	}
}

// loseRandomCell replaces a cell by one with its name and an empty store, and removes it by force at any other.
func (s *simulation) loseRandomCell(ctx context.Context) {
	lost := pick(s.random, s.listRunningStores())
	lost.isLost = true
	survivor := pick(s.random, s.listRunningStores())
	s.addStore(lost.name)
	s.startTask(func() {
		s.proposeChange(ctx, survivor, Change{Cell: Cell{Name: lost.name, StoreID: lost.id}, IsRemoval: true, IsForced: true}, "forced removals")
	})
}

func (s *simulation) backUpStores() {
	for _, original := range s.stores {
		original.backup = &simulatedStore{record: original.record, rooms: maps.Clone(original.rooms), foreign: maps.Clone(original.foreign)}
		original.uninterruptedRooms = maps.Clone(original.rooms)
	}
}

func (s *simulation) restoreBackup(lost *simulatedStore) *simulatedStore {
	lost.isLost = true
	restored := s.addStore(lost.name)
	restored.record, restored.rooms, restored.foreign = lost.backup.record, lost.backup.rooms, lost.backup.foreign
	restored.uninterruptedRooms, restored.isRestored = lost.uninterruptedRooms, true
	return restored
}

// restoreRandomCell replaces a cell's store by its backup, and repeats the change at another cell until that has accepted it.
func (s *simulation) restoreRandomCell(ctx context.Context) {
	latest := s.findLatestMap()
	members := slices.DeleteFunc(s.listRunningStores(), func(other *simulatedStore) bool { return !other.getState().isMember(latest) })
	if len(members) < 2 {
		return
	}
	s.random.Shuffle(len(members), reflect.Swapper(members))
	lost, survivor := members[0], members[1]
	restored := s.restoreBackup(lost)
	s.startTask(func() {
		for range 5 {
			s.proposeChange(ctx, survivor, Change{Cell: Cell{Name: restored.name, StoreID: restored.id}, IsForced: true}, "restorations")
		}
	})
}

func (s *simulation) startTask(run func()) {
	started := &task{}
	started.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		started.suspend = func() { yield(struct{}{}) }
		s.suspend = started.suspend
		run()
	})
	s.tasks = append(s.tasks, started)
}

func (s *simulation) advanceRandomTask() {
	index := s.random.IntN(len(s.tasks))
	if s.tasks[index].skipCount--; s.tasks[index].skipCount > 0 {
		return
	}
	if s.random.IntN(30) == 0 {
		s.tasks[index].skipCount = s.random.IntN(100)
	}
	s.suspend = s.tasks[index].suspend
	if _, isRunning := s.tasks[index].resume(); !isRunning {
		s.tasks = slices.Delete(s.tasks, index, index+1)
	}
	for _, room := range simulatedRooms {
		if holders := s.listHolders(room); len(holders) > 1 {
			s.t.Fatalf("room %q is in the cells %q", room, holders)
		}
	}
}

func (s *simulation) listHolders(room string) (names []string) {
	for _, other := range s.stores {
		// A restored cell serves no room until it has deleted the outdated ones.
		if other.rooms[room] && !other.isLost && !other.isAwaitingVerification() {
			names = append(names, other.name)
		}
	}
	return names
}

// requireConvergence checks that without faults all cells settle, and that each finds every room in three steps.
func (s *simulation) requireConvergence(ctx context.Context) {
	s.suspend = nil
	latest := s.findLatestMap()
	members := map[string]*simulatedStore{}
	for _, member := range s.stores {
		if !member.isLost && member.getState().isMember(latest) {
			members[member.name] = member
			_, err := member.newCoordinator().Accept(ctx, latest)
			require.NoError(s.t, cmp.Or(err, member.newCoordinator().Settle(ctx)))
		} else if !member.isLost {
			require.Empty(s.t, member.rooms, "rooms of the removed cell %s", member.name)
		}
	}
	for _, member := range members {
		for _, room := range simulatedRooms {
			target := member
			for range 3 {
				name, err := target.newCoordinator().LocateRoom(ctx, room)
				require.NoError(s.t, err)
				target = members[name]
			}
			target.createRoom(ctx, room)
			require.Equal(s.t, []string{target.name}, s.listHolders(room))
		}
	}
}

func runSimulation(t *testing.T, seed uint64, counts map[string]int) {
	const stepCount, maxTaskCount = 12_000, 8
	s, ctx := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts}, t.Context()
	first := s.addStore("a")
	first.rooms[simulatedRooms[0]] = true
	require.NoError(t, first.newCoordinator().Initialize(ctx, "0", Cell{Name: first.name, StoreID: first.id, Weight: 1}, time.Time{}, time.Time{}))
	s.addStore("b")
	s.addStore("c")
	s.addStore("c")
	losesCell, restoresCell := seed%4 == 0, seed%4 == 1
	backupStep := stepCount/2 - 1 - s.random.IntN(stepCount/4)
	for step := range stepCount {
		switch {
		case step == backupStep:
			s.backUpStores()
		case step == stepCount/2 && losesCell:
			s.loseRandomCell(ctx)
		case step == stepCount/2 && restoresCell:
			s.restoreRandomCell(ctx)
		}
		if len(s.tasks) < maxTaskCount {
			s.startTask(func() { s.runRandomAction(ctx) })
		}
		s.advanceRandomTask()
	}
	for len(s.tasks) > 0 {
		s.advanceRandomTask()
	}
	// If every attempt at a restoration has failed, the latest map still has the lost store.
	isLostMember := func(other *simulatedStore) bool { return other.isLost && other.getState().isMember(s.findLatestMap()) }
	if !losesCell && !slices.ContainsFunc(s.stores, isLostMember) {
		s.requireConvergence(ctx)
	}
}

func TestEveryRoomStaysInOneCellWhileTheMapChanges(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSimulation(t, uint64(seed), counts) })
	}
	t.Log(counts)
	require.Len(t, counts, 7, "kinds of events that have occurred")
}
