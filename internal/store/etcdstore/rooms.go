package etcdstore

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// A commit names at most maxCommitKeyCount keys, each with less than maxKeyOverhead bytes of framing.
const (
	maxCommitKeyCount = 8
	maxKeyOverhead    = 48
)

// Claim implements store.Store.
func (s *Store) Claim(ctx context.Context, claim store.Claim) (store.ClaimResult, error) {
	record, err := encodeRecord(&recordpb.Owner{
		Format: formatVersion, Incarnation: encodeIncarnation(claim.Owner), Reason: string(claim.Reason), CallId: rand.Text(),
	})
	if err != nil {
		return store.ClaimResult{}, err
	}
	keys := newRoomKeys(claim.Room)
	write := transaction{
		conditions: []clientv3.Cmp{requireRevision(keys.owner, "=", claim.PreviousEpoch)},
	}
	if claim.Lapse != nil {
		write.conditions = append(write.conditions, requireLapse(*claim.Lapse))
	}
	// Both branches end with the owner record and a nested transaction that succeeds and reads the
	// log if the record is this call's. In the failure branch, a duplicate of this call wrote it.
	readLog := []clientv3.Op{clientv3.OpGet(keys.logPrefix, clientv3.WithPrefix())}
	readOwner := clientv3.OpGet(keys.owner)
	write.onSuccess = []clientv3.Op{clientv3.OpPut(keys.owner, record), readOwner, clientv3.OpTxn(nil, readLog, nil)}
	write.onFailure = []clientv3.Op{readOwner, clientv3.OpTxn([]clientv3.Cmp{requireValue(keys.owner, record)}, readLog, nil)}
	write.timeout = bulkTimeout
	result, err := s.execute(ctx, write)
	if err != nil {
		return store.ClaimResult{}, err
	}
	return decodeClaimResult(claim.Room, keys, result)
}

func decodeClaimResult(room string, keys roomKeys, result outcome) (store.ClaimResult, error) {
	lastIndex := len(result.responses) - 1
	ownership, err := decodeOptionalOwnership(room, result.getEntries(lastIndex-1), result.revision)
	if err != nil {
		return store.ClaimResult{}, err
	}
	logResult := result.getNested(lastIndex)
	if !logResult.succeeded {
		return store.ClaimResult{Ownership: ownership}, nil
	}
	log, err := decodeLog(keys, logResult.getEntries(0))
	return store.ClaimResult{Claimed: true, Ownership: ownership, Log: log}, err
}

// Commit implements store.Store.
func (s *Store) Commit(ctx context.Context, commit store.Commit) error {
	write, err := buildCommit(commit)
	if err != nil {
		return err
	}
	result, err := s.committer.commit(ctx, write)
	if getErrorCode(err) == codes.InvalidArgument {
		// An external etcd may have lower limits than Commit.Validate.
		return fmt.Errorf("%w: %w", store.ErrInvalidCommit, err)
	}
	if err != nil {
		return err
	}
	return resolveCommit(commit.Fence, result)
}

func buildCommit(commit store.Commit) (roomTransaction, error) {
	if err := commit.Validate(); err != nil {
		return roomTransaction{}, err
	}
	batch, err := encodeRecord(&recordpb.Batch{Format: formatVersion, Index: commit.NextIndex, Epoch: commit.Epoch, Data: commit.Data})
	if err != nil {
		return roomTransaction{}, err
	}
	keys := newRoomKeys(commit.Room)
	batchKey := keys.formatBatchKey(commit.NextIndex)
	writes := []clientv3.Op{clientv3.OpPut(batchKey, batch)}
	if len(commit.Snapshot) > 0 {
		snapshot, err := encodeRecord(&recordpb.Snapshot{Format: formatVersion, Index: commit.NextIndex, Data: commit.Snapshot})
		if err != nil {
			return roomTransaction{}, err
		}
		writes = append(writes, clientv3.OpPut(keys.snapshot, snapshot))
	}
	if commit.TrimBelow > 0 {
		writes = append(writes, clientv3.OpDelete(keys.batchPrefix, clientv3.WithRange(keys.formatBatchKey(commit.TrimBelow))))
	}
	return roomTransaction{
		transaction: transaction{
			conditions: requireFence(keys, commit.Fence),
			onSuccess:  writes,
			onFailure:  []clientv3.Op{clientv3.OpGet(batchKey)},
		},
		room: commit.Room,
		size: len(commit.Data) + len(commit.Snapshot) + maxCommitKeyCount*(len(batchKey)+maxKeyOverhead),
	}, nil
}

// resolveCommit interprets the outcome of a transaction from buildCommit.
func resolveCommit(fence store.Fence, result outcome) error {
	if result.succeeded {
		return nil
	}
	entries := result.getEntries(0)
	if len(entries) == 0 {
		return store.ErrFenced
	}
	var batch recordpb.Batch
	if err := decodeRecord(entries[0], &batch); err != nil {
		return err
	}
	if batch.Epoch != fence.Epoch {
		return store.ErrFenced
	}
	return nil
}

