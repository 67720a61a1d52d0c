package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

const (
	// retentionSampleCount is the number of lines that measureRetention prints.
	retentionSampleCount = 20
	// maxRunningLessonCount keeps a machine that was busy for a moment from falling ever further behind.
	maxRunningLessonCount = 16
)

// measureRetention starts lessons in new rooms at the pace that gives DurableRate messages a second, and prints the store's
// size as their histories expire. A lesson has the messages of a typical one, but sends them in a few seconds.
func (b *benchmark) measureRetention(ctx context.Context) error {
	inspector, err := clientv3.New(clientv3.Config{Endpoints: b.cluster.StoreEndpoints(), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer inspector.Close()
	var lessons errgroup.Group
	lessons.SetLimit(maxRunningLessonCount)
	defer lessons.Wait() //nolint:errcheck // A lesson counts its failure, and returns nil.
	var completedCount, failedCount atomic.Int64
	skippedCount := 0
	lessonTicker := time.NewTicker(lessonMessageCount * time.Second / time.Duration(b.DurableRate))
	defer lessonTicker.Stop()
	sampleTicker := time.NewTicker(b.Duration / retentionSampleCount)
	defer sampleTicker.Stop()
	for startedAt, sampleCount := time.Now(), 0; sampleCount < retentionSampleCount; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-lessonTicker.C:
			isStarted := lessons.TryGo(func() error {
				if b.runLesson(ctx) == nil {
					completedCount.Add(1)
				} else {
					failedCount.Add(1)
				}
				return nil
			})
			if !isStarted {
				skippedCount++
			}
		case <-sampleTicker.C:
			sampleCount++
			fmt.Fprintf(b.output, "retention: after %s, %d lessons are complete, %d have failed and %d were skipped; %s\n",
				time.Since(startedAt).Round(time.Second), completedCount.Load(), failedCount.Load(), skippedCount, describeStoreSize(ctx, inspector))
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
