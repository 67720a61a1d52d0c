package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// RenewLease implements store.Store. It also detects a rollback that the writes of other nodes have hidden from the
// store's revision: the lease or the renewal counter is then older than the last confirmed renewal. It compares both,
// because a sweep may have removed the lease, and another incarnation may share the counter. It does not use the counter's
// version, whose damage no member detects: a threshold from one damaged member would fail on all the intact ones.
func (s *Store) RenewLease(ctx context.Context, incarnation string) (int64, error) {
	value, _ := s.renewals.Load(incarnation)
	last, _ := value.(knownRevision)
	key, counterKey := leasePrefix+incarnation, formatRenewalCounterKey(incarnation)
	isLeaseRolledBack := transaction{
		conditions: []clientv3.Cmp{requireRevision(key, ">", 0), requireRevision(key, "<", last.revision)},
		onFailure:  []clientv3.Op{buildMarkerPut(key), buildMarkerPut(counterKey)},
	}
	isCounterRolledBack := transaction{
		conditions: []clientv3.Cmp{requireRevision(counterKey, "<", last.revision)},
		onFailure:  []clientv3.Op{isLeaseRolledBack.toOperation()},
	}
	operations := []clientv3.Op{isCounterRolledBack.toOperation(), clientv3.OpGet(lossKey)}
	readsFormat := !s.IsFinalized()
	if readsFormat {
		operations = append(operations, clientv3.OpGet(identityKey))
	}
	renewal, err := executeAndDecode(ctx, s, requestTimeout, func(result outcome) (renewal knownRevision, _ error) {
		if check := result.getNested(0); check.succeeded || check.getNested(0).succeeded {
			return renewal, fmt.Errorf("%w: the renewal of key %q at %d is missing", errRevisionFell, key, last.revision)
		}
		if result.getValue(1) == string(s.generation) {
			s.followsLoss.Store(true)
		}
		// A damaged identity must not fail the renewal.
		if identity := new(recordpb.Identity); readsFormat && decodeOptionalRecord(result, 2, identity) == nil {
			s.recordFormat(identity)
		}
		return knownRevision{revision: result.revision, recordedAt: time.Now()}, nil
	}, operations...)
	switch {
	case err == nil:
		s.renewals.Store(incarnation, renewal)
	case errors.Is(err, errRevisionFell) && !errors.Is(err, store.ErrStoreLost):
		if err = s.detectLoss(err, last); !errors.Is(err, store.ErrStoreLost) {
			s.renewals.Delete(incarnation)
		}
	}
	return renewal.revision, err
}
