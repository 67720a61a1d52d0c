package main

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

const (
	retryInterval = 50 * time.Millisecond
	retryTimeout  = time.Minute
)

// operation names a row of the report.
type operation string

const (
	operationCommit operation = "commit"
	// operationCommitCall is operationCommit without the wait for the room's earlier requests.
	operationCommitCall  operation = "commit call"
	operationRenewal     operation = "renewal"
	operationReplacement operation = "room replacement"
	operationLeaseList   operation = "lease list"
	operationNodeRecord  operation = "node record"
)

// meter collects what the simulated nodes observe. It is safe for concurrent use.
type meter struct {
	// unknownCount counts the requests whose outcome was unknown.
	unknownCount       atomic.Int64
	watchedRecordCount atomic.Int64

	mutex     sync.Mutex
	latencies map[operation]*distribution.Histogram
}

// operations is in the order of the report.
var operations = []operation{operationCommit, operationCommitCall, operationRenewal, operationReplacement, operationLeaseList, operationNodeRecord}

func newMeter() *meter {
	m := &meter{latencies: make(map[operation]*distribution.Histogram)}
	for _, kind := range operations {
		m.latencies[kind] = &distribution.Histogram{}
	}
	return m
}

func (m *meter) recordLatency(kind operation, startTime time.Time) {
	latency := time.Since(startTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latencies[kind].Add(latency)
}

func (m *meter) recordResult(kind operation, startTime time.Time, err error) {
	if err != nil {
		m.unknownCount.Add(1)
	} else {
		m.recordLatency(kind, startTime)
	}
}

func (m *meter) summarizeLatency(kind operation) distribution.Summary {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.latencies[kind].Summarize()
}

// resolveRequest is retryRequest that counts the failed attempts.
func (m *meter) resolveRequest(ctx context.Context, request func() error) error {
	retryCount, err := retryRequest(ctx, request)
	m.unknownCount.Add(retryCount)
	return err
}

// retryRequest repeats request until it succeeds, its error is final or retryTimeout has passed.
func retryRequest(ctx context.Context, request func() error) (retryCount int64, err error) {
	for deadline := time.Now().Add(retryTimeout); ; retryCount++ {
		err := request()
		isFinal := err == nil || errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrStoreLost)
		if isFinal || time.Now().After(deadline) || !sleep.For(ctx, retryInterval) {
			return retryCount, err
		}
	}
}
