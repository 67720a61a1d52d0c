package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (f *fixture) answerFeed(send cluster.SendFeed) cluster.FeedResult {
	result := cluster.FeedResult{Incarnation: send.Target.Incarnation, Outcome: cluster.ProbeAlive}
	result.Reply.CanClaim = f.canStandbyClaim && !slices.Contains(f.degradedPeers, send.Target)
	if outcome, found := f.feedOutcomes[send.Target]; found {
		result.Outcome = outcome
	}
	for _, room := range send.Feed.Rooms {
		progress := cluster.FeedProgress{HasReplica: room.Number != 0, IsActivated: f.isStandbyActivated, ReceivedIndex: room.Follow.Position.Index}
		if !f.isStandbyStuck {
			progress.Installed = room.Follow.Position
		}
		result.Reply.Rooms = append(result.Reply.Rooms, progress)
	}
	return result
}

func (f *fixture) commitBatch(id cluster.RoomID, index uint64) {
	f.stepAgent(cluster.RoomCommitted{Room: id.Name, Committed: replica.Committed{Position: replica.Position{Epoch: id.Epoch, Index: index}, Batch: []byte{byte(index)}}})
}

func (f *fixture) getLastFeed() cluster.SendFeed {
	feeds := filterEffects[cluster.SendFeed](f)
	return feeds[len(feeds)-1]
}

func (f *fixture) getNamedStandbyURL() string {
	statuses := filterRoomInputs[replica.Status](f)
	return statuses[len(statuses)-1].StandbyURL
}

func TestStandbyGetsASnapshotAndThenBatches(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	require.Empty(t, f.getNamedStandbyURL())
	f.commitBatch(id, 1)
	require.NotNil(t, f.getLastFeed().Feed.Rooms[0].Follow.Snapshot)
	require.Equal(t, peerA.URL, f.getNamedStandbyURL())

	f.commitBatch(id, 2)
	expected := replica.Follow{Position: replica.Position{Epoch: id.Epoch, Index: 2}, Batches: [][]byte{{2}}}
	require.Equal(t, expected, f.getLastFeed().Feed.Rooms[0].Follow)
}

func TestStandbyThatFailsAFeedIsReplacedAndLaterReleased(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.commitBatch(id, 1)
	first := f.getLastFeed().Target
	f.feedOutcomes = map[store.Node]cluster.ProbeOutcome{first: cluster.ProbeSilent}
	f.commitBatch(id, 2)
	require.NotContains(t, []string{"", first.URL}, f.getNamedStandbyURL())

	f.feedOutcomes, f.effects = nil, nil
	f.advanceTime(time.Second)
	var numbers []uint64
	for _, send := range filterEffects[cluster.SendFeed](f) {
		if send.Target == first && len(send.Feed.Rooms) > 0 {
			numbers = append(numbers, send.Feed.Rooms[0].Number)
		}
	}
	require.Equal(t, []uint64{0}, numbers)
}

func TestModerationIsConfirmedOnlyAfterTheStandbyHasInstalledIt(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.setReachablePeers([]store.Node{peerA}, 1)
	f.advanceTime(2 * time.Second)
	f.isStandbyStuck = true
	f.commitBatch(id, 1)
	f.stepAgent(cluster.ConfirmRoom{Room: id, Index: 1, Sequence: 1})
	f.advanceTime(200 * time.Millisecond)
	require.Empty(t, filterEffects[cluster.SendConfirmation](f))

	f.isStandbyStuck = false
	f.advanceTime(tick)
	require.Equal(t, []cluster.SendConfirmation{{}}, filterEffects[cluster.SendConfirmation](f))
}

func TestModerationFencesAStandbyThatDoesNotInstallIt(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.isStandbyStuck, f.effects = true, nil
	f.commitBatch(id, 1)
	f.stepAgent(cluster.ConfirmRoom{Room: id, Index: 1, Sequence: 1})
	f.advanceTime(300 * time.Millisecond)
	require.Equal(t, store.ClaimReclaim, filterEffects[cluster.RoomClaimed](f)[0].Reason)
	require.NotEmpty(t, filterEffects[cluster.SendConfirmation](f)[0].ForwardingNodes)
}

func TestStandbyThatSendsHeartbeatsSurvivesFeedTimeouts(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.commitBatch(id, 1)
	first := f.getLastFeed().Target
	f.stepAgent(cluster.NodeHeard{Incarnation: first.Incarnation, IsHeard: true})
	failFeeds := func(index uint64, duration time.Duration) {
		f.feedOutcomes, f.effects = map[store.Node]cluster.ProbeOutcome{first: cluster.ProbeSilent}, nil
		f.commitBatch(id, index)
		f.advanceTime(duration)
		f.feedOutcomes = nil
	}
	failFeeds(2, 2900*time.Millisecond)
	f.advanceTime(100 * time.Millisecond)
	require.Empty(t, filterRoomInputs[replica.Status](f))
	follow := f.getLastFeed().Feed.Rooms[0].Follow
	require.NotNil(t, follow.Snapshot)
	require.EqualValues(t, 2, follow.Position.Index)

	failFeeds(3, 3*time.Second)
	require.NotContains(t, []string{"", first.URL}, f.getNamedStandbyURL())
}

func TestModerationEndsTheWaitForAStandbyWhoseFeedsTimeOut(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.commitBatch(id, 1)
	first := f.getLastFeed().Target
	f.stepAgent(cluster.NodeHeard{Incarnation: first.Incarnation, IsHeard: true})
	f.feedOutcomes = map[store.Node]cluster.ProbeOutcome{first: cluster.ProbeSilent}
	f.commitBatch(id, 2)
	f.stepAgent(cluster.ConfirmRoom{Room: id, Index: 2, Sequence: 1})
	f.advanceTime(100 * time.Millisecond)
	f.commitBatch(cluster.RoomID{Name: id.Name, Epoch: filterEffects[cluster.RoomClaimed](f)[1].Room.Epoch}, 2)
	require.NotContains(t, []string{"", first.URL}, f.getNamedStandbyURL())
}
