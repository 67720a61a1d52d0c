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

// preferNearestMember moves the requests to the nearest member that has a quorum, until ctx ends.
func (s *Store) preferNearestMember(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = sleep.For(ctx, distanceCheckInterval) {
		roundTrips := s.measureRoundTrips(ctx)
		nearest := slices.Index(roundTrips, slices.Min(roundTrips))
		if !s.hasQuorum(ctx, nearest) {
			s.distances.Store(nil)
			continue
		}
		distances := memberDistances(roundTrips)
		s.distances.Store(&distances)
		if preferred, _ := s.pool.hedger.getPreferredMember(); distances.findNearer(preferred) != preferred {
			s.pool.hedger.setPreferredMember(time.Now(), nearest)
		}
	}
}

// measureRoundTrips sends each member an empty transaction, which it answers without the leader.
func (s *Store) measureRoundTrips(ctx context.Context) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	roundTrips := make([]time.Duration, len(s.pool.connections))
	var requests sync.WaitGroup
	for memberIndex := range roundTrips {
		requests.Go(func() {
			sentAt := time.Now()
			_, err := s.pool.newKVClient(memberIndex).Txn(ctx).Commit()
			if roundTrips[memberIndex] = time.Since(sentAt); err != nil {
				roundTrips[memberIndex] = math.MaxInt64
			}
		})
	}
	requests.Wait()
	return roundTrips
}

func (s *Store) hasQuorum(ctx context.Context, memberIndex int) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	known, err := s.getKnownRevision()
	if err == nil {
		_, err = s.sendGuarded(ctx, memberIndex, known.revision, newRevisionRead())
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
