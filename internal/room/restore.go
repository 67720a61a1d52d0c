package room

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// Restored is a room as read from its log.
type Restored struct {
	State State
	// Events are the untrimmed events, which end at State.Sequence.
	Events []protocol.Event
	// Webhooks are those after State.DeliveryCursor.
	Webhooks []Webhook
	// FinishedWebhooks are those of the untrimmed batches.
	FinishedWebhooks []uint64
	// EventCounts has the number of events in each untrimmed batch, and ByteCounts its stored size.
	EventCounts, ByteCounts []int
	// LastIndex is the index of the last batch, and SnapshotIndex that of the stored snapshot.
	LastIndex, SnapshotIndex uint64
}

// Restore replays log.
func Restore(log store.Log) (*Restored, error) {
	restored := &Restored{LastIndex: log.SnapshotIndex, SnapshotIndex: log.SnapshotIndex}
	if log.SnapshotIndex != 0 {
		var err error
		if restored.State, err = decodeSnapshot(log.Snapshot); err != nil {
			return nil, fmt.Errorf("snapshot at index %d: %w", log.SnapshotIndex, err)
		}
		restored.State.Instance += log.InstanceOffset
	}
	restored.State.instanceOffset = log.InstanceOffset
	for _, stored := range log.Batches {
		if err := restored.replayBatch(stored); err != nil {
			return nil, fmt.Errorf("batch %d: %w", stored.Index, err)
		}
	}
	restored.Webhooks = copyWithout(restored.Webhooks, func(webhook Webhook) bool {
		return webhook.Number <= restored.State.DeliveryCursor
	})
	return restored, nil
}

// DecodeBatch is the inverse of Batch.Encode.
func DecodeBatch(stored store.Batch) (Batch, error) {
	var message roompb.Batch
	if err := unmarshalMessage(stored.Data, &message); err != nil {
		return Batch{}, err
	}
	return Batch{
		Epoch: stored.Epoch, Time: time.UnixMilli(message.TimeUnixMs), IsFinalized: message.FormatVersion == finalizedFormat,
		Records: convertAll(message.Records, decodeRecord), FinishedWebhooks: message.FinishedWebhooks,
	}, nil
}

func (r *Restored) replayBatch(stored store.Batch) error {
	batch, err := DecodeBatch(stored)
	if err != nil {
		return err
	}
	events := batch.Events()
	r.Events = append(r.Events, events...)
	r.Webhooks = append(r.Webhooks, batch.Webhooks()...)
	r.FinishedWebhooks = append(r.FinishedWebhooks, batch.FinishedWebhooks...)
	r.EventCounts = append(r.EventCounts, len(events))
	r.ByteCounts = append(r.ByteCounts, len(stored.Data))
	if stored.Index <= r.SnapshotIndex {
		return nil
	}
	if stored.Index != r.LastIndex+1 {
		return fmt.Errorf("expected index %d", r.LastIndex+1)
	}
	r.State, err = r.State.ApplyBatch(batch)
	r.LastIndex = stored.Index
	return err
}
