package etcdstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// Generation identifies one unbroken history of a store. It changes when the store is replaced, and
// when a node finds that it was rolled back. It is the value of generationKey.
type Generation string

// storeView is one member's answer to the question which store it belongs to. A missing key is "".
type storeView struct {
	clusterID  uint64
	identity   string
	generation Generation
}

// adoptStore waits until a majority of the members name one store, and creates the records that it lacks.
func (s *Store) adoptStore(ctx context.Context, lost Generation) error {
	for {
		isAdopted, err := s.advanceAdoption(ctx, lost)
		if isAdopted || errors.Is(err, store.ErrUnreadableRecord) {
			return err
		}
		if err == nil {
			continue
		}
		if !sleep.For(ctx, retryInterval) {
			return err
		}
		s.logger.Warn("waiting for the store", "error", err)
	}
}

// advanceAdoption adopts the store, or makes one write after which the members must be asked again.
func (s *Store) advanceAdoption(ctx context.Context, lost Generation) (isAdopted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	majority, err := s.readMajorityView(ctx)
	if err != nil {
		return false, err
	}
	var identity recordpb.Identity
	if majority.identity != "" {
		if err := decodeRecord(newEntry(identityKey, majority.identity), &identity); err != nil {
			return false, err
		}
	}
	generation, err := decodeGeneration(majority.generation)
	if err != nil {
		return false, err
	}
	lostGeneration, err := decodeGeneration(lost)
	if err != nil {
		return false, err
	}
	if majority.generation == "" || lost != "" && generation.InstanceOffset <= lostGeneration.InstanceOffset {
		return false, s.startGeneration(ctx, majority, lostGeneration.InstanceOffset, cmp.Or(identity.Format, finalizedFormat))
	}
	if err := s.shareLoss(ctx, majority); err != nil {
		return false, err
	}
	s.id, s.generation, s.instanceOffset = identity.StoreId, majority.generation, generation.InstanceOffset
	s.recordFormat(&identity)
	s.recordRevision(majority.revision)
	return true, nil
}

// shareLoss writes lossKey if this node has seen the loss, which the one that started the generation may not have.
// Otherwise it reads that key, as every renewal does again.
func (s *Store) shareLoss(ctx context.Context, majority viewReply) error {
	operations := []clientv3.Op{clientv3.OpGet(lossKey)}
	if s.hasSeenLoss {
		operations = append(operations, clientv3.OpPut(lossKey, string(majority.generation)))
	}
	response, err := s.pool.newKVClient(majority.memberIndex).Txn(ctx).If(requireValue(generationKey, string(majority.generation))).Then(operations...).Commit()
	if err == nil && response.Succeeded {
		s.followsLoss.Store(s.hasSeenLoss || outcome{responses: response.Responses}.hasValue(string(majority.generation)))
	}
	return err
}

// decodeGeneration returns an empty record for "".
func decodeGeneration(generation Generation) (*recordpb.Generation, error) {
	record := &recordpb.Generation{}
	if generation == "" {
		return record, nil
	}
	return record, decodeRecord(newEntry(generationKey, string(generation)), record)
}

// startGeneration writes a generation record, unless another node has done so since majority was read. An empty
// or rolled-back store also gets a new identity with format, so that no client resumes into another history.
func (s *Store) startGeneration(ctx context.Context, majority viewReply, lostOffset int64, format uint32) error {
	generation := &recordpb.Generation{Format: baseFormat, Id: rand.Text()}
	// A store from a release without generations keeps the instance numbers of its rooms.
	isNewHistory := majority.identity == "" || s.hasSeenLoss
	if isNewHistory {
		generation.InstanceOffset = max(time.Now().UnixMicro(), lostOffset+1)
	}
	value, err := encodeRecord(generationKey, generation)
	if err != nil {
		return err
	}
	write := transaction{
		conditions: []clientv3.Cmp{
			requireOptionalValue(identityKey, majority.identity), requireOptionalValue(generationKey, string(majority.generation)),
		},
		onSuccess: []clientv3.Op{clientv3.OpPut(generationKey, value)},
	}
	if isNewHistory {
		identity, err := encodeRecord(identityKey, &recordpb.Identity{Format: format, StoreId: rand.Text()})
		if err != nil {
			return err
		}
		write.onSuccess = append(write.onSuccess, clientv3.OpPut(identityKey, identity))
	}
	_, err = s.pool.newKVClient(majority.memberIndex).Do(ctx, write.toOperation())
	return err
}

type viewReply struct {
	storeView
	memberIndex int
	revision    int64
	err         error
}

// readMajorityView asks every member, and returns a reply that a majority of them agree with. Its revision
// is the lowest of theirs.
func (s *Store) readMajorityView(ctx context.Context) (viewReply, error) {
	memberCount := len(s.pool.connections)
	replies := make(chan viewReply, memberCount)
	for memberIndex := range memberCount {
		go func() { replies <- s.readView(ctx, memberIndex) }()
	}
	revisions := make(map[storeView][]int64)
	var failures error
	for range memberCount {
		reply := <-replies
		if reply.err != nil {
			failures = errors.Join(failures, fmt.Errorf("member %s: %w", s.pool.endpoints[reply.memberIndex], reply.err))
			continue
		}
		revisions[reply.storeView] = append(revisions[reply.storeView], reply.revision)
		if agreeing := revisions[reply.storeView]; isMajority(len(agreeing), memberCount) {
			reply.revision = slices.Min(agreeing)
			return reply, nil
		}
	}
	return viewReply{}, errors.Join(fmt.Errorf("no majority of the %d configured members names one store", memberCount), failures)
}

// readView only reads, because during a NOSPACE alarm etcd refuses a transaction with a put in either branch.
func (s *Store) readView(ctx context.Context, memberIndex int) viewReply {
	response, err := s.pool.newKVClient(memberIndex).Txn(ctx).Then(clientv3.OpGet(identityKey), clientv3.OpGet(generationKey)).Commit()
	if err != nil {
		return viewReply{memberIndex: memberIndex, err: err}
	}
	result := outcome{responses: response.Responses}
	view := storeView{clusterID: response.Header.ClusterId, identity: result.getValue(0), generation: Generation(result.getValue(1))}
	return viewReply{storeView: view, memberIndex: memberIndex, revision: response.Header.Revision}
}

func newEntry(key, value string) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value)}
}
