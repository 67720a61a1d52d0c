package etcdstore

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// The cell's record and the foreign records are stored as a batch without an index.
const (
	cellKey       = "rsfu/cell"
	foreignPrefix = "rsfu/foreign-rooms/"
	// keyPageSize is large, because etcd counts the whole range for each page.
	keyPageSize = 10_000
	// maxForeignWriteCount is the number of concurrent transactions on foreign records. New rooms wait for all of them.
	maxForeignWriteCount = 16
	// maxDeletedRoomCount keeps a transaction of listRoomDeletions below etcd's limit of 128 operations.
	maxDeletedRoomCount = 20
)

// CellStore has the records of a cell. It implements cell.Store.
type CellStore struct{ store *Store }

// GetCellStore returns the store's one CellStore.
func (s *Store) GetCellStore() CellStore {
	return CellStore{s}
}

// ID implements cell.Store.
func (c CellStore) ID() string { return c.store.ID() }

// requireCreation returns the conditions of a claim of a room without an owner record.
func requireCreation(room string, guard *store.CreationGuard) []clientv3.Cmp {
	switch {
	case guard == nil:
		// A node that knows of no cell creates rooms only while its cell has the first map, which has no other cell.
		return []clientv3.Cmp{clientv3.Compare(clientv3.Version(cellKey), "<", 2)}
	case guard.CellRevision == 0:
		return []clientv3.Cmp{requireRevision(newRoomKeys(room).logPrefix, ">", 0).WithPrefix()}
	default:
		return []clientv3.Cmp{requireRevision(cellKey, "=", guard.CellRevision), requireMissing(foreignPrefix + room)}
	}
}

// decodeCellRecord decodes the first operation of result.
func decodeCellRecord(result outcome) (store.CellRecord, error) {
	var record recordpb.Batch
	err := decodeOptionalRecord(result, 0, &record)
	return store.CellRecord{Data: record.Data, Revision: result.getModRevision(0)}, err
}

// ReadCell implements cell.Store.
func (c CellStore) ReadCell(ctx context.Context) (store.CellRecord, error) {
	return executeAndDecode(ctx, c.store, requestTimeout, decodeCellRecord, clientv3.OpGet(cellKey))
}

// WriteCell implements cell.Store.
func (c CellStore) WriteCell(ctx context.Context, record store.CellRecord) error {
	value, err := encodeRecord(cellKey, &recordpb.Batch{Format: finalizedFormat, Data: record.Data})
	if err != nil {
		return err
	}
	result, err := c.store.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireRevision(cellKey, "=", record.Revision)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(cellKey, value)},
		onFailure:  []clientv3.Op{clientv3.OpGet(cellKey)},
	})
	if err == nil && !result.succeeded && !result.hasValue(value) {
		return store.ErrFenced
	}
	return err
}

// listPresenceReads returns the two operations that isPresent interprets.
func listPresenceReads(room string) []clientv3.Op {
	keys := newRoomKeys(room)
	return []clientv3.Op{clientv3.OpGet(keys.owner, clientv3.WithCountOnly()), clientv3.OpGet(keys.logPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())}
}

func isPresent(result outcome, firstIndex int) bool {
	return result.responses[firstIndex].GetResponseRange().GetCount()+result.responses[firstIndex+1].GetResponseRange().GetCount() > 0
}

// ReadRoomLocation implements cell.Store.
func (c CellStore) ReadRoomLocation(ctx context.Context, room string) (store.RoomLocation, error) {
	return executeAndDecode(ctx, c.store, requestTimeout, func(result outcome) (location store.RoomLocation, err error) {
		var foreign recordpb.Batch
		if location.Cell, err = decodeCellRecord(result); err == nil {
			err = decodeOptionalRecord(result, 1, &foreign)
		}
		location.ForeignCell, location.IsStored = string(foreign.Data), isPresent(result, 2)
		return location, err
	}, append([]clientv3.Op{clientv3.OpGet(cellKey), clientv3.OpGet(foreignPrefix + room)}, listPresenceReads(room)...)...)
}

// FindRooms implements cell.Store.
func (c CellStore) FindRooms(ctx context.Context, rooms []string) (found []string, _ error) {
	var reads []clientv3.Op
	for _, room := range rooms {
		reads = append(reads, listPresenceReads(room)...)
	}
	result, err := c.store.executeOperations(ctx, requestTimeout, reads...)
	if err != nil {
		return nil, err
	}
	for index, room := range rooms {
		if isPresent(result, 2*index) {
			found = append(found, room)
		}
	}
	return found, nil
}

