package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
)

// checkpointPrefix has at most 65,536 keys, which are never deleted. The value of each is the Revision of its last Checkpoint.
const checkpointPrefix = "rsfu/checkpoints/"

var errCheckpointMissing = fmt.Errorf("%w below a checkpoint", errRevisionFell)

// Checkpoint is the evidence that a store has reached Revision. A node keeps it outside the store, to recognize a
// replaced or restored store after its own restart.
type Checkpoint struct {
	// Generation is a byte slice because a JSON string cannot hold its value.
	Generation []byte `json:"generation"`
	// Key was written after Revision. The store's own revision would not show a rollback once other nodes have raised it.
	Key      string `json:"key"`
	Revision int64  `json:"revision"`
}

// WriteCheckpoint returns a Checkpoint that covers every response that this Store has had. writerID selects its key.
func (s *Store) WriteCheckpoint(ctx context.Context, writerID string) (Checkpoint, error) {
	known, err := s.getKnownRevision()
	if err != nil {
		return Checkpoint{}, err
	}
	key := fmt.Sprintf("%s%04x", checkpointPrefix, crc32.ChecksumIEEE([]byte(writerID))&0xffff)
	_, err = s.executeOperations(ctx, requestTimeout, clientv3.OpPut(key, strconv.FormatInt(known.revision, 10)))
	return Checkpoint{Generation: []byte(s.generation), Key: key, Revision: known.revision}, err
}

// VerifyCheckpoint returns store.ErrStoreLost if the store does not continue the history of checkpoint. The caller
// then opens it again, with the checkpoint's generation as Config.LostGeneration. It waits until the members have answered
// or ctx ends, and returns store.ErrUnreadableRecord for a damaged checkpoint.
func (s *Store) VerifyCheckpoint(ctx context.Context, checkpoint Checkpoint) error {
	if generation, err := decodeGeneration(Generation(checkpoint.Generation)); err != nil || generation.Id == "" || checkpoint.Key == "" {
		return fmt.Errorf("%w: the checkpoint's generation or key is damaged", store.ErrUnreadableRecord)
	}
	if Generation(checkpoint.Generation) != s.generation {
		return fmt.Errorf("%w: %w since this node last ran", store.ErrStoreLost, errOtherGeneration)
	}
	checkKey := func(result outcome) (struct{}, error) {
		// The value decides if a diverged member reported a Revision that the others had not reached.
		if result.getModRevision(0) <= checkpoint.Revision && !result.hasValue(strconv.FormatInt(checkpoint.Revision, 10)) {
			return struct{}{}, fmt.Errorf("%w: key %q was not written after %d", errCheckpointMissing, checkpoint.Key, checkpoint.Revision)
		}
		return struct{}{}, nil
	}
	for {
		_, err := executeAndDecode(ctx, s, requestTimeout, checkKey, clientv3.OpGet(checkpoint.Key))
		switch {
		case err == nil || errors.Is(err, store.ErrStoreLost):
			return err
		case errors.Is(err, errCheckpointMissing):
			return fmt.Errorf("%w: %w", store.ErrStoreLost, err)
		case !sleep.For(ctx, retryInterval):
			return ctx.Err()
		}
	}
}
