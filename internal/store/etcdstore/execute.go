package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
)

// knownRevision is the highest revision that a response has shown to be committed.
type knownRevision struct {
	revision   int64
	recordedAt time.Time
}

// executeAndDecode runs operations atomically if the store is still the one that Open found. If a member
// answers for another store or an old revision, or decode finds an unreadable record, the next member
// is asked. decode may run concurrently.
func executeAndDecode[T any](
	ctx context.Context, s *Store, timeout time.Duration, decode func(outcome) (T, error), operations ...clientv3.Op,
) (T, error) {
	var none T
	// Linearizability orders this request after the responses that preceded it, on any member. It
	// says nothing about concurrent responses, so the minimum is read before sending.
	minimum, err := s.getKnownRevision()
	if err != nil {
		return none, err
	}
	value, err := callHedged(ctx, &s.pool.hedger, timeout, func(ctx context.Context, memberIndex int) (T, error) {
		result, err := s.executeOnMember(ctx, memberIndex, minimum.revision, operations...)
		if err != nil {
			return none, err
		}
		value, err := decode(result)
		if errors.Is(err, store.ErrUnreadableRecord) {
			s.logger.Error("store member returned an unreadable record", "member", s.pool.endpoints[memberIndex], "error", err)
		}
		return value, err
	})
	return value, s.detectLoss(err, minimum)
}

// executeOnMember sends a distrusted member only reads until it answers one correctly. Writes would raise
// the revision of a store that was rolled back, and hide the rollback before a majority has confirmed it.
func (s *Store) executeOnMember(ctx context.Context, memberIndex int, minimumRevision int64, operations ...clientv3.Op) (outcome, error) {
	if s.pool.isDistrusted[memberIndex].Load() {
		if _, err := s.sendGuarded(ctx, memberIndex, minimumRevision, newRevisionRead()); err != nil {
			return outcome{}, err
		}
	}
	return s.sendGuarded(ctx, memberIndex, minimumRevision, operations...)
}

// sendGuarded sends one transaction to one member, and checks the generation and revision of its reply.
func (s *Store) sendGuarded(ctx context.Context, memberIndex int, minimumRevision int64, operations ...clientv3.Op) (outcome, error) {
	response, err := s.pool.newKVClient(memberIndex).Txn(ctx).If(requireValue(generationKey, string(s.generation))).Then(operations...).Commit()
	switch {
	case err != nil:
		return outcome{}, err
	case !response.Succeeded:
		err = errOtherGeneration
	case response.Header.Revision < minimumRevision:
		err = fmt.Errorf("%w from %d to %d", errRevisionFell, minimumRevision, response.Header.Revision)
	default:
		s.pool.isDistrusted[memberIndex].Store(false)
		s.recordRevision(response.Header.Revision)
		return outcome{succeeded: true, revision: response.Header.Revision, responses: response.Responses}, nil
	}
	if !s.pool.isDistrusted[memberIndex].Swap(true) {
		s.logger.Error("store member contradicts earlier replies", "member", s.pool.endpoints[memberIndex], "error", err)
	}
	return outcome{}, err
}

// detectLoss turns the state error of a majority, which callHedged returned as err, into store.ErrStoreLost.
func (s *Store) detectLoss(err error, minimum knownRevision) error {
	if !errors.Is(err, errOtherGeneration) && !errors.Is(err, errRevisionFell) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, errRevisionFell) && !s.pool.hasConnectedSince(minimum.recordedAt) {
		// A rollback restarts a member, which breaks its connection. Without one, the majority is right
		// and the single member that reported the minimum was wrong.
		s.known = knownRevision{}
		return err
	}
	s.lossError = fmt.Errorf("%w: %w", store.ErrStoreLost, err)
	return s.lossError
}

// executeOperations is executeAndDecode for operations that read no record.
func (s *Store) executeOperations(ctx context.Context, timeout time.Duration, operations ...clientv3.Op) (outcome, error) {
	return executeAndDecode(ctx, s, timeout, func(result outcome) (outcome, error) { return result, nil }, operations...)
}

// execute runs t as a nested transaction of executeOperations. etcd appends every nested
// transaction to its Raft log, so plain reads do not use it.
func (s *Store) execute(ctx context.Context, t transaction) (outcome, error) {
	result, err := s.executeOperations(ctx, cmp.Or(t.timeout, requestTimeout), t.toOperation())
	if err != nil {
		return outcome{}, err
	}
	return result.getNested(0), nil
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
	result, err := s.executeOperations(ctx, requestTimeout, newRevisionRead())
	return result.revision, err
}

// newRevisionRead returns the cheapest linearizable read. etcd answers a transaction with no operations
// from the member's local, possibly stale state.
func newRevisionRead() clientv3.Op {
	return clientv3.OpGet(identityKey, clientv3.WithCountOnly())
}

// getKnownRevision fails only with store.ErrStoreLost.
func (s *Store) getKnownRevision() (knownRevision, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.known, s.lossError
}

func (s *Store) recordRevision(revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision > s.known.revision {
		s.known = knownRevision{revision: revision, recordedAt: time.Now()}
	}
}
