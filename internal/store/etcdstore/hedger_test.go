package etcdstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

// memberModel returns how long a member takes to reply to an attempt sent at a time since the start.
type memberModel func(memberIndex int, elapsed time.Duration) (latency time.Duration, err error)

const (
	modelRequestCount = 1000
	healthyLatency    = 2 * time.Millisecond
	noReply           = time.Hour
	faultTime         = 100 * time.Millisecond
	electionDuration  = 700 * time.Millisecond
)

// runModel sends one request each millisecond of virtual time.
func runModel(t *testing.T, model memberModel) (attemptCount int64, maxLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		h := &hedger{memberCount: 3}
		start := time.Now()
		var attempts atomic.Int64
		request := func(ctx context.Context, memberIndex int) (int, error) {
			attempts.Add(1)
			latency, err := model(memberIndex, time.Since(start))
			if !sleep.For(ctx, latency) {
				err = ctx.Err()
			}
			return memberIndex, err
		}
		latencies := make([]time.Duration, modelRequestCount)
		var calls sync.WaitGroup
		for i := range latencies {
			calls.Go(func() {
				sentAt := time.Now()
				_, err := callHedged(t.Context(), h, requestTimeout, request)
				assert.NoError(t, err)
				latencies[i] = time.Since(sentAt)
			})
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
		attemptCount, maxLatency = attempts.Load(), slices.Max(latencies)
	})
	t.Logf("%d attempts, maximum latency %v", attemptCount, maxLatency)
	return attemptCount, maxLatency
}

func TestSlowStoreGetsFewDuplicates(t *testing.T) {
	attemptCount, _ := runModel(t, func(_ int, elapsed time.Duration) (time.Duration, error) {
		if elapsed < faultTime {
			return healthyLatency, nil
		}
		// The jitter reorders the replies.
		return 900*time.Millisecond + elapsed*7%(40*time.Millisecond), nil
	})
	require.Less(t, attemptCount, int64(modelRequestCount*103/100))
}

func TestRefusedRequestMovesAtOnce(t *testing.T) {
	_, maxLatency := runModel(t, func(memberIndex int, _ time.Duration) (time.Duration, error) {
		if memberIndex < 2 {
			return 0, errors.New("connection refused")
		}
		return healthyLatency, nil
	})
	require.Equal(t, healthyLatency, maxLatency)
}

func TestRequestsLeaveMemberWithApplyBacklog(t *testing.T) {
	_, maxLatency := runModel(t, func(memberIndex int, _ time.Duration) (time.Duration, error) {
		if memberIndex == 0 {
			return 0, rpctypes.ErrTooManyRequests
		}
		return healthyLatency, nil
	})
	require.Equal(t, healthyLatency, maxLatency)
}

func TestOverloadedStoreGetsOneAttemptPerMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memberIndexes []int
		_, err := callHedged(t.Context(), &hedger{memberCount: 3}, requestTimeout, func(_ context.Context, memberIndex int) (int, error) {
			memberIndexes = append(memberIndexes, memberIndex)
			return 0, rpctypes.ErrTooManyRequests
		})
		require.ErrorIs(t, err, rpctypes.ErrTooManyRequests)
		require.Equal(t, []int{0, 1, 2}, memberIndexes)
	})
}

func TestRequestsLeaveFrozenFollower(t *testing.T) {
	attemptCount, maxLatency := runModel(t, func(memberIndex int, elapsed time.Duration) (time.Duration, error) {
		if memberIndex == 0 && elapsed >= faultTime {
			return noReply, nil
		}
		return healthyLatency, nil
	})
	require.Less(t, maxLatency, 2*hedgeDelay)
	require.Less(t, attemptCount, int64(modelRequestCount*110/100))
}

func TestRequestsAreResentAfterElection(t *testing.T) {
	for leaderIndex := range 3 {
		_, maxLatency := runModel(t, func(memberIndex int, elapsed time.Duration) (time.Duration, error) {
			if elapsed >= faultTime && (memberIndex == leaderIndex || elapsed < faultTime+electionDuration) {
				return noReply, nil
			}
			return healthyLatency, nil
		})
		require.Less(t, maxLatency, electionDuration+3*hedgeDelay)
	}
}
