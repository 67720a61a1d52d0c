package cluster_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (f *fixture) findStoredRecord(node store.Node) (record store.NodeRecord, found bool) {
	records := f.store.ListRecords().Nodes
	if index := slices.IndexFunc(records, func(record store.NodeRecord) bool { return record.Node == node }); index >= 0 {
		return records[index], true
	}
	return record, false
}

func (f *fixture) restartAgent(peerSocket socketid.ID) {
	f.agent = cluster.New(cluster.Config{Node: localNode, Capacity: capacity, PeerSocket: peerSocket})
	f.stepAgent(cluster.DecodeWatchUpdate(f.store.ListRecords()))
}

// losePeer lets node be swept, and returns the revision of the sweep.
func (f *fixture) losePeer(node store.Node) int64 {
	f.renewingPeers = slices.DeleteFunc(slices.Clone(f.renewingPeers), func(peer store.Node) bool { return peer == node })
	f.advanceTime(7 * time.Second)
	record, _ := f.findStoredRecord(node)
	require.True(f.t, record.Swept)
	return record.SweepRevision
}

// publishKnownSweep writes the records of peers. They drain, so that localNode is the only sweeper.
func (f *fixture) publishKnownSweep(sweepRevision, quorum int64, peers ...store.Node) {
	for _, peer := range peers {
		f.putNode(store.NodeRecord{Node: peer, Quorum: quorum, KnownSweepRevision: sweepRevision, Draining: true})
	}
}

func TestSweptNodeCannotExtendItsPermitWithItsOwnVote(t *testing.T) {
	f := newFixture(t, peerA)
	require.NoError(t, f.store.SweepNode(t.Context(), store.Lapse{Incarnation: localNode.Incarnation, Revision: math.MaxInt64}))
	// The node is cut off after this update, so no effect is executed.
	f.agent.Step(f.now, cluster.DecodeWatchUpdate(f.store.ReadUpdates(f.watchRevision)))
	for range 2 * time.Second / tick {
		f.now = f.now.Add(tick)
		f.effects = append(f.effects, f.agent.Step(f.now)...)
	}
	require.False(t, f.hasPermit())
}

func TestSweptNodeCountsNoVoteOfANodeThatHasNotSeenTheSweep(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	require.NoError(t, f.store.SweepNode(t.Context(), store.Lapse{Incarnation: localNode.Incarnation, Revision: math.MaxInt64}))
	// The node loses the store after this update, so only its exchanges are executed.
	inputs := []cluster.Input{cluster.DecodeWatchUpdate(f.store.ReadUpdates(f.watchRevision))}
	for range 3 * time.Second / tick {
		f.now = f.now.Add(tick)
		effects := f.agent.Step(f.now, inputs...)
		f.effects, inputs = append(f.effects, effects...), nil
		for _, effect := range effects {
			if send, isExchange := effect.(cluster.SendExchange); isExchange {
				inputs = append(inputs, cluster.ExchangeResult{Request: send, Outcome: cluster.ProbeAlive})
			}
		}
	}
	require.False(t, f.hasPermit())
}

func TestSweptNodeGetsNoVoteUntilItsWatchShowsItRegisteredAgain(t *testing.T) {
	f := newFixture(t, peerA)
	isRefused := func(revision int64) bool {
		f.effects = nil
		f.stepAgent(cluster.Exchange{Incarnation: localNode.Incarnation, Sender: peerA.Incarnation, Revision: revision})
		return filterEffects[cluster.SendExchangeReply](f)[0].Reply.IsVoteRefused
	}
	staleRevision := f.watchRevision
	f.advanceTime(time.Second)
	require.False(t, isRefused(staleRevision))
	f.losePeer(peerA)
	require.True(t, isRefused(staleRevision))
	f.addPeer(peerA)
	require.True(t, isRefused(staleRevision))
	require.False(t, isRefused(f.watchRevision))
}

func TestRefusedVoteExtendsNoPermit(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.renewalsFail = true
	for answeredCount, end := 0, f.now.Add(3*time.Second); f.now.Before(end); f.advanceTime(tick) {
		for _, send := range filterEffects[cluster.SendExchange](f)[answeredCount:] {
			answeredCount++
			f.stepAgent(cluster.ExchangeResult{Request: send, Outcome: cluster.ProbeAlive, Reply: cluster.ExchangeReply{IsVoteRefused: true}})
		}
	}
	require.False(t, f.hasPermit())
}

func TestVotesExtendAPermitForOneDay(t *testing.T) {
	f := newFixture(t)
	f.renewalsFail = true
	f.now = f.now.Add(24*time.Hour - time.Minute)
	f.advanceTime(tick)
	require.True(t, f.hasPermit())
	f.advanceTime(time.Minute + 2*time.Second)
	require.False(t, f.hasPermit())
}

