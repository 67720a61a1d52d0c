package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

const defaultResumeWindow = 30 * time.Second

// newReportFixture returns an agent with the default resume window, whose peers read their reports.
func newReportFixture(t *testing.T, peers ...store.Node) *fixture {
	f := newFixture(t, peers...)
	f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{}
	for _, peer := range peers {
		f.exchangeOutcomes[peer] = cluster.ProbeAlive
		f.putNode(store.NodeRecord{Node: peer, ReadsReports: true})
	}
	f.agent = cluster.New(cluster.Config{Node: localNode, Capacity: capacity, ResumeWindow: defaultResumeWindow})
	f.stepAgent(cluster.DecodeWatchUpdate(f.store.ListRecords()))
	f.advanceTime(3 * time.Second)
	return f
}

func buildPeers(count int) (peers []store.Node) {
	for index := range count {
		peers = append(peers, buildNode(fmt.Sprint("numbered-peer-", index)))
	}
	return peers
}

func (f *fixture) takeReport(recipient store.Node) string {
	reports, err := f.store.TakeReports(f.t.Context(), recipient.Incarnation)
	require.NoError(f.t, err)
	require.Len(f.t, reports, 1)
	return string(reports[0])
}

func (f *fixture) putReport(report string) {
	require.NoError(f.t, f.store.PutReports(f.t.Context(), peerA.Incarnation, map[string][]byte{localNode.Incarnation: []byte(report)}))
}

func listIntermediaryCalls(f *fixture) []cluster.SendWaitingReport {
	return slices.DeleteFunc(filterEffects[cluster.SendWaitingReport](f), func(send cluster.SendWaitingReport) bool {
		return send.Report.Relayed || len(send.Report.SilentOwners) > 0
	})
}

// requireStoredReportReachesOwner asserts that sender has reported waitingRooms to peerA, and to no other node.
func requireStoredReportReachesOwner(sender *fixture) {
	for _, write := range filterEffects[cluster.PutReports](sender) {
		require.Equal(sender.t, map[string][]cluster.WaitingRoom{peerA.Incarnation: waitingRooms}, write.Reports)
	}
	require.Empty(sender.t, sender.getPublishedRecord().WaitingSessions)
	require.Empty(sender.t, filterEffects[cluster.SendWaitingReport](sender))
	requireReportReachesOwner(sender.t, func(owner *fixture) { owner.putReport(sender.takeReport(peerA)) })
}

func TestDrainedNodeThatCannotCallTheOwnerReportsThroughTheStore(t *testing.T) {
	f := newReportFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeSilent
	f.stepAgent(cluster.Drain{})
	f.sendResume(peerA.Incarnation)
	f.advanceTime(3 * time.Second)
	requireStoredReportReachesOwner(f)

	f.effects = nil
	f.advanceTime(3 * time.Second)
	require.Empty(t, filterEffects[cluster.PutReports](f), "the client has not come back")
}

func TestIntermediaryWithTheStoreWritesRepeatedReportsOnce(t *testing.T) {
	f := newReportFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	for range 60 {
		f.stepAgent(cluster.WaitingReport{Waiting: waitingRooms})
	}
	f.advanceTime(500 * time.Millisecond)
	require.Len(t, filterEffects[cluster.PutReports](f), 1)
	requireStoredReportReachesOwner(f)
}

func TestIntermediaryWithoutTheStoreCallsEachOwnerWithItsOwnRooms(t *testing.T) {
	f := newReportFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	otherRooms := []cluster.WaitingRoom{{Room: "acoustics", Sessions: waitingRooms[0].Sessions}}
	f.claimRoom(cluster.RoomID{Name: otherRooms[0].Room}, peerB)
	f.renewalsFail = true
	f.advanceTime(time.Second)
	f.stepAgent(cluster.WaitingReport{Waiting: slices.Concat(otherRooms, waitingRooms)})
	f.advanceTime(500 * time.Millisecond)

	sends := filterEffects[cluster.SendWaitingReport](f)
	require.Equal(t, []cluster.SendWaitingReport{
		{Target: peerA, Report: cluster.WaitingReport{Waiting: waitingRooms, Relayed: true}},
		{Target: peerB, Report: cluster.WaitingReport{Waiting: otherRooms, Relayed: true}},
	}, sends)
	requireReportReachesOwner(t, func(owner *fixture) { owner.stepAgent(sends[0].Report) })
}

func TestNodeWithoutTheStoreTriesEveryIntermediaryInHalfAResumeWindow(t *testing.T) {
	for peerCount, expectedCallCount := range map[int]int{59: 2, 199: 7} {
		peers := buildPeers(peerCount)
		f := newReportFixture(t, peers...)
		f.setOwner(peers[0], store.ClaimCreate)
		f.probeOutcome, f.renewalsFail, f.renewingPeers = cluster.ProbeSilent, true, nil
		f.sendResume(peers[0].Incarnation)
		f.advanceTime(time.Second)

		intermediaries := map[store.Node]bool{}
		for range defaultResumeWindow / time.Second {
			f.effects = nil
			f.sendResume(peers[0].Incarnation)
			f.advanceTime(500 * time.Millisecond)
			require.Len(t, listIntermediaryCalls(f), expectedCallCount)
			for _, send := range listIntermediaryCalls(f) {
				intermediaries[send.Target] = true
			}
		}
		require.Len(t, intermediaries, peerCount)
	}
}

