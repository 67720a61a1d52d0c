package main

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// storeSample holds the store's counters and its size.
type storeSample struct {
	// roomTransactionCount counts the transactions that wrote to rooms: commit groups, claims and deletions.
	roomTransactionCount int64
	// raftEntryCount also counts duplicates that wrote nothing.
	raftEntryCount       uint64
	fileBytes, usedBytes int64
	memberCPUTimes       []time.Duration
}

func (t *targetStore) readSample(ctx context.Context) (storeSample, error) {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	response, err := t.inspector.Txn(ctx).Then(
		clientv3.OpGet("rsfu/leases/", clientv3.WithPrefix()),
		clientv3.OpGet("rsfu/records/nodes/", clientv3.WithPrefix()),
		clientv3.OpGet("rsfu/compaction"),
		clientv3.OpGet("rsfu/expiry-sweep"),
	).Commit()
	if err != nil {
		return storeSample{}, fmt.Errorf("read the store's revision: %w", err)
	}
	status, err := t.inspector.Status(ctx, t.config.Endpoints[0])
	if err != nil {
		return storeSample{}, fmt.Errorf("read the status of member %s: %w", t.config.Endpoints[0], err)
	}
	// Each writing transaction takes one revision, and a key's version counts those that wrote it.
	sample := storeSample{
		roomTransactionCount: response.Header.Revision, raftEntryCount: status.RaftIndex,
		fileBytes: status.DbSize, usedBytes: status.DbSizeInUse,
	}
	for _, read := range response.Responses {
		for _, entry := range read.GetResponseRange().Kvs {
			sample.roomTransactionCount -= entry.Version
		}
	}
	for _, member := range t.members {
		sample.memberCPUTimes = append(sample.memberCPUTimes, member.CPUTime())
	}
	return sample, nil
}
