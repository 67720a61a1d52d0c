// Package etcdstore implements store.Store on etcd.
//
// Every operation runs in one linearizable transaction, conditional on the Generation. The commits of
// several rooms may share one (see groupCommitter).
//
// A transaction may be sent more than once and to several members (see hedger), so each is written to be
// harmless when a duplicate executes late, and to give the original's result when a duplicate answers first.
//
// No single member is believed when it reports another store, an earlier revision or a damaged record. The
// request moves to the next member, and only a majority of the configured members ends it with that error.
package etcdstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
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
	// PrefersNearestMember makes the Store measure the round trip to each member, and use the nearest. Nodes with a region set it.
	PrefersNearestMember bool
	// TLS holds the client certificate and the CA of the members, whose certificates must name the
	// hosts in Endpoints. If it is nil, connections are plaintext.
	TLS *tls.Config
	// LostGeneration is that of an earlier Store that returned store.ErrStoreLost. If the store has no later
	// one, it was rolled back, and Open starts a new generation so that every node learns of the loss.
	LostGeneration Generation
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Store is a connection to one etcd cluster. After one method has returned store.ErrStoreLost, all
// do; open another Store to use the replacement.
type Store struct {
	pool      *pool
	committer groupCommitter
	// cancelGroups ends the requests of committer and of preferNearestMember, which belong to no single caller.
	cancelGroups context.CancelFunc
	logger       *slog.Logger
	// These are from the records that Open found or created.
	id             string
	generation     Generation
	instanceOffset int64
	// hasSeenLoss tells that Config.LostGeneration was set.
	hasSeenLoss bool
	// followsLoss tells that lossKey has the generation.
	followsLoss atomic.Bool
	// isFinalized tells that identityKey has been read with finalizedFormat.
	isFinalized atomic.Bool
	// isNearlyFull is the last result of monitorUsage.
	isNearlyFull atomic.Bool
	// distances is the last result of preferNearestMember, or nil.
	distances atomic.Pointer[memberDistances]
	// renewals has the knownRevision of each incarnation's last renewal.
	renewals sync.Map

	mutex     sync.Mutex
	known     knownRevision
	lossError error
}

var _ store.Store = (*Store)(nil)

// Open connects to the store, waiting until a majority of the members agree on it or ctx ends. It gives
// an empty store a random id.
func Open(ctx context.Context, config Config) (*Store, error) {
	members, err := newPool(config)
	if err != nil {
		return nil, err
	}
	groupContext, cancelGroups := context.WithCancel(context.Background())
	s := &Store{pool: members, cancelGroups: cancelGroups, logger: cmp.Or(config.Logger, slog.Default())}
	s.hasSeenLoss = config.LostGeneration != ""
	s.committer = groupCommitter{
		execute: func(operations []clientv3.Op) (outcome, error) {
			return s.executeOperations(groupContext, requestTimeout, operations...)
		},
	}
	if err := s.adoptStore(ctx, config.LostGeneration); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("open the store at %v: %w", config.Endpoints, err)
	}
	if config.PrefersNearestMember {
		go distanceMonitor{s}.preferNearestMember(groupContext)
	}
	return s, nil
}

// ID returns the store's random id.
func (s *Store) ID() string {
	return s.id
}

// Generation returns the generation that Open found or started.
func (s *Store) Generation() Generation {
	return s.generation
}

// InstanceOffset returns that of every store.Log. A store has fewer than a million revisions per second, so the
// sums of an epoch and the start of a generation in microseconds do not overlap between generations.
func (s *Store) InstanceOffset() int64 {
	return s.instanceOffset
}

// GetLossTime returns the start of the generation if that is known to replace a lost one, or else the zero time.
func (s *Store) GetLossTime() time.Time {
	if !s.followsLoss.Load() {
		return time.Time{}
	}
	return s.GetStartTime()
}

// GetStartTime returns the start of the generation, by the clock of the node that started it. It is the Unix epoch
// for a store from a release without generations.
func (s *Store) GetStartTime() time.Time {
	return time.UnixMicro(s.instanceOffset)
}

// Close closes the connections. End the contexts of Watch and RunCompaction first.
func (s *Store) Close() error {
	s.cancelGroups()
	return s.pool.close()
}
