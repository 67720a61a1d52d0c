package etcdstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// A commit names at most maxCommitKeyCount keys, each with less than maxKeyOverhead bytes of framing.
const (
	maxCommitKeyCount = 13
	maxKeyOverhead    = 48
)

// Claim implements store.Store.
func (s *Store) Claim(ctx context.Context, claim store.Claim) (store.ClaimResult, error) {
	keys := newRoomKeys(claim.Room)
	record, err := encodeRecord(keys.owner, &recordpb.Owner{
		Format: baseFormat, Incarnation: encodeIncarnation(claim.Owner), Reason: string(claim.Reason), HomeRegion: claim.HomeRegion, CallId: rand.Text(),
	})
	if err != nil {
		return store.ClaimResult{}, err
	}
	write := transaction{
		conditions: []clientv3.Cmp{requireRevision(keys.owner, "=", claim.PreviousEpoch)},
	}
	if claim.PreviousEpoch == 0 {
		write.conditions = append(write.conditions, requireCreation(claim.Room, claim.Guard)...)
	}
	if claim.Lapse != nil {
		write.conditions = append(write.conditions, requireLapse(*claim.Lapse))
	}
	// Both branches end with the owner record and a nested transaction that succeeds and reads the
	// log if the record is this call's. In the failure branch, a duplicate of this call wrote it.
	readLog := []clientv3.Op{clientv3.OpGet(keys.logPrefix, clientv3.WithPrefix(), clientv3.WithLimit(claimPageSize))}
	readOwner := clientv3.OpGet(keys.owner)
	write.onSuccess = []clientv3.Op{clientv3.OpPut(keys.owner, record), buildMarkerPut(keys.version), readOwner, clientv3.OpTxn(nil, readLog, nil)}
	write.onFailure = []clientv3.Op{readOwner, clientv3.OpTxn([]clientv3.Cmp{requireValue(keys.owner, record)}, readLog, nil)}
	// A majority that cannot read the log still reports the owner record.
	var claimed atomic.Pointer[store.Ownership]
	reply, err := executeAndDecode(ctx, s, bulkTimeout, func(result outcome) (claimReply, error) {
		reply, err := decodeClaimReply(claim.Room, result.getNested(0))
		if reply.Claimed {
			claimed.Store(&reply.Ownership)
		}
		return reply, err
	}, write.toOperation())
	if err == nil && reply.Claimed {
		reply.Log, err = s.completeLog(ctx, keys, reply.firstPage)
	}
	if err == nil {
		return reply.ClaimResult, nil
	}
	if ownership := claimed.Load(); ownership != nil && errors.Is(err, store.ErrUnreadableRecord) {
		return store.ClaimResult{Claimed: true, Ownership: *ownership}, err
	}
	return store.ClaimResult{}, err
}

// claimReply is the result of a claim's transaction, which has only the first page of the log.
type claimReply struct {
	store.ClaimResult
	firstPage logPage
}

func decodeClaimReply(room string, result outcome) (reply claimReply, err error) {
	lastIndex := len(result.responses) - 1
	if reply.Ownership, err = decodeOptionalOwnership(room, result.getEntries(lastIndex-1), result.revision); err != nil {
		return claimReply{}, err
	}
	if logResult := result.getNested(lastIndex); logResult.succeeded {
		reply.Claimed = true
		reply.firstPage, err = decodeLogPage(newRoomKeys(room), logResult)
	}
	return reply, err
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
	return s.resolveCommit(ctx, commit.Fence, result)
}

func buildCommit(commit store.Commit) (roomTransaction, error) {
	if err := commit.Validate(); err != nil {
		return roomTransaction{}, err
	}
	keys := newRoomKeys(commit.Room)
	batchKey := keys.formatBatchKey(commit.NextIndex)
	batch, err := encodeRecord(batchKey, &recordpb.Batch{Format: baseFormat, Index: commit.NextIndex, Epoch: commit.Epoch, Data: commit.Data})
	if err != nil {
		return roomTransaction{}, err
	}
	writes, err := buildSegmentWrites(keys, commit)
	if err != nil {
		return roomTransaction{}, err
	}
	recordingWrites, err := buildRecordingWrites(keys, commit)
	if err != nil {
		return roomTransaction{}, err
	}
	writes = append(append(writes, recordingWrites...), clientv3.OpPut(batchKey, batch))
	if len(commit.Snapshot) > 0 {
		snapshot, err := encodeRecord(keys.snapshot, &recordpb.Snapshot{Format: baseFormat, Index: commit.NextIndex, Data: commit.Snapshot})
		if err != nil {
			return roomTransaction{}, err
		}
		writes = append(writes, clientv3.OpPut(keys.snapshot, snapshot))
	}
	if commit.ChangesVersion {
		writes = append(writes, buildMarkerPut(keys.version))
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
		size: commit.CountBytes() + maxCommitKeyCount*(len(batchKey)+maxKeyOverhead),
	}, nil
}

