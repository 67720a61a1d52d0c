package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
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

func TestWokenOwnerLimitsItsLostRoomBeforeItExtendsThePermit(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.now, f.effects = f.now.Add(10*time.Second), nil
	f.claimRoom(id, peerA)
	limitIndex := slices.Index(f.effects, cluster.Effect(cluster.LimitForwarding{Room: id.Name, Deadline: f.now}))
	require.NotEqual(t, -1, limitIndex)
	require.True(t, f.hasPermit(), "the permit does not wait for the replica, which may be stuck")
	f.effects = f.effects[:limitIndex]
	require.Empty(t, filterEffects[cluster.PermitForwarding](f))
}

func TestNodeWithALaggingWatchHasAPermitBeforeItsFirstRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setReachablePeers([]store.Node{peerA, peerB}, 2)
	f.isWatchStalled = true
	f.advanceTime(5 * time.Second)
	require.True(t, f.hasPermit())
}

func TestVoteCoversARoomWhoseClaimIsUnanswered(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setReachablePeers([]store.Node{peerA, peerB}, 2)
	f.isWatchStalled = true
	f.advanceTime(500 * time.Millisecond)
	// The claim's effect is not executed.
	f.agent.Step(f.now, cluster.Route{Room: roomName, Attach: replica.Attach{
		Hello: protocol.Hello{Join: &protocol.Join{}, Redirected: true}, Claims: auth.Claims{Room: roomName, ExpiresAt: f.now.Add(time.Hour)},
	}})
	f.advanceTime(500 * time.Millisecond)
	require.Len(t, f.getLastExchange().Exchange.Ownerships, 1)
}

// The survivor cannot tell this from its own isolation behind a rejecting firewall, in which the others confirm a ban.
func TestKnownIssueOnlySurvivorOfThreeStopsForwardingInAStoreOutage(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.createRooms(1)
	f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{peerA: cluster.ProbeCrashed, peerB: cluster.ProbeCrashed}
	f.renewingPeers = nil
	f.advanceTime(3 * time.Second)
	require.True(t, f.hasPermit())
	f.renewalsFail = true
	f.advanceTime(2 * time.Second)
	require.False(t, f.hasPermit())
	f.renewalsFail = false
	f.advanceTime(time.Second)
	require.True(t, f.hasPermit())
}

func (f *fixture) getLastExchange() cluster.SendExchange {
	sends := filterEffects[cluster.SendExchange](f)
	return sends[len(sends)-1]
}

func TestVotesAreFewAndNameNoRooms(t *testing.T) {
	var peers []store.Node
	for index := range 59 {
		peers = append(peers, buildNode(fmt.Sprint("peer-", index)))
	}
	for _, reachableCount := range []int{59, 40, 29} {
		f := newFixture(t, peers...)
		f.createRooms(1, 1)
		f.setReachablePeers(peers, reachableCount)
		f.votersListChanges, f.renewalsFail = true, true
		f.advanceTime(2 * time.Second)
		skippedCount := len(filterEffects[cluster.SendExchange](f))
		for range 6 * time.Second / tick {
			f.advanceTime(tick)
			require.True(t, f.hasPermit())
		}
		sends := filterEffects[cluster.SendExchange](f)[skippedCount:]
		// A quorum is asked ten times. The search for silent nodes adds up to 6 calls a second.
		require.LessOrEqual(t, len(sends), 10*29+6*6)
		for _, send := range sends {
			require.Empty(t, send.Exchange.Ownerships)
		}
	}
}

func TestVoteWithoutAllChangesCountsOnlyIfItsRequestNamedTheRooms(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.renewalsFail = true
	f.advanceTime(700 * time.Millisecond)
	answerVote := func() (isExtended bool) {
		count := len(filterEffects[cluster.PermitForwarding](f))
		f.stepAgent(cluster.ExchangeResult{Request: f.getLastExchange(), Outcome: cluster.ProbeAlive})
		return len(filterEffects[cluster.PermitForwarding](f)) > count
	}
	require.False(t, answerVote())
	require.Equal(t, id.Name, f.getLastExchange().Exchange.Ownerships[0].Room)
	require.True(t, answerVote())
}

func TestVoterListsWhatItKnowsBeyondTheSendersWatch(t *testing.T) {
	f := newFixture(t, peerA)
	requestVote := func(revision int64) (rooms []string, hasAllChanges bool) {
		f.stepAgent(cluster.Exchange{Incarnation: localNode.Incarnation, Sender: peerA.Incarnation, Revision: revision, ListsChanges: true})
		replies := filterEffects[cluster.SendExchangeReply](f)
		for _, ownership := range replies[len(replies)-1].Reply.Ownerships {
			rooms = append(rooms, ownership.Room)
		}
		return rooms, replies[len(replies)-1].Reply.HasAllChanges
	}
	revision := f.claimRoom(cluster.RoomID{Name: "earlier"}, peerA).Epoch
	f.claimRoom(cluster.RoomID{Name: "watched"}, peerA)
	f.deliverExchange(localNode.Incarnation, f.buildLaterClaim(cluster.RoomID{Name: "announced"}))
	rooms, hasAllChanges := requestVote(revision)
	require.Equal(t, []string{"announced", "watched"}, rooms)
	require.True(t, hasAllChanges)

	for index := range 64 {
		f.claimRoom(cluster.RoomID{Name: fmt.Sprint("later-", index)}, peerA)
	}
	_, hasAllChanges = requestVote(revision)
	require.False(t, hasAllChanges)
	rooms, hasAllChanges = requestVote(f.watchRevision)
	require.Equal(t, []string{"announced"}, rooms)
	require.True(t, hasAllChanges)
}

func TestVoterListsAChangeOnlyUntilTheAskerHasConfirmedIt(t *testing.T) {
	f := newFixture(t, peerA)
	request := cluster.Exchange{Incarnation: localNode.Incarnation, Sender: peerA.Incarnation, Revision: f.watchRevision, ListsChanges: true}
	for _, name := range []string{"first", "second"} {
		f.claimRoom(cluster.RoomID{Name: name}, peerA)
		f.effects = nil
		f.stepAgent(request)
		reply := filterEffects[cluster.SendExchangeReply](f)[0].Reply
		require.Len(t, reply.Ownerships, 1)
		require.Equal(t, name, reply.Ownerships[0].Room)
		request.ListedRevision = reply.ListedRevision
	}
}
