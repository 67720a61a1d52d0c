package sim

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
)

const (
	storeTimeout = time.Second
	// maxLateDelay is how long after its timeout a write may still commit.
	maxLateDelay = 6 * time.Second
)

// simulatedStore puts latency and failures in front of a memstore.
type simulatedStore struct {
	*memstore.Store
	simulation *simulation
	// While there are flaky faults, a third of the requests time out.
	outages, flakyFaults faultCount
	// losesClaimReply, if set, reports whether the reply to a claim that has committed is lost.
	losesClaimReply func(store.Claim) bool
}

// call runs request against the store, and then the function that it returns on the node. If the
// request times out, it runs against a simenv.TimeoutStore instead, and the store itself executes it at
// once, later or never.
func (s *simulatedStore) call(n *node, request func(store.Store) (deliver func())) {
	sim := s.simulation
	execute := func() (deliver func()) {
		defer s.notifyWatchers()
		return request(s)
	}
	delay := sim.regions.getStoreDelay(n.host.region)
	sim.schedule(delay+sim.drawDuration(0, clusterLatency), func() {
		if n.host.storeReplyLosses > 0 {
			execute()
			sim.schedule(storeTimeout, func() { n.execute(request(simenv.TimeoutStore{})) })
			return
		}
		if !s.isUnreachable(n) && (s.flakyFaults == 0 || sim.random.IntN(3) > 0) {
			deliver := execute()
			sim.schedule(delay+sim.drawDuration(0, clusterLatency), func() { n.execute(deliver) })
			return
		}
		sim.schedule(storeTimeout, func() { n.execute(request(simenv.TimeoutStore{})) })
		switch choice := sim.random.IntN(3); {
		case choice == 0 && !s.isUnreachable(n):
			sim.counts["store: reply lost"]++
			execute()
		case choice == 1:
			sim.schedule(storeTimeout+sim.drawDuration(0, maxLateDelay), func() {
				if !s.isUnreachable(n) {
					sim.counts["store: request landed late"]++
					execute()
				}
			})
		}
	})
}

func (s *simulatedStore) isUnreachable(n *node) bool {
	return s.outages > 0 || n.host.storePartitions > 0
}

// Claim applies losesClaimReply.
func (s *simulatedStore) Claim(ctx context.Context, claim store.Claim) (store.ClaimResult, error) {
	result, err := s.Store.Claim(ctx, claim)
	if result.Claimed && s.losesClaimReply != nil && s.losesClaimReply(claim) {
		return store.ClaimResult{}, simenv.ErrStoreTimeout
	}
	return result, err
}

// Commit shows every saved batch to the oracle.
func (s *simulatedStore) Commit(ctx context.Context, commit store.Commit) error {
	err := s.Store.Commit(ctx, commit)
	if err == nil {
		s.simulation.oracle.recordCommit(commit)
	} else if errors.Is(err, store.ErrFenced) {
		s.simulation.counts["stale write refused"]++
	}
	return err
}

func (s *simulatedStore) notifyWatchers() {
	for _, host := range s.simulation.hosts {
		n := host.node
		if n.dead {
			continue
		}
		update := s.ReadUpdates(n.watchRevision)
		if len(update.Ownerships)+len(update.Nodes)+len(update.RemovedNodes) == 0 {
			continue
		}
		if s.simulation.random.IntN(10) == 0 {
			update = s.ListRecords()
		}
		n.sendWatchUpdate(update)
	}
}

func (n *node) sendWatchProgress() {
	if update := n.simulation.store.ReadUpdates(n.watchRevision); update.Revision > n.watchRevision {
		n.sendWatchUpdate(update)
	}
}

func (n *node) sendWatchUpdate(update store.Update) {
	n.watchRevision = update.Revision
	n.watch.send(func() {
		n.hasDirectory = true
		n.sendToAgent(cluster.DecodeWatchUpdate(update))
	})
}
