// Package etcdstore implements store.Store on etcd.
//
// Every operation runs in one linearizable transaction, conditional on the store id. The commits of
// several rooms may share one (see groupCommitter).
//
// A transaction may be sent more than once and to several members (see hedger), so each is written to be
// harmless when a duplicate executes late, and to give the original's result when a duplicate answers first.
package etcdstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

const (
	// requestTimeout bounds an operation. It exceeds a leader election of `rsfu store`.
	requestTimeout = 2 * time.Second
	// bulkTimeout bounds an operation that reads a whole log or every record.
	bulkTimeout = 4 * time.Second
	// retryInterval separates the attempts of Open and of Watch.
	retryInterval = 50 * time.Millisecond
)

// Config configures a Store.
type Config struct {
	// Endpoints lists the client address of each member as HOST:PORT.
	Endpoints []string
	// ShuffleEndpoints makes the Store begin with a random member instead of the first. Nodes set it,
	// so that the members share their requests and watches.
	ShuffleEndpoints bool
	// TLS holds the client certificate and the CA of the members, whose certificates must name the
	// hosts in Endpoints. If it is nil, connections are plaintext.
	TLS *tls.Config
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Store is a connection to one etcd cluster. After one method has returned store.ErrStoreLost, all
// do; open another Store to use the replacement.
type Store struct {
	pool      *pool
	committer groupCommitter
	// cancelGroups ends the requests of committer, which belong to no single caller.
	cancelGroups context.CancelFunc
	logger       *slog.Logger
	// identity is the value of identityKey that Open found or created, and id is the store id in it.
	identity, id string

	mutex sync.Mutex
	// knownRevision is the highest revision that any response has shown to be committed.
	knownRevision int64
	lossError     error
}

var _ store.Store = (*Store)(nil)

// Open connects to the store, waiting for it until ctx ends. It gives an empty store a random id.
func Open(ctx context.Context, config Config) (*Store, error) {
	members, err := newPool(config)
	if err != nil {
		return nil, err
	}
	groupContext, cancelGroups := context.WithCancel(context.Background())
	s := &Store{pool: members, cancelGroups: cancelGroups, logger: cmp.Or(config.Logger, slog.Default())}
	s.committer = groupCommitter{
		execute: func(operations []clientv3.Op) (outcome, error) {
			return s.executeOperations(groupContext, requestTimeout, operations...)
		},
	}
	if err := s.loadIdentity(ctx); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("open the store at %v: %w", config.Endpoints, err)
	}
	return s, nil
}

// ID returns the store's random id.
func (s *Store) ID() string {
	return s.id
}

// Close closes the connections. End the contexts of Watch and RunCompaction first.
func (s *Store) Close() error {
	s.cancelGroups()
	return s.pool.close()
}

func (s *Store) loadIdentity(ctx context.Context) error {
	for {
		response, err := s.readOrCreateIdentity(ctx)
		if err == nil {
			entry := response.Responses[len(response.Responses)-1].GetResponseRange().Kvs[0]
			var record recordpb.Identity
			err = decodeRecord(entry, &record)
			s.identity, s.id, s.knownRevision = string(entry.Value), record.GetStoreId(), response.Header.Revision
			return err
		}
		if !sleep(ctx, retryInterval) {
			return err
		}
		s.logger.Warn("waiting for the store", "error", err)
	}
}

// readOrCreateIdentity returns a response whose last operation has read identityKey. It reads first, because
// during a NOSPACE alarm etcd refuses a transaction with a put in either branch.
func (s *Store) readOrCreateIdentity(ctx context.Context) (*clientv3.TxnResponse, error) {
	read := clientv3.OpGet(identityKey)
	request := transaction{conditions: []clientv3.Cmp{requireMissing(identityKey)}, onFailure: []clientv3.Op{read}}
	if response, err := s.send(ctx, request); err != nil || !response.Succeeded {
		return response, err
	}
	candidate, err := encodeRecord(&recordpb.Identity{Format: formatVersion, StoreId: rand.Text()})
	if err != nil {
		return nil, err
	}
	request.onSuccess = []clientv3.Op{clientv3.OpPut(identityKey, candidate), read}
	return s.send(ctx, request)
}

// send runs t without checking the store id.
func (s *Store) send(ctx context.Context, t transaction) (*clientv3.TxnResponse, error) {
	return callHedged(ctx, &s.pool.hedger, cmp.Or(t.timeout, requestTimeout),
		func(ctx context.Context, memberIndex int) (*clientv3.TxnResponse, error) {
			response, err := s.pool.newKVClient(memberIndex).Do(ctx, t.toOperation())
			return response.Txn(), err
		})
}

// execute runs t as a nested transaction of executeOperations. etcd appends every nested
// transaction to its Raft log, so plain reads do not use it.
func (s *Store) execute(ctx context.Context, t transaction) (outcome, error) {
	result, err := s.executeOperations(ctx, t.timeout, t.toOperation())
	if err != nil {
		return outcome{}, err
	}
	return result.getNested(0), nil
}

// executeOperations runs operations atomically if the store is still the one that Open found.
func (s *Store) executeOperations(ctx context.Context, timeout time.Duration, operations ...clientv3.Op) (outcome, error) {
	// Linearizability orders this request after the responses that preceded it, on any member. It
	// says nothing about concurrent responses, so the minimum is read before sending.
	minimumRevision, err := s.getKnownRevision()
	if err != nil {
		return outcome{}, err
	}
	response, err := s.send(ctx, transaction{
		conditions: []clientv3.Cmp{requireValue(identityKey, s.identity)},
		onSuccess:  operations,
		timeout:    timeout,
	})
	if err != nil {
		return outcome{}, err
	}
	revision := response.Header.Revision
	if !response.Succeeded {
		return outcome{}, s.recordLoss("the store id changed")
	}
	if revision < minimumRevision {
		return outcome{}, s.recordLoss(fmt.Sprintf("the revision fell from %d to %d", minimumRevision, revision))
	}
	s.recordRevision(revision)
	return outcome{succeeded: true, revision: revision, responses: response.Responses}, nil
}

// readPrefix returns the entries under prefix in key order, and the revision of the read.
func (s *Store) readPrefix(ctx context.Context, prefix string, timeout time.Duration) ([]*mvccpb.KeyValue, int64, error) {
	result, err := s.executeOperations(ctx, timeout, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, 0, err
	}
	return result.getEntries(0), result.revision, nil
}

// readRevision reads the current revision, linearizably.
func (s *Store) readRevision(ctx context.Context) (int64, error) {
	// etcd answers a transaction with no operations from the member's local, possibly stale state.
	result, err := s.executeOperations(ctx, requestTimeout, clientv3.OpGet(identityKey, clientv3.WithCountOnly()))
	return result.revision, err
}

// getKnownRevision fails only with store.ErrStoreLost.
func (s *Store) getKnownRevision() (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.knownRevision, s.lossError
}

func (s *Store) recordRevision(revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.knownRevision = max(s.knownRevision, revision)
}

func (s *Store) recordLoss(cause string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lossError = fmt.Errorf("%w: %s", store.ErrStoreLost, cause)
	return s.lossError
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
