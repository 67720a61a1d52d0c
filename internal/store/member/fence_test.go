package member

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These schedules of five members are too rare for the seeded ones to find.

// deliverAmong delivers the messages between memberIDs until none is left but those of delayedTypes.
func (s *simulation) deliverAmong(memberIDs []uint64, delayedTypes ...raftpb.MessageType) {
	for {
		index := slices.IndexFunc(s.messages, func(message *raftpb.Message) bool {
			return slices.Contains(memberIDs, message.GetFrom()) && slices.Contains(memberIDs, message.GetTo()) && !slices.Contains(delayedTypes, message.GetType())
		})
		if index < 0 {
			return
		}
		message := s.messages[index]
		s.messages = slices.Delete(s.messages, index, index+1)
		require.NoError(s.t, s.members[message.GetTo()-1].node.Step(message))
		s.processReady(s.members[message.GetTo()-1])
	}
}

// restartUnderLeader rolls member 1 back to image and restarts it while member 2 leads members 3 and 4.
func (s *simulation) restartUnderLeader(image simulatedDisk) {
	restored := s.members[0]
	restored.simulatedProcess, restored.disk = simulatedProcess{}, image
	for attemptCount := 0; restored.node == nil; attemptCount++ {
		require.Less(s.t, attemptCount, 100)
		s.deliverAmong([]uint64{2, 3, 4})
		s.pollPeers(restored)
		s.processReady(s.members[1])
	}
}

func TestVerifiedMemberDoesNotVoteAgainInTheTermOfItsLeader(t *testing.T) {
	s := newSimulation(t, 5, 0)
	restored, leader, rival := s.members[0], s.members[1], s.members[4]
	for _, candidate := range []*simulatedMember{leader, rival} {
		require.NoError(t, candidate.node.Campaign())
		s.processReady(candidate)
	}
	s.deliverAmong([]uint64{1, 2, 3, 4, 5}, raftpb.MsgVote)
	s.deliverAmong([]uint64{4, 5})
	s.deliverAmong([]uint64{1, 2, 3}, raftpb.MsgApp)
	s.restartUnderLeader(restored.images[0])
	require.Nil(t, restored.termFence)
	s.deliverAmong([]uint64{1, 5})
	require.Equal(t, raft.StateCandidate, rival.node.BasicStatus().RaftState)
}

func TestVerifiedMemberIgnoresTheTermOfItsLateAcknowledgement(t *testing.T) {
	s := newSimulation(t, 5, 0)
	restored, leader, memberIDs := s.members[0], s.members[1], []uint64{1, 2, 3, 4, 5}
	require.NoError(t, leader.node.Campaign())
	s.processReady(leader)
	s.deliverAmong(memberIDs)
	image := restored.disk
	s.proposeEntry(leader)
	s.processReady(leader)
	s.deliverAmong([]uint64{1, 2}, raftpb.MsgAppResp)
	s.restartUnderLeader(image)
	s.deliverAmong([]uint64{1, 2}, raftpb.MsgApp, raftpb.MsgTimeoutNow)
	require.Greater(t, leader.node.Status().Progress[1].Match, restored.disk.getLastEntry().Index)

	// This heartbeat commits the forgotten entry.
	leader.node.Tick()
	s.processReady(leader)
	require.NotPanics(t, func() { s.deliverAmong(memberIDs) })
	require.True(t, leader.getStatus().IsLeader())
	require.Equal(t, leader.disk.getLastEntry(), restored.disk.getLastEntry())
}

// electWithout rolls member 1 back to image and restarts it while absent is paused. Members 1, 4 and 5 then elect 4.
func (s *simulation) electWithout(absent *simulatedMember, image simulatedDisk) {
	restored, candidate := s.members[0], s.members[3]
	restored.simulatedProcess, restored.disk, s.isPaused[absent.id] = simulatedProcess{}, image, true
	require.NoError(s.t, candidate.node.ForgetLeader())
	for attemptCount := 0; !restored.isLinkOpen(4) || !restored.isLinkOpen(5); attemptCount++ {
		require.Less(s.t, attemptCount, 100)
		// Member 3 answers every poll, and gets the fence only much later than the others.
		s.missesFence[3] = attemptCount < 50
		s.pollPeers(restored)
		for _, m := range s.members {
			s.processReady(m)
		}
	}
	require.NoError(s.t, candidate.node.Campaign())
	s.processReady(candidate)
	s.deliverAmong([]uint64{1, 4, 5})
	require.True(s.t, candidate.getStatus().IsLeader())
}