func TestSweptNodeIsRemovedOnceEveryNodeHasSeenTheSweep(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.publishKnownSweep(0, 2, peerA)
	sweepRevision := f.losePeer(peerB)
	f.advanceTime(11 * time.Minute)
	_, isStored := f.findStoredRecord(peerB)
	require.True(t, isStored)

	f.publishKnownSweep(sweepRevision, 1, peerA)
	f.advanceTime(2200 * time.Millisecond)
	_, isStored = f.findStoredRecord(peerB)
	require.True(t, isStored, "a permit from the last vote of peer-a may be valid")
	f.advanceTime(2 * time.Second)
	_, isStored = f.findStoredRecord(peerB)
	require.False(t, isStored)
}

func TestTwoLossesInTurnAreNoQuorum(t *testing.T) {
	peers := []store.Node{peerA, peerB, peerC, peerD}
	f := newFixture(t, peers...)
	f.publishKnownSweep(0, 3, peers...)
	f.publishKnownSweep(f.losePeer(peerD), 2, peerC)
	f.setReachablePeers(peers, 2)
	nodes, elapsed := f.confirmRoom(f.takeOverRoom(peerC, peerA, peerB), time.Minute)
	require.Empty(t, nodes)
	require.Equal(t, 2250*time.Millisecond, elapsed)
}

func TestNodeAtAReusedURLCountsAsStoppedOnlyOnTheSameMachine(t *testing.T) {
	own := socketid.ID{Machine: "machine", Boot: "boot", Address: "address"}
	for name, test := range map[string]struct {
		previous    socketid.ID
		isConfirmed bool
	}{
		"restart":         {own, true},
		"reboot":          {socketid.ID{Machine: "machine", Boot: "other", Address: "address"}, true},
		"outside Linux":   {socketid.ID{}, true},
		"other machine":   {socketid.ID{Machine: "other", Boot: "other", Address: "address"}, false},
		"other namespace": {socketid.ID{Machine: "machine", Boot: "boot", Address: "other"}, false},
		"unnamed machine": {socketid.ID{Boot: "other", Address: "address"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, previous := newFixture(t), localNode
			previous.Incarnation = "previous"
			f.putNode(store.NodeRecord{Node: previous, Quorum: 1, PeerSocket: test.previous})
			f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{previous: cluster.ProbeCrashed}
			f.restartAgent(own)
			nodes, _ := f.confirmRoom(f.createRooms(1)[0], 10*time.Second)
			require.Equal(t, test.isConfirmed, len(nodes) == 0)
		})
	}
}

func TestNodeWithoutTheStoreStartsAStandbyOnlyAfterAVoteOnItsRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.setOwner(peerA, store.ClaimCreate)
	f.setReachablePeers([]store.Node{peerA, peerB}, 2)
	f.renewalsFail = true
	f.advanceTime(3 * time.Second)
	follow := replica.Follow{Position: replica.Position{Epoch: id.Epoch, Index: 1}, Snapshot: []byte{1}}
	feed := cluster.Feed{Incarnation: localNode.Incarnation, Owner: peerA, Rooms: []cluster.FeedRoom{{Room: id.Name, Number: 1, Follow: follow}}}
	f.stepAgent(feed)
	require.Empty(t, filterEffects[cluster.StartReplica](f))

	f.effects = nil
	f.advanceTime(time.Second)
	require.Equal(t, id.Name, f.getLastExchange().Exchange.Ownerships[0].Room)
	f.stepAgent(feed)
	require.Len(t, filterEffects[cluster.StartReplica](f), 1)
}

func TestDrainingNodePublishesARoomUntilItStopsForwarding(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(10)[0]
	f.stepAgent(cluster.Drain{})
	f.claimRoom(id, peerA)
	f.advanceTime(1500 * time.Millisecond)
	require.EqualValues(t, 1, f.getPublishedRecord().DrainingRoomCount)
	f.advanceTime(2 * time.Second)
	require.Zero(t, f.getPublishedRecord().DrainingRoomCount)
}

func TestSlowStandbyDelaysNoModerationThatItsFirstFeedIncludes(t *testing.T) {
	f := newFixture(t, peerA)
	f.setReachablePeers([]store.Node{peerA}, 1)
	id := f.createRooms(1)[0]
	f.isStandbyStuck = true
	committed := replica.Committed{Position: replica.Position{Epoch: id.Epoch, Index: 1}}
	committed.State.Sequence = 7
	f.stepAgent(cluster.RoomCommitted{Room: id.Name, Committed: committed})
	f.stepAgent(cluster.ConfirmRoom{Room: id, Index: 1, Sequence: 7})
	f.advanceTime(time.Second)
	require.Equal(t, []cluster.SendConfirmation{{}}, filterEffects[cluster.SendConfirmation](f))
	require.Len(t, filterEffects[cluster.RoomClaimed](f), 1)
}

func TestDrainedNodeSweepsOnlyIfEveryRunningNodeIsDrained(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.stepAgent(cluster.Drain{})
	f.renewingPeers = []store.Node{peerA}
	f.advanceTime(7 * time.Second)
	require.Empty(t, filterEffects[cluster.SweepNode](f))

	f.publishKnownSweep(0, 2, peerA)
	f.losePeer(peerB)
}