func TestFirstReportGoesToAVoterThatHasTheStore(t *testing.T) {
	voter := newReportFixture(t, peerA)
	voter.stepAgent(cluster.Exchange{})
	reply := filterEffects[cluster.SendExchangeReply](voter)[0].Reply

	peers := buildPeers(59)
	for _, reachable := range peers[1:5] {
		f := newReportFixture(t, peers...)
		f.setOwner(peers[0], store.ClaimCreate)
		for _, peer := range peers {
			f.exchangeOutcomes[peer] = cluster.ProbeSilent
		}
		delete(f.exchangeOutcomes, reachable)
		f.probeOutcome, f.renewalsFail, f.renewingPeers, f.effects = cluster.ProbeSilent, true, nil, nil
		f.advanceTime(2 * time.Second)
		for _, send := range filterEffects[cluster.SendExchange](f) {
			if send.Target == reachable {
				f.stepAgent(cluster.ExchangeResult{Request: send, Outcome: cluster.ProbeAlive, Reply: reply})
			}
		}
		f.sendResume(peers[0].Incarnation)
		f.advanceTime(1100 * time.Millisecond)
		require.Equal(t, reachable, listIntermediaryCalls(f)[0].Target)
	}
}

func TestOwnerThatCannotReadItsReportsSuspendsExpiry(t *testing.T) {
	f := newReportFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	for _, readsFail := range []bool{true, false} {
		f.reportReadsFail = readsFail
		f.advanceTime(2 * time.Second)
		statuses := filterRoomInputs[replica.Status](f)
		require.Equal(t, readsFail, statuses[len(statuses)-1].MayHaveUnseenClients)
	}
}

func TestLateHandshakeSuspendsExpiryForAFewSeconds(t *testing.T) {
	f := newReportFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	f.stepAgent(cluster.LateHandshake{})
	for _, expected := range []bool{true, false} {
		f.advanceTime(2 * time.Second)
		statuses := filterRoomInputs[replica.Status](f)
		require.Equal(t, expected, statuses[len(statuses)-1].MayHaveUnseenClients)
	}
}

func TestMalformedReportDoesNotSuspendExpiry(t *testing.T) {
	f := newReportFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	for range 6 {
		f.putReport("{")
		f.advanceTime(500 * time.Millisecond)
	}
	for _, status := range filterRoomInputs[replica.Status](f) {
		require.False(t, status.MayHaveUnseenClients)
	}
}

func TestSessionDoesNotExpireWhileItsNodeSearchesForAnIntermediary(t *testing.T) {
	peers := buildPeers(59)
	sender := newReportFixture(t, peers...)
	sender.setOwner(peers[0], store.ClaimCreate)
	sender.probeOutcome, sender.renewalsFail, sender.renewingPeers = cluster.ProbeSilent, true, nil
	listNotices := func() []cluster.SendWaitingReport {
		return slices.DeleteFunc(filterEffects[cluster.SendWaitingReport](sender), func(send cluster.SendWaitingReport) bool { return send.Report.SilentOwners == nil })
	}
	sender.advanceTime(time.Second)
	for range 10 {
		sender.sendResume(peers[0].Incarnation)
		sender.advanceTime(1100 * time.Millisecond)
		require.Len(t, listNotices(), len(peers)-1, "every other node gets one notice for a session")
	}
	notice := listNotices()[0].Report
	require.Equal(t, cluster.WaitingReport{SilentOwners: []string{peers[0].Incarnation}}, notice)

	for _, hasStore := range []bool{true, false} {
		third, owner := newReportFixture(t, peers[0]), newReportFixture(t, peerA)
		owner.createRooms(1)
		third.renewalsFail = !hasStore
		third.advanceTime(time.Second)
		third.stepAgent(notice, notice)
		third.advanceTime(time.Second)
		if hasStore {
			owner.putReport(third.takeReport(peers[0]))
		} else {
			sends := filterEffects[cluster.SendWaitingReport](third)
			require.Len(t, sends, 1)
			require.Equal(t, peers[0], sends[0].Target)
			owner.stepAgent(sends[0].Report)
		}
		isSuspended := func() bool {
			statuses := filterRoomInputs[replica.Status](owner)
			return statuses[len(statuses)-1].AwaitsReports
		}
		owner.advanceTime(17 * time.Second)
		require.True(t, isSuspended())
		owner.advanceTime(2 * time.Second)
		require.False(t, isSuspended())
	}
}

func TestNoticeForANodeThatHasLeftIsDropped(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.renewalsFail, f.renewingPeers = true, nil
	f.advanceTime(time.Second)
	f.stepAgent(
		cluster.WaitingReport{SilentOwners: []string{peerA.Incarnation}},
		cluster.DecodeWatchUpdate(store.Update{Revision: f.watchRevision, RemovedNodes: []string{peerA.Incarnation}}),
	)
	f.advanceTime(time.Second)
	require.Empty(t, filterEffects[cluster.SendWaitingReport](f))
}
