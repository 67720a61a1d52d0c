package etcdstore

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
)

// reportedValue is the value of lossReportKey once the report is delivered. Until then the key holds the
// random id of the last attempt.
const reportedValue = "reported"

// ReportLoss calls send, on one node at a time, until a call succeeds or ctx ends, if any node has seen
// the loss that started this generation. Every node runs it after Open. Without a known loss it keeps polling, because
// the node that has seen one may arrive later. interval separates the attempts of the whole cluster, and must exceed
// the duration of send.
func (s *Store) ReportLoss(ctx context.Context, interval time.Duration, send func(context.Context) error) {
	reporter := lossReporter{store: s, send: send}
	for {
		isDone, err := reporter.runRound(ctx)
		if isDone || ctx.Err() != nil || errors.Is(err, store.ErrStoreLost) {
			return
		}
		if err != nil && (s.followsLoss.Load() || reporter.attemptRevision != 0) {
			s.logger.Warn("report of the lost store failed", "error", err)
		}
		if !sleep.For(ctx, interval) {
			return
		}
	}
}

// lossReporter is the state of one ReportLoss.
type lossReporter struct {
	store *Store
	send  func(context.Context) error
	// attemptRevision is the revision of the last attempt, by any node, as of the previous round.
	attemptRevision int64
}

// runRound makes an attempt, unless another node has made one since the previous round.
func (r *lossReporter) runRound(ctx context.Context) (isDone bool, err error) {
	read, err := r.store.executeOperations(ctx, requestTimeout, clientv3.OpGet(lossReportKey), clientv3.OpGet(generationKey))
	if err != nil {
		return false, err
	}
	revision := read.getModRevision(0)
	switch isOfThisGeneration := revision > read.getModRevision(1); {
	case !isOfThisGeneration && !r.store.followsLoss.Load():
		return false, nil
	case isOfThisGeneration && read.hasValue(reportedValue):
		return true, nil
	case isOfThisGeneration && revision != r.attemptRevision:
		r.attemptRevision = revision
		return false, nil
	}
	attemptID := rand.Text()
	election, err := r.store.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireRevision(lossReportKey, "=", revision)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(lossReportKey, attemptID)},
		onFailure:  []clientv3.Op{clientv3.OpGet(lossReportKey)},
	})
	if err != nil || (!election.succeeded && !election.hasValue(attemptID)) {
		return false, err
	}
	r.attemptRevision = election.revision
	if err := r.send(ctx); err != nil {
		return false, err
	}
	_, err = r.store.executeOperations(ctx, requestTimeout, clientv3.OpPut(lossReportKey, reportedValue))
	return err == nil, err
}