// requireFence needs no key for the next index. Batches are consecutive and trimming keeps the last,
// so an index is next if its batch is missing and its predecessor exists. Index 1 is next if its
// batch is missing and was not trimmed, which would have left a snapshot.
func requireFence(keys roomKeys, fence store.Fence) []clientv3.Cmp {
	if fence.Epoch == 0 {
		// A missing owner key has revision 0, so equality would hold. No revision is negative.
		return []clientv3.Cmp{requireRevision(keys.owner, "<", 0)}
	}
	predecessor := requireMissing(keys.snapshot)
	if fence.NextIndex != 1 {
		predecessor = requireRevision(keys.formatBatchKey(fence.NextIndex-1), ">", 0)
	}
	return []clientv3.Cmp{
		requireRevision(keys.owner, "=", fence.Epoch),
		requireMissing(keys.formatBatchKey(fence.NextIndex)),
		predecessor,
	}
}

// DeleteRoom implements store.Store.
func (s *Store) DeleteRoom(ctx context.Context, fence store.Fence) error {
	return s.deleteOwnership(ctx, fence, clientv3.OpDelete(newRoomKeys(fence.Room).logPrefix, clientv3.WithPrefix()))
}

// ForceDeleteRoom implements store.Store. The deletion requires that the room has not been claimed or
// released since the call read the revision, so a late duplicate cannot delete a new room of that name.
func (s *Store) ForceDeleteRoom(ctx context.Context, room string) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	keys := newRoomKeys(room)
	for {
		current, err := s.executeOperations(ctx, requestTimeout, clientv3.OpGet(keys.owner, clientv3.WithKeysOnly()))
		if err != nil {
			return err
		}
		conditions := []clientv3.Cmp{requireMissing(keys.owner), requireRevision(keys.logPrefix, "<", current.revision+1).WithPrefix()}
		if owners := current.getEntries(0); len(owners) > 0 {
			conditions = []clientv3.Cmp{requireRevision(keys.owner, "=", owners[0].ModRevision)}
		}
		result, err := s.execute(ctx, transaction{
			conditions: conditions,
			onSuccess:  []clientv3.Op{clientv3.OpDelete(keys.owner), clientv3.OpDelete(keys.logPrefix, clientv3.WithPrefix())},
			timeout:    bulkTimeout,
		})
		if err != nil || result.succeeded {
			return err
		}
	}
}

// deleteOwnership deletes the owner record and runs logOperation, if fence holds.
func (s *Store) deleteOwnership(ctx context.Context, fence store.Fence, logOperation clientv3.Op) error {
	// A deleted room keeps no key in which a duplicate could recognize its original, so the call id
	// goes to one of 32 shared keys. If another deletion overwrites it first, the duplicate returns
	// ErrFenced like any repetition.
	callID := rand.Text()
	deletionKey := deletionPrefix + callID[:1]
	keys := newRoomKeys(fence.Room)
	result, err := s.execute(ctx, transaction{
		conditions: requireFence(keys, fence),
		onSuccess:  []clientv3.Op{clientv3.OpDelete(keys.owner), logOperation, clientv3.OpPut(deletionKey, callID)},
		onFailure:  []clientv3.Op{clientv3.OpGet(deletionKey)},
	})
	if err != nil {
		return err
	}
	if !result.succeeded && !result.hasValue(0, callID) {
		return store.ErrFenced
	}
	return nil
}

// GetOwnership implements store.Store.
func (s *Store) GetOwnership(ctx context.Context, room string) (store.Ownership, error) {
	result, err := s.executeOperations(ctx, requestTimeout, clientv3.OpGet(newRoomKeys(room).owner))
	if err != nil {
		return store.Ownership{}, err
	}
	return decodeOptionalOwnership(room, result.getEntries(0), result.revision)
}

// ReadLog implements store.Store.
func (s *Store) ReadLog(ctx context.Context, room string) (store.Log, error) {
	keys := newRoomKeys(room)
	entries, _, err := s.readPrefix(ctx, keys.logPrefix, bulkTimeout)
	if err != nil {
		return store.Log{}, err
	}
	return decodeLog(keys, entries)
}

// ListRooms returns the names of the rooms that have an owner record, sorted.
func (s *Store) ListRooms(ctx context.Context) ([]string, error) {
	entries, _, err := s.readPrefix(ctx, ownerPrefix, bulkTimeout)
	if err != nil {
		return nil, err
	}
	rooms := make([]string, len(entries))
	for i, entry := range entries {
		rooms[i] = strings.TrimPrefix(string(entry.Key), ownerPrefix)
	}
	return rooms, nil
}
