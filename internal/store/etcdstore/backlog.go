package etcdstore

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

const (
	backlogPrefix = "rsfu/webhooks/"
	// dispatcherKey has a random id of the node that works on the backlog.
	dispatcherKey = "rsfu/webhook-dispatcher"
	// The dispatcher rewrites its key every electionInterval. Another node replaces it after maxMissedElectionCount of those.
	electionInterval       = 3 * time.Second
	maxMissedElectionCount = 3
)

// Backlog is a sorted map in the store, apart from every room's log. Package backlog defines its keys and values.
// No write is conditional, and any can be repeated late.
type Backlog struct{ store *Store }

// GetBacklog returns the store's one Backlog.
func (s *Store) GetBacklog() Backlog {
	return Backlog{s}
}

// ListKeys returns the first limit keys from start to just before end, and the number of all keys in that range.
func (b Backlog) ListKeys(ctx context.Context, start, end string, limit int) (keys []string, totalCount int, err error) {
	result, err := b.store.executeOperations(ctx, bulkTimeout,
		clientv3.OpGet(backlogPrefix+start, clientv3.WithRange(backlogPrefix+end), clientv3.WithKeysOnly(), clientv3.WithLimit(int64(limit))))
	if err != nil {
		return nil, 0, err
	}
	for _, entry := range result.getEntries(0) {
		keys = append(keys, strings.TrimPrefix(string(entry.Key), backlogPrefix))
	}
	return keys, int(result.responses[0].GetResponseRange().GetCount()), nil
}

// Get returns nil for a missing key, and store.ErrUnreadableRecord for a damaged value.
func (b Backlog) Get(ctx context.Context, key string) ([]byte, error) {
	return executeAndDecode(ctx, b.store, requestTimeout, func(result outcome) ([]byte, error) {
		var record recordpb.BacklogEntry
		err := decodeOptionalRecord(result, 0, &record)
		return record.Data, err
	}, clientv3.OpGet(backlogPrefix+key))
}

// Replace deletes removedKeys and writes added, atomically. No key may be in both.
func (b Backlog) Replace(ctx context.Context, removedKeys []string, added map[string][]byte) error {
	var operations []clientv3.Op
	for _, key := range removedKeys {
		operations = append(operations, clientv3.OpDelete(backlogPrefix+key))
	}
	for key, data := range added {
		record, err := encodeRecord(backlogPrefix+key, &recordpb.BacklogEntry{Format: baseFormat, Data: data})
		if err != nil {
			return err
		}
		operations = append(operations, clientv3.OpPut(backlogPrefix+key, record))
	}
	_, err := b.store.executeOperations(ctx, requestTimeout, operations...)
	return err
}

// ReadQuotaUsage returns the fraction of one member's quota that its database uses, for all keys and their history.
func (b Backlog) ReadQuotaUsage(ctx context.Context) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	memberIndex, _ := b.store.pool.hedger.getPreferredMember()
	status, err := etcdserverpb.NewMaintenanceClient(b.store.pool.connections[memberIndex]).Status(ctx, &etcdserverpb.StatusRequest{})
	if err != nil {
		return 0, err
	}
	if status.DbSizeQuota <= 0 {
		return 0, errors.New("the store member reports no quota")
	}
	return float64(status.DbSizeInUse) / float64(status.DbSizeQuota), nil
}

// RunElected calls work whenever this node is elected, until ctx ends. The context of work ends when another node is, or
// the store fails. Two nodes can work at once for a few seconds.
func (b Backlog) RunElected(ctx context.Context, work func(context.Context)) {
	candidate := dispatcherCandidate{store: b.store, id: rand.Text()}
	for ; ctx.Err() == nil; sleep.For(ctx, electionInterval) {
		if !candidate.runElection(ctx) {
			continue
		}
		term, endTerm := context.WithCancel(ctx)
		var worker sync.WaitGroup
		worker.Go(func() { work(term) })
		for sleep.For(ctx, electionInterval) && candidate.runElection(ctx) {
			continue
		}
		endTerm()
		worker.Wait()
	}
}

// dispatcherCandidate is the state of one RunElected.
type dispatcherCandidate struct {
	store *Store
	id    string
	// revision is that of dispatcherKey in the last election, and missedCount the number of earlier ones that read the same.
	revision    int64
	missedCount int
}

func (c *dispatcherCandidate) runElection(ctx context.Context) (isElected bool) {
	read, err := c.store.executeOperations(ctx, requestTimeout, clientv3.OpGet(dispatcherKey))
	if err != nil {
		return false
	}
	if c.missedCount++; read.getModRevision(0) != c.revision {
		c.revision, c.missedCount = read.getModRevision(0), 0
	}
	if c.revision != 0 && !read.hasValue(c.id) && c.missedCount < maxMissedElectionCount {
		return false
	}
	election, err := c.store.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireRevision(dispatcherKey, "=", c.revision)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(dispatcherKey, c.id)},
		onFailure:  []clientv3.Op{clientv3.OpGet(dispatcherKey)},
	})
	return err == nil && (election.succeeded || election.hasValue(c.id))
}