func TestAbsentCandidateCannotCountForgottenVote(t *testing.T) {
	s := newSimulation(t, 5, 0)
	image, absent := s.members[0].disk, s.members[1]
	for range 3 {
		require.NoError(t, absent.node.Campaign())
		s.processReady(absent)
		s.deliverAmong([]uint64{1, 2, 3}, raftpb.MsgVote)
	}
	s.deliverAmong([]uint64{1, 2})
	s.electWithout(absent, image)
	s.deliverAmong([]uint64{2, 3})
	require.False(t, absent.getStatus().IsLeader())
}

func TestAbsentLeaderCannotCountForgottenAcknowledgement(t *testing.T) {
	s := newSimulation(t, 5, 0)
	absent := s.members[1]
	require.NoError(t, absent.node.Campaign())
	s.processReady(absent)
	s.deliverAmong([]uint64{1, 2, 3, 4, 5})
	image, commitIndex := s.members[0].disk, absent.disk.state.GetCommit()
	s.proposeEntry(absent)
	s.processReady(absent)
	s.deliverAmong([]uint64{1, 2})
	s.electWithout(absent, image)
	s.deliverAmong([]uint64{2, 3})
	require.Equal(t, commitIndex, absent.disk.state.GetCommit())
}

func TestVerifiedMemberSkipsTheTermOfAbsentCandidate(t *testing.T) {
	s := newSimulation(t, 5, 0)
	restored, leader, absent := s.members[0], s.members[1], s.members[4]
	require.NoError(t, leader.node.Campaign())
	s.processReady(leader)
	s.deliverAmong([]uint64{1, 2, 3, 4, 5})
	image := restored.disk
	require.NoError(t, absent.node.Campaign())
	s.processReady(absent)
	s.deliverAmong([]uint64{1, 4, 5}, raftpb.MsgVote)
	s.deliverAmong([]uint64{1, 5})
	s.isPaused[absent.id] = true
	s.restartUnderLeader(image)
	require.Equal(t, absent.getStatus().Term, restored.highestVoteTerm)
	require.Greater(t, restored.getStatus().Term, restored.highestVoteTerm)
}

func TestFenceMustBeSavedOnlyWhileMemberIsAbsent(t *testing.T) {
	v := view{self: newStatus("a", PhaseVoter, 1), memberCount: 5}
	for _, name := range []string{"b", "c", "d", "e"} {
		peer := newStatus(name, PhaseVoter, 1)
		peer.ClusterID, peer.MemberID, peer.Term, peer.savedTerm = 1, uint64(name[0]), 9, 9
		v.peers = append(v.peers, peer)
	}
	v.peers[0].savedTerm = 2
	require.NoError(t, (&termFence{term: 9}).checkAdoption(v))
	v.peers = v.peers[:3]
	require.ErrorContains(t, (&termFence{term: 9}).checkAdoption(v), "needs 3 other members that have saved Raft term 9")
}

func TestMemberThatStopsWhileItCatchesUpIsNotStale(t *testing.T) {
	s := newSimulation(t, 5, 0)
	stopped, leader, majorityIDs := s.members[0], s.members[1], []uint64{2, 3, 4}
	require.NoError(t, leader.node.Campaign())
	s.processReady(leader)
	s.deliverAmong(majorityIDs)
	// Each of these entries fills a message.
	for range 3 {
		require.NoError(t, leader.node.Propose(make([]byte, 1<<20)))
	}
	s.processReady(leader)
	s.deliverAmong(majorityIDs)
	s.restartUnderLeader(stopped.disk)
	s.deliverAmong(majorityIDs)
	s.messages = nil
	for leader.node.Status().Progress[1].Match == 0 {
		if len(s.messages) == 0 {
			leader.node.Tick()
			s.processReady(leader)
		}
		s.deliverMessage(false)
	}
	require.Less(t, stopped.disk.getLastEntry().Term, leader.getStatus().Term)

	s.restartUnderLeader(stopped.disk)
	s.deliverAmong([]uint64{1, 2, 3, 4, 5})
	require.Equal(t, leader.disk.getLastEntry(), stopped.disk.getLastEntry())
}
