package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// retentionSampleCount is the number of lines that measureRetention prints.
const retentionSampleCount = 20

// measureRetention starts lessons in new rooms at the pace that gives DurableRate messages a second, and prints the store's
// size as their histories expire. A lesson has the messages of a typical one, but sends them in a few seconds.
func (b *benchmark) measureRetention(ctx context.Context) error {
	inspector, err := clientv3.New(clientv3.Config{Endpoints: b.cluster.StoreEndpoints(), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer inspector.Close()
	var lessons sync.WaitGroup
	defer lessons.Wait()
	var completedCount, failedCount atomic.Int64
	lessonTicker := time.NewTicker(lessonMessageCount * time.Second / time.Duration(b.DurableRate))
	defer lessonTicker.Stop()
	sampleTicker := time.NewTicker(b.Duration / retentionSampleCount)
	defer sampleTicker.Stop()
	for startedAt, sampleCount := time.Now(), 0; sampleCount < retentionSampleCount; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-lessonTicker.C:
			lessons.Go(func() {
				if err := b.runLesson(ctx); err != nil {
					failedCount.Add(1)
					return
				}
				completedCount.Add(1)
			})
		case <-sampleTicker.C:
			sampleCount++
			fmt.Fprintf(b.output, "retention: after %s, %d lessons are complete and %d have failed; %s\n",
				time.Since(startedAt).Round(time.Second), completedCount.Load(), failedCount.Load(), describeStoreSize(ctx, inspector))
		}
	}
	return nil
}

// runLesson fills a new room with the messages of a typical lesson, and leaves it.
func (b *benchmark) runLesson(ctx context.Context) error {
	c, err := b.startClass(ctx, lessonSize)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	return c.fillHistory(ctx, lessonMessageCount)
}

// describeStoreSize returns the text of the error if the store does not answer, so that a long run continues.
func describeStoreSize(ctx context.Context, inspector *clientv3.Client) string {
	status, err := inspector.Status(ctx, inspector.Endpoints()[0])
	if err != nil {
		return err.Error()
	}
	counts, err := inspector.Txn(ctx).Then(
		clientv3.OpGet("rsfu/messages/", clientv3.WithPrefix(), clientv3.WithCountOnly()),
		clientv3.OpGet("rsfu/expiries/", clientv3.WithPrefix(), clientv3.WithCountOnly()),
	).Commit()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%d segments, %d released rooms; %.1f MB in use of a file of %.1f MB",
		counts.Responses[0].GetResponseRange().Count, counts.Responses[1].GetResponseRange().Count,
		float64(status.DbSizeInUse)/1e6, float64(status.DbSize)/1e6)
}
