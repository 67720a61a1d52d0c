// Package memstore implements store.Store in memory, for simulation. It is deterministic, starts no
// goroutine, and except in Watch neither blocks nor looks at a context.
package memstore

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/wovenleaf/rsfu/internal/store"
)

// Store is an in-memory store. The byte slices in the logs that it returns must not be modified.
type Store struct {
	mutex    sync.Mutex
	revision int64
	rooms    map[string]*room
	// released has the rooms without an owner. They never expire, because the store has no clock.
	released map[string]*room
	leases   map[string]int64
	receipts map[string]string
	// reports is in the order of their writes.
	reports []report
	// nodes is in the order of each record's last write.
	nodes []store.NodeRecord
	// history has every change of an owner or node record, in revision order.
	history []change
	// changed is closed by the next change. It is nil while no Watch waits.
	changed chan struct{}
}

var _ store.Store = (*Store)(nil)

type room struct {
	ownership        store.Ownership
	log              store.Log
	segments         []store.Segment
	nextIndex        uint64
	pendingRecording []byte
	// commitRevision is that of the last commit, and versionRevision that of the last one with ChangesVersion.
	commitRevision, versionRevision int64
}

// New returns an empty store.
func New() *Store {
	return &Store{
		revision: 1, rooms: make(map[string]*room), released: make(map[string]*room), leases: make(map[string]int64), receipts: make(map[string]string),
	}
}

// Claim implements store.Store.
func (s *Store) Claim(_ context.Context, claim store.Claim) (store.ClaimResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getOwnership(claim.Room)
	if current.Epoch != claim.PreviousEpoch || (claim.Lapse != nil && !s.hasLapsed(*claim.Lapse)) {
		return store.ClaimResult{Ownership: current}, nil
	}
	if current.Epoch == 0 {
		s.rooms[claim.Room] = cmp.Or(s.released[claim.Room], &room{nextIndex: 1})
		delete(s.released, claim.Room)
	}
	s.revision++
	ownership := store.Ownership{Room: claim.Room, Epoch: s.revision, Owner: claim.Owner, Reason: claim.Reason, HomeRegion: claim.HomeRegion, Revision: s.revision}
	s.rooms[claim.Room].ownership = ownership
	s.recordOwnership(ownership)
	return store.ClaimResult{Claimed: true, Ownership: ownership, Log: s.copyLog(claim.Room)}, nil
}

// Commit implements store.Store.
func (s *Store) Commit(_ context.Context, commit store.Commit) error {
	if err := commit.Validate(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r, exists := s.rooms[commit.Room]
	switch {
	case exists && r.matchesFence(commit.Fence):
		s.revision++
		r.applyCommit(commit)
		r.commitRevision = s.revision
		if commit.ChangesVersion {
			r.versionRevision = s.revision
		}
		return nil
	case exists && r.hasBatch(commit.NextIndex, commit.Epoch):
		return nil
	}
	return store.ErrFenced
}

func (r *room) matchesFence(fence store.Fence) bool {
	return r.ownership.Epoch == fence.Epoch && r.nextIndex == fence.NextIndex
}

func (r *room) hasBatch(index uint64, epoch int64) bool {
	return slices.ContainsFunc(r.log.Batches, func(batch store.Batch) bool { return batch.Index == index && batch.Epoch == epoch })
}

func (r *room) applyCommit(commit store.Commit) {
	r.nextIndex++
	r.updateSegments(commit)
	r.updatePendingRecording(commit)
	r.log.Batches = append(r.log.Batches, store.Batch{Index: commit.NextIndex, Epoch: commit.Epoch, Data: bytes.Clone(commit.Data)})
	if len(commit.Snapshot) > 0 {
		r.log.Snapshot, r.log.SnapshotIndex = bytes.Clone(commit.Snapshot), commit.NextIndex
		r.log.Batches = slices.DeleteFunc(r.log.Batches, func(batch store.Batch) bool { return batch.Index < commit.TrimBelow })
	}
}

// DeleteRoom implements store.Store.
func (s *Store) DeleteRoom(_ context.Context, fence store.Fence) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deleteOwnership(fence)
}

// GetReceipt implements store.Store.
func (s *Store) GetReceipt(_ context.Context, id string) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.receipts[id], nil
}

// PutReceipt implements store.Store.
func (s *Store) PutReceipt(_ context.Context, receipt store.Receipt) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.addReceipt(receipt)
	return err
}

// addReceipt only checks the condition of a receipt without an ID.
func (s *Store) addReceipt(receipt store.Receipt) (isNew bool, err error) {
	if _, exists := s.receipts[receipt.ID]; exists {
		return false, nil
	}
	if receipt.Condition != nil && !s.isUnchanged(*receipt.Condition) {
		return false, store.ErrFenced
	}
	if receipt.ID != "" {
		s.receipts[receipt.ID] = receipt.Value
	}
	return true, nil
}

func (s *Store) isUnchanged(condition store.RoomUnchanged) bool {
	if r := s.rooms[condition.Room]; condition.IgnoresLog {
		return r == nil || r.ownership.Epoch <= condition.Revision
	}
	if r, isOwned := s.rooms[condition.Room]; isOwned {
		return max(r.ownership.Epoch, r.versionRevision) <= condition.Revision && (condition.IgnoresCommits || r.commitRevision <= condition.Revision)
	}
	r := s.released[condition.Room]
	return r == nil || r.commitRevision <= condition.Revision
}

