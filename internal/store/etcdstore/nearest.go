package etcdstore

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

// In a store that spans regions, a request through a member that is neither the leader nor in the node's region takes
// three round trips instead of two, and a watch there lags by one more.
const (
	distanceCheckInterval = 2 * time.Second
	// minDistanceGain exceeds the differences within a region, so the members of one region still share its requests.
	minDistanceGain = 15 * time.Millisecond
	// watchMoveInterval limits how often a watch moves for a shorter distance, in case the nearest member cannot serve it.
	watchMoveInterval = 30 * time.Second
)

// distanceMonitor sets Store.distances.
type distanceMonitor struct{ store *Store }

// preferNearestMember moves the requests to the nearest member that has a quorum, until ctx ends.
func (m distanceMonitor) preferNearestMember(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = sleep.For(ctx, distanceCheckInterval) {
		roundTrips := m.measureRoundTrips(ctx)
		nearest := slices.Index(roundTrips, slices.Min(roundTrips))
		if !m.hasQuorum(ctx, nearest) {
			m.store.distances.Store(nil)
			continue
		}
		distances := memberDistances(roundTrips)
		m.store.distances.Store(&distances)
		if preferred, _ := m.store.pool.hedger.getPreferredMember(); distances.findNearer(preferred) != preferred {
			m.store.pool.hedger.setPreferredMember(time.Now(), nearest)
		}
	}
}

// measureRoundTrips sends each member an empty transaction, which it answers without the leader.
func (m distanceMonitor) measureRoundTrips(ctx context.Context) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	roundTrips := make([]time.Duration, len(m.store.pool.connections))
	var requests sync.WaitGroup
	for memberIndex := range roundTrips {
		requests.Go(func() {
			sentAt := time.Now()
			_, err := m.store.pool.newKVClient(memberIndex).Txn(ctx).Commit()
			if roundTrips[memberIndex] = time.Since(sentAt); err != nil {
				roundTrips[memberIndex] = math.MaxInt64
			}
		})
	}
	requests.Wait()
	return roundTrips
}

func (m distanceMonitor) hasQuorum(ctx context.Context, memberIndex int) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	known, err := m.store.getKnownRevision()
	if err == nil {
		_, err = m.store.sendGuarded(ctx, memberIndex, known.revision, newRevisionRead())
	}
	return err == nil
}

// memberDistances has the round trip to each member. The nearest one has had a quorum.
type memberDistances []time.Duration

// findNearer returns the nearest member if that is much nearer than memberIndex, and otherwise memberIndex. d may be nil.
func (d *memberDistances) findNearer(memberIndex int) int {
	if d == nil || (*d)[memberIndex]-slices.Min(*d) < minDistanceGain {
		return memberIndex
	}
	return slices.Index(*d, slices.Min(*d))
}