// resolveCommit interprets the outcome of a transaction from buildCommit.
func (s *Store) resolveCommit(ctx context.Context, fence store.Fence, result outcome) error {
	if result.succeeded {
		return nil
	}
	epoch, err := decodeBatchEpoch(result)
	if err != nil {
		// Only this read moves to other members, so that one room's damage does not fail its whole group.
		read := clientv3.OpGet(newRoomKeys(fence.Room).formatBatchKey(fence.NextIndex), clientv3.WithRev(result.revision))
		epoch, err = executeAndDecode(ctx, s, requestTimeout, decodeBatchEpoch, read)
	}
	if err == nil && (epoch == 0 || epoch != fence.Epoch) {
		return store.ErrFenced
	}
	return err
}

// decodeBatchEpoch returns the epoch of the batch that result has read, or 0 if it is missing.
func decodeBatchEpoch(result outcome) (int64, error) {
	var batch recordpb.Batch
	err := decodeOptionalRecord(result, 0, &batch)
	return batch.Epoch, err
}

// requireFence needs no key for the next index. Batches are consecutive and trimming keeps the last,
// so an index is next if its batch is missing and its predecessor exists. Index 1 is next if the
// log is empty.
func requireFence(keys roomKeys, fence store.Fence) []clientv3.Cmp {
	if fence.Epoch == 0 {
		// A missing owner key has revision 0, so equality would hold. No revision is negative.
		return []clientv3.Cmp{requireRevision(keys.owner, "<", 0)}
	}
	predecessor := requireMissing(keys.logPrefix).WithPrefix()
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
	return s.deleteOwnership(ctx, fence, listLogDeletions(newRoomKeys(fence.Room))...)
}

// ForceDeleteRoom implements store.Store. The deletion requires that the room has not been claimed
// since the revision of its condition, so a late duplicate cannot delete a new room of that name.
func (s *Store) ForceDeleteRoom(ctx context.Context, room string, receipt store.Receipt) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	keys, receiptKey := newRoomKeys(room), receiptPrefix+receipt.ID
	writes := listRoomDeletions(keys)
	if receipt.ID != "" {
		if err := s.trimReceipts(ctx); err != nil {
			return err
		}
		writes = append(writes, clientv3.OpPut(receiptKey, s.encodeReceipt(receipt)))
	}
	current, err := s.executeOperations(ctx, requestTimeout,
		clientv3.OpGet(keys.owner, clientv3.WithKeysOnly()), clientv3.OpGet(receiptKey), clientv3.OpGet(keys.version))
	if err != nil || current.getModRevision(1) != 0 {
		return err
	}
	condition := cmp.Or(receipt.Condition, &store.RoomUnchanged{Room: room, Revision: current.revision, IgnoresCommits: true})
	write := transaction{conditions: requireUnchanged(*condition), onSuccess: writes, timeout: bulkTimeout}
	// A version key from before the epoch shows an owner record of 0.2.0 or earlier.
	if epoch := current.getModRevision(0); condition.IgnoresCommits && epoch != 0 && epoch <= current.getModRevision(2) {
		write.conditions = []clientv3.Cmp{requireRevision(keys.owner, "=", epoch), requireRevision(keys.version, "<", condition.Revision+1)}
	}
	err = s.executeWithoutReceipt(ctx, receiptKey, write)
	if errors.Is(err, rpctypes.ErrNoSpace) && receipt.IsOptional && receipt.ID != "" {
		write.onSuccess = writes[:len(writes)-1]
		err = s.executeWithoutReceipt(ctx, receiptKey, write)
	}
	return err
}

// listRoomDeletions returns the operations that delete a room whether or not it has an owner.
func listRoomDeletions(keys roomKeys) []clientv3.Op {
	return append(listLogDeletions(keys), clientv3.OpDelete(keys.owner), clientv3.OpDelete(keys.version))
}

// deleteOwnership deletes the owner record and runs logOperations, if fence holds.
func (s *Store) deleteOwnership(ctx context.Context, fence store.Fence, logOperations ...clientv3.Op) error {
	// A deleted room keeps no key in which a duplicate could recognize its original, so the call id
	// goes to one of 32 shared keys. If another deletion overwrites it first, the duplicate returns
	// ErrFenced like any repetition.
	callID := rand.Text()
	deletionKey := deletionPrefix + callID[:1]
	keys := newRoomKeys(fence.Room)
	result, err := s.execute(ctx, transaction{
		conditions: requireFence(keys, fence),
		onSuccess:  append([]clientv3.Op{clientv3.OpDelete(keys.owner), clientv3.OpDelete(keys.version), clientv3.OpPut(deletionKey, callID)}, logOperations...),
		onFailure:  []clientv3.Op{clientv3.OpGet(deletionKey)},
	})
	if err != nil {
		return err
	}
	if !result.succeeded && !result.hasValue(callID) {
		return store.ErrFenced
	}
	return nil
}

// GetOwnership implements store.Store.
func (s *Store) GetOwnership(ctx context.Context, room string) (store.Ownership, error) {
	return executeAndDecode(ctx, s, requestTimeout, func(result outcome) (store.Ownership, error) {
		return decodeOptionalOwnership(room, result.getEntries(0), result.revision)
	}, clientv3.OpGet(newRoomKeys(room).owner))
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