// ForceDeleteRoom implements store.Store.
func (s *Store) ForceDeleteRoom(_ context.Context, room string, receipt store.Receipt) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNew, err := s.addReceipt(receipt); !isNew {
		return err
	}
	if r, isOwned := s.rooms[room]; isOwned {
		return s.deleteOwnership(store.Fence{Room: room, Epoch: r.ownership.Epoch, NextIndex: r.nextIndex})
	}
	if len(s.copyLog(room).Batches) > 0 {
		s.revision++
	}
	delete(s.released, room)
	return nil
}

// ReleaseRoom implements store.Store.
func (s *Store) ReleaseRoom(_ context.Context, release store.Release) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.rooms[release.Room]
	if err := s.deleteOwnership(release.Fence); err != nil {
		return err
	}
	s.released[release.Room] = r
	return nil
}

func (s *Store) deleteOwnership(fence store.Fence) error {
	if r, exists := s.rooms[fence.Room]; !exists || !r.matchesFence(fence) {
		return store.ErrFenced
	}
	s.revision++
	delete(s.rooms, fence.Room)
	s.recordOwnership(s.getOwnership(fence.Room))
	return nil
}

// GetOwnership implements store.Store.
func (s *Store) GetOwnership(_ context.Context, room string) (store.Ownership, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getOwnership(room), nil
}

func (s *Store) getOwnership(room string) store.Ownership {
	ownership := store.Ownership{Room: room}
	if r, exists := s.rooms[room]; exists {
		ownership = r.ownership
	}
	ownership.Revision = s.revision
	return ownership
}

// ReadLog implements store.Store.
func (s *Store) ReadLog(_ context.Context, room string) (store.Log, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copyLog(room), nil
}

func (s *Store) copyLog(room string) store.Log {
	r := cmp.Or(s.rooms[room], s.released[room])
	if r == nil {
		return store.Log{}
	}
	log := r.log
	log.Batches = slices.Clone(log.Batches)
	return log
}

// ListRooms returns the names of all rooms, sorted.
func (s *Store) ListRooms(context.Context) ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.rooms)), nil
}

// IsFinalized implements store.Store. A store in memory is always new.
func (*Store) IsFinalized() bool {
	return true
}

// ReadUpgrade implements store.Store.
func (*Store) ReadUpgrade(context.Context) (store.Upgrade, error) {
	return store.Upgrade{Finalized: true}, nil
}

// FinalizeUpgrade implements store.Store.
func (s *Store) FinalizeUpgrade(ctx context.Context) (store.Upgrade, error) {
	return s.ReadUpgrade(ctx)
}

// RenewLease implements store.Store.
func (s *Store) RenewLease(_ context.Context, incarnation string) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revision++
	s.leases[incarnation] = s.revision
	return s.revision, nil
}

// ListLeases implements store.Store.
func (s *Store) ListLeases(context.Context) (map[string]int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.leases), nil
}

func (s *Store) hasLapsed(lapse store.Lapse) bool {
	revision, exists := s.leases[lapse.Incarnation]
	return !exists || revision < lapse.Revision
}

// PutNode implements store.Store.
func (s *Store) PutNode(_ context.Context, record store.NodeRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeNodeRecord(record)
	return nil
}

func (s *Store) writeNodeRecord(record store.NodeRecord) {
	s.revision++
	s.deleteNodeRecord(record.Incarnation)
	s.nodes = append(s.nodes, record)
	s.recordChange(func(update *store.Update) { update.AddNode(record) })
}

// SweepNode implements store.Store.
func (s *Store) SweepNode(_ context.Context, lapse store.Lapse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.nodes, func(record store.NodeRecord) bool { return record.Incarnation == lapse.Incarnation && !record.Swept })
	if index >= 0 && s.hasLapsed(lapse) {
		record := s.nodes[index]
		record.Swept, record.Draining, record.Capacity, record.WaitingSessions, record.SweepRevision = true, true, 0, "", s.revision+1
		s.writeNodeRecord(record)
	}
	return nil
}

// RemoveNode implements store.Store.
func (s *Store) RemoveNode(_ context.Context, lapse store.Lapse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasLapsed(lapse) {
		return nil
	}
	_, hadLease := s.leases[lapse.Incarnation]
	delete(s.leases, lapse.Incarnation)
	s.reports = slices.DeleteFunc(s.reports, func(stored report) bool { return stored.recipient == lapse.Incarnation })
	hadRecord := s.deleteNodeRecord(lapse.Incarnation)
	if hadLease || hadRecord {
		s.revision++
	}
	if hadRecord {
		s.recordChange(func(update *store.Update) { update.AddRemovedNode(lapse.Incarnation) })
	}
	return nil
}

func (s *Store) deleteNodeRecord(incarnation string) (existed bool) {
	previousCount := len(s.nodes)
	s.nodes = slices.DeleteFunc(s.nodes, func(record store.NodeRecord) bool { return record.Incarnation == incarnation })
	return len(s.nodes) < previousCount
}
