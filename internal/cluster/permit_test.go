package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

var peerC, peerD = buildNode("peer-c"), buildNode("peer-d")

func (f *fixture) hasPermit() bool {
	permits := filterEffects[cluster.PermitForwarding](f)
	return f.now.Before(permits[len(permits)-1].Deadline)
}

// setReachablePeers lets the first count of peers answer exchanges, and lets those with the others time out.
func (f *fixture) setReachablePeers(peers []store.Node, count int) {
	f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{}
	for index, peer := range peers {
		f.exchangeOutcomes[peer] = cluster.ProbeSilent
		if index < count {
			f.exchangeOutcomes[peer] = cluster.ProbeAlive
		}
	}
}

func TestPermitNeedsTheStoreOrHalfOfTheNodes(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount, reachableCount    int
		renewalsFail, isWatchStalled bool
		expected                     bool
	}{
		"store and no peer":         {peerCount: 2, expected: true},
		"stalled watch and no peer": {peerCount: 2, isWatchStalled: true},
		"stalled watch and 2 of 3":  {peerCount: 2, reachableCount: 1, isWatchStalled: true, expected: true},
		"1 of 1":                    {renewalsFail: true, expected: true},
		"1 of 2":                    {peerCount: 1, renewalsFail: true, expected: true},
		"1 of 3":                    {peerCount: 2, renewalsFail: true},
		"2 of 4":                    {peerCount: 3, reachableCount: 1, renewalsFail: true, expected: true},
		"2 of 5":                    {peerCount: 4, reachableCount: 1, renewalsFail: true},
		"3 of 5":                    {peerCount: 4, reachableCount: 2, renewalsFail: true, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			peers := []store.Node{peerA, peerB, peerC, peerD}[:test.peerCount]
			f := newFixture(t, peers...)
			f.createRooms(1)
			f.setReachablePeers(peers, test.reachableCount)
			f.renewalsFail, f.isWatchStalled = test.renewalsFail, test.isWatchStalled
			f.advanceTime(2 * time.Second)
			for range 10 * time.Second / tick {
				require.Equal(t, test.expected, f.hasPermit())
				f.advanceTime(tick)
			}
		})
	}
}

func TestWokenOwnerHasNoPermitUntilItsLostRoomHasStopped(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.now = f.now.Add(10 * time.Second)
	f.claimRoom(id, peerA)
	f.advanceTime(500 * time.Millisecond)
	require.False(t, f.hasPermit())
	f.stepAgent(cluster.ForwardingStopped{Room: id})
	require.True(t, f.hasPermit())
}
