// Package compactor discards etcd's old revisions, with one compaction in flight in the whole cluster.
//
// etcd scans every live key in each compaction, and queues the compactions that arrive meanwhile. With a
// fixed period, a store that has many keys therefore falls further behind without limit. Here every
// process that waits for a compaction rewrites Key, and a new one starts only after Key has been
// unchanged for a whole interval. Any number of members and nodes may take part.
package compactor

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// Key has an empty value. Its revision tells when a compaction was last known to run.
	Key = "rsfu/compaction"
	// NodeInterval is the Interval of a node. It exceeds the default of `rsfu store`, so nodes compact only an external etcd.
	NodeInterval = 30 * time.Second
	// roundTimeout bounds the time for which an unresponsive member can delay the next compaction.
	roundTimeout = 2 * time.Minute
)

// Server is the part of etcd that a Compactor uses. *etcdserver.EtcdServer implements it.
type Server interface {
	Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error)
	Compact(ctx context.Context, request *etcdserverpb.CompactionRequest) (*etcdserverpb.CompactionResponse, error)
}

// Compactor is one candidate for starting compactions.
type Compactor struct {
	Server Server
	// ErrCompacted is the error that Server returns for a revision that is already compacted.
	ErrCompacted error
	// Interval is both the minimum history to keep and the minimum pause between two compactions.
	Interval time.Duration
	Logger   *slog.Logger
}

// Run takes part in compaction until ctx ends.
func (c Compactor) Run(ctx context.Context) {
	var previousRevision int64
	for {
		if revision, err := c.RunRound(ctx, previousRevision); err == nil {
			previousRevision = revision
		} else if ctx.Err() == nil {
			c.Logger.Warn("store compaction failed", "error", err)
		}
		select {
		case <-time.After(c.Interval):
		case <-ctx.Done():
			return
		}
	}
}

// RunRound compacts up to previousRevision, unless it is 0 or a compaction has run since that revision.
// It returns the store's revision at the end of the round.
func (c Compactor) RunRound(ctx context.Context, previousRevision int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	if previousRevision != 0 {
		election, err := c.writeKey(ctx, requireKeyBefore(previousRevision+1))
		if err != nil {
			return 0, err
		}
		if !election.Succeeded {
			// A request for revision 0 discards nothing and waits for the member's queued compactions,
			// so the slowest member sets the pace.
			previousRevision = 0
		}
		if err := c.compactAndWait(ctx, previousRevision); err != nil {
			return 0, err
		}
	}
	read := &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte(Key)}}
	response, err := c.Server.Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: read}}})
	return response.GetHeader().GetRevision(), err
}

func requireKeyBefore(revision int64) *etcdserverpb.Compare {
	return &etcdserverpb.Compare{
		Key: []byte(Key), Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_LESS,
		TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: revision},
	}
}

// IsElection reports whether request, which may be nil, decides if its sender starts a compaction.
func IsElection(request *etcdserverpb.TxnRequest) bool {
	return len(request.GetCompare()) == 1 && string(request.GetCompare()[0].GetKey()) == Key
}

// FailElection gives request a condition that never holds.
func FailElection(request *etcdserverpb.TxnRequest) {
	request.Compare[0] = requireKeyBefore(0)
}

// compactAndWait rewrites Key until the member has finished every compaction up to revision.
func (c Compactor) compactAndWait(ctx context.Context, revision int64) error {
	finished := make(chan error, 1)
	go func() {
		_, err := c.Server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
		finished <- err
	}()
	ticker := time.NewTicker(c.Interval / 4)
	defer ticker.Stop()
	for {
		select {
		case err := <-finished:
			if errors.Is(err, c.ErrCompacted) {
				return nil
			}
			return err
		case <-ticker.C:
			if _, err := c.writeKey(ctx); err != nil {
				return err
			}
		}
	}
}

func (c Compactor) writeKey(ctx context.Context, conditions ...*etcdserverpb.Compare) (*etcdserverpb.TxnResponse, error) {
	write := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(Key)}}
	return c.Server.Txn(ctx, &etcdserverpb.TxnRequest{Compare: conditions, Success: []*etcdserverpb.RequestOp{{Request: write}}})
}