// ListStoredRooms implements cell.Store. It reads the logs after the owner records, because a room without an owner keeps its log until it ends.
func (c CellStore) ListStoredRooms(ctx context.Context) ([]string, error) {
	rooms, err := c.store.ListRooms(ctx)
	for startKey := logPrefix; err == nil && startKey != ""; {
		var page []string
		page, startKey, err = c.listLogs(ctx, startKey)
		rooms = append(rooms, page...)
	}
	slices.Sort(rooms)
	return slices.Compact(rooms), err
}

// listLogs returns an empty nextKey with the last page.
func (c CellStore) listLogs(ctx context.Context, startKey string) (rooms []string, nextKey string, _ error) {
	result, err := c.store.executeOperations(ctx, bulkTimeout,
		clientv3.OpGet(startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(logPrefix)), clientv3.WithKeysOnly(), clientv3.WithLimit(keyPageSize)))
	if err != nil {
		return nil, "", err
	}
	for _, entry := range result.getEntries(0) {
		escaped, _, _ := strings.Cut(strings.TrimPrefix(string(entry.Key), logPrefix), "/")
		room, err := url.PathUnescape(escaped)
		if err != nil {
			return nil, "", fmt.Errorf("%w: key %q: %w", store.ErrUnreadableRecord, entry.Key, err)
		}
		rooms = append(rooms, room)
		if result.responses[0].GetResponseRange().GetMore() {
			nextKey = string(entry.Key) + "\x00"
		}
	}
	return slices.Compact(rooms), nextKey, nil
}

// CountBacklogEntries implements cell.Store.
func (c CellStore) CountBacklogEntries(ctx context.Context) (int, error) {
	_, count, err := c.store.GetBacklog().ListKeys(ctx, "", "\xff", 1)
	return count, err
}

// ListForeignRooms implements cell.Store.
func (c CellStore) ListForeignRooms(ctx context.Context, afterRoom string) (map[string]string, error) {
	return executeAndDecode(ctx, c.store, requestTimeout, func(result outcome) (map[string]string, error) {
		cellsByRoom := map[string]string{}
		for _, entry := range result.getEntries(0) {
			var record recordpb.Batch
			if err := decodeRecord(entry, &record); err != nil {
				return nil, err
			}
			cellsByRoom[strings.TrimPrefix(string(entry.Key), foreignPrefix)] = string(record.Data)
		}
		return cellsByRoom, nil
	}, clientv3.OpGet(foreignPrefix+afterRoom+"\x00", clientv3.WithRange(clientv3.GetPrefixRangeEnd(foreignPrefix)), clientv3.WithLimit(store.MaxRoomBatchSize)))
}

// WriteForeignRooms implements cell.Store.
func (c CellStore) WriteForeignRooms(ctx context.Context, cellRevision int64, cellsByRoom map[string]string) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxForeignWriteCount)
	for rooms := range slices.Chunk(slices.Sorted(maps.Keys(cellsByRoom)), store.MaxRoomBatchSize) {
		writes.Go(func() error { return c.writeForeignBatch(ctx, cellRevision, rooms, cellsByRoom) })
	}
	return writes.Wait()
}

func (c CellStore) writeForeignBatch(ctx context.Context, cellRevision int64, rooms []string, cellsByRoom map[string]string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	write := transaction{conditions: []clientv3.Cmp{requireRevision(cellKey, "=", cellRevision)}}
	for _, room := range rooms {
		key := foreignPrefix + room
		operation := clientv3.OpDelete(key)
		if cellsByRoom[room] != "" {
			value, err := encodeRecord(key, &recordpb.Batch{Format: finalizedFormat, Data: []byte(cellsByRoom[room])})
			if err != nil {
				return err
			}
			operation = clientv3.OpPut(key, value)
		}
		write.onSuccess = append(write.onSuccess, operation)
	}
	return c.executeOrFence(ctx, write)
}

// DeleteRooms implements cell.Store.
func (c CellStore) DeleteRooms(ctx context.Context, cellRevision int64, rooms []string) error {
	for batch := range slices.Chunk(rooms, maxDeletedRoomCount) {
		write := transaction{conditions: []clientv3.Cmp{requireRevision(cellKey, "=", cellRevision)}, timeout: bulkTimeout}
		for _, room := range batch {
			write.onSuccess = append(write.onSuccess, listRoomDeletions(newRoomKeys(room))...)
		}
		if err := c.executeOrFence(ctx, write); err != nil {
			return err
		}
	}
	return nil
}

// executeOrFence returns store.ErrFenced if a condition of write fails.
func (c CellStore) executeOrFence(ctx context.Context, write transaction) error {
	result, err := c.store.execute(ctx, write)
	if err == nil && !result.succeeded {
		return store.ErrFenced
	}
	return err
}
