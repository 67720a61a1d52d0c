package member

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var scheduleCount = flag.Uint64("schedules", 64, "number of seeded schedules for each cluster size in TestRestartRulesKeepRaftSafe")

// simulatedDisk is immutable, so a copy of the struct is a disk image.
type simulatedDisk struct {
	state   *raftpb.HardState
	entries []*raftpb.Entry
}

// getLastEntry counts the initial snapshot, which has index 1.
func (d simulatedDisk) getLastEntry() LogPosition {
	if len(d.entries) == 0 {
		return LogPosition{Term: 1, Index: 1}
	}
	last := d.entries[len(d.entries)-1]
	return LogPosition{Term: last.GetTerm(), Index: last.GetIndex()}
}

type simulatedMember struct {
	id     uint64
	disk   simulatedDisk
	images []simulatedDisk
	// highestVoteTerm survives a rollback.
	highestVoteTerm uint64
	simulatedProcess
}

// simulatedProcess is the state that a crash discards.
type simulatedProcess struct {
	node    *raft.RawNode
	storage *raft.MemoryStorage
	// fence is nil once all links are open.
	termFence *termFence
	safePeers map[uint64]bool
	// verifier is the leader that has proposed the entry barrier for this member.
	verifier *raft.RawNode
	barrier  string
	isStale  bool
}

func (m *simulatedMember) isLinkOpen(peerID uint64) bool {
	return m.node != nil && (m.termFence == nil || m.safePeers[peerID])
}

func (m *simulatedMember) getStatus() Status {
	term := m.disk.state.GetTerm()
	status := Status{Name: fmt.Sprint(m.id), Phase: PhaseWaiting, ClusterID: 1, Term: term, savedTerm: term, LastEntry: m.disk.getLastEntry()}
	if m.node != nil {
		current := m.node.BasicStatus()
		status.Phase, status.MemberID, status.LeaderID, status.Term = PhaseVoter, m.id, current.Lead, current.GetTerm()
	}
	return status
}

func (m *simulatedMember) String() string {
	status := m.getStatus()
	return fmt.Sprintf("\nmember %d: %s, leader %d, state %v, last entry %v, fence %+v", m.id, status.Phase, status.LeaderID, m.disk.state, status.LastEntry, m.termFence)
}

// simulation drives the Raft library with the restart rules. Any member crashes, and the disk of the first is rolled back.
// A blocked link delays its messages without limit, and a paused member gets neither ticks nor messages.
type simulation struct {
	t         *testing.T
	random    *rand.Rand
	members   []*simulatedMember
	messages  []*raftpb.Message
	isBlocked map[[2]uint64]bool
	isPaused  map[uint64]bool
	// The vote requests and entries of slowSenderID reach only the first member, so the others know less than that one.
	slowSenderID uint64
	// missesFence has the members whose fence requests are all lost.
	missesFence map[uint64]bool
	// stableStepCount is the number of steps before the next fault, in which a rolled-back member can restart.
	stableStepCount int

	proposalCount int
	leaderIDs     map[uint64]uint64
	// candidateIDs maps a voter and a term to the recipient of that vote.
	candidateIDs     map[[2]uint64]uint64
	committedEntries map[uint64]*raftpb.Entry
}

func newSimulation(t *testing.T, memberCount, seed uint64) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, memberCount)), isBlocked: map[[2]uint64]bool{}, isPaused: map[uint64]bool{}, missesFence: map[uint64]bool{},
		leaderIDs: map[uint64]uint64{}, candidateIDs: map[[2]uint64]uint64{}, committedEntries: map[uint64]*raftpb.Entry{},
	}
	for index := range memberCount {
		disk := simulatedDisk{state: &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}}
		s.members = append(s.members, &simulatedMember{id: index + 1, disk: disk, images: []simulatedDisk{disk}})
	}
	for _, m := range s.members {
		s.startRaft(m, 1, nil)
	}
	return s
}

func (s *simulation) startRaft(m *simulatedMember, term uint64, restriction *termFence) {
	var voters raftpb.ConfState
	for _, voter := range s.members {
		voters.Voters = append(voters.Voters, voter.id)
	}
	storage := raft.NewMemoryStorage()
	require.NoError(s.t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: &voters, Index: new(uint64(1)), Term: new(uint64(1))}}))
	require.NoError(s.t, storage.Append(m.disk.entries))
	require.NoError(s.t, storage.SetHardState(m.disk.state))
	// Raft draws its election timeouts from crypto/rand, so the schedule starts the elections instead.
	node, err := raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: storage, PreVote: true, ElectionTick: math.MaxInt32, HeartbeatTick: 1, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 16,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	require.NoError(s.t, err)
	m.simulatedProcess = simulatedProcess{node: node, storage: storage, termFence: restriction, safePeers: map[uint64]bool{}}
	require.NoError(s.t, node.Step(newAbstentionMessage(m.id, term)))
}

// processReady saves, sends and applies the output of m, and checks the invariants.
func (s *simulation) processReady(m *simulatedMember) (hasVoted bool) {
	for m.node.HasReady() {
		ready, status := m.node.Ready(), m.node.BasicStatus()
		if status.RaftState == raft.StateLeader {
			if other := s.leaderIDs[status.GetTerm()]; other != 0 && other != m.id {
				s.t.Fatalf("members %d and %d lead in term %d", other, m.id, status.GetTerm())
			}
			s.leaderIDs[status.GetTerm()] = m.id
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			m.images, m.disk.state = append(m.images, m.disk), ready.HardState
		}
		if len(ready.Entries) > 0 {
			require.NoError(s.t, m.storage.Append(ready.Entries))
			m.disk.entries = slices.Concat(m.disk.entries[:ready.Entries[0].GetIndex()-2], ready.Entries)
		}
		for _, message := range ready.Messages {
			if m.isLinkOpen(message.GetTo()) {
				s.messages = append(s.messages, message)
				if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
					s.recordVote(message)
					hasVoted, m.highestVoteTerm = true, max(m.highestVoteTerm, message.GetTerm())
				}
			}
		}
		for _, entry := range ready.CommittedEntries {
			s.recordCommit(m, entry)
		}
		m.node.Advance(ready)
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgSnap {
				m.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
			}
		}
	}
	return hasVoted
}

func (s *simulation) recordVote(vote *raftpb.Message) {
	key := [2]uint64{vote.GetFrom(), vote.GetTerm()}
	if other := s.candidateIDs[key]; other != 0 && other != vote.GetTo() {
		s.t.Fatalf("member %d voted for %d and %d in term %d", vote.GetFrom(), other, vote.GetTo(), vote.GetTerm())
	}
	s.candidateIDs[key] = vote.GetTo()
}

func (s *simulation) recordCommit(m *simulatedMember, entry *raftpb.Entry) {
	if other := s.committedEntries[entry.GetIndex()]; other != nil && (other.GetTerm() != entry.GetTerm() || string(other.Data) != string(entry.Data)) {
		s.t.Fatalf("member %d applied %v, and another applied %v", m.id, entry, other)
	}
	s.committedEntries[entry.GetIndex()] = entry
	if m.termFence != nil && entry.GetTerm() >= m.termFence.term {
		m.termFence = nil
	}
}

func (s *simulation) isReachable(fromID, toID uint64) bool {
	return !s.isPaused[toID] && !s.isBlocked[[2]uint64{min(fromID, toID), max(fromID, toID)}]
}

func (s *simulation) proposeEntry(m *simulatedMember) string {
	s.proposalCount++
	data := fmt.Sprint(s.proposalCount)
	_ = m.node.Propose([]byte(data)) // A member without a leader drops it.
	return data
}

// pollPeers takes the step of tryStart or openSafeLinks.
func (s *simulation) pollPeers(m *simulatedMember) {
	v := view{self: m.getStatus(), memberCount: len(s.members)}
	for _, peer := range s.members {
		if peer != m && s.isReachable(m.id, peer.id) {
			v.peers = append(v.peers, peer.getStatus())
		}
	}
	if m.node == nil {
		s.tryStart(m, v)
		return
	}
	safePeers, _ := m.termFence.selectLinks(v)
	for _, peer := range safePeers {
		m.safePeers[peer.MemberID] = true
	}
	for _, peer := range v.peers {
		if m.termFence.isMissingAt(peer, v) && !s.missesFence[peer.MemberID] && s.random.IntN(4) > 0 {
			require.NoError(s.t, s.members[peer.MemberID-1].node.Step(newTermMessage(peer.MemberID, m.termFence.term)))
		}
	}
}

func (s *simulation) tryStart(m *simulatedMember, v view) {
	if leader, hasLeader := v.findLeader(); v.hasLeaderMajority() {
		if !hasLeader {
			return
		}
		verifier := s.members[leader.MemberID-1]
		if m.verifier != verifier.node || s.random.IntN(10) == 0 {
			m.verifier, m.barrier = verifier.node, s.proposeEntry(verifier)
		}
		status := verifier.node.Status()
		if !slices.ContainsFunc(verifier.disk.entries, func(entry *raftpb.Entry) bool {
			return string(entry.Data) == m.barrier && entry.GetIndex() <= status.GetCommit()
		}) {
			return
		}
		if m.isStale = verifyLog(status, startRequest{MemberID: m.id, LastEntry: v.self.LastEntry, SkipsTerm: true}).StaleReason != ""; m.isStale {
			// A real member would rejoin under a new id. This one waits for the next leader.
			return
		}
		if v.canResumeTerm(status.GetTerm()) {
			s.startRaft(m, status.GetTerm(), nil)
			// The request for a reelection is delayed like any message.
			s.messages = append(s.messages, newReelectionMessage(verifier.id, status.GetTerm()))
			require.NoError(s.t, m.node.Step(newTermMessage(m.id, status.GetTerm()+1)))
			return
		}
	}
	if _, err := v.findRequiredEntry(); err == nil {
		// The rules must hold with a stopped clock.
		term := v.selectFenceTerm(time.Unix(0, 0))
		require.GreaterOrEqual(s.t, term, m.highestVoteTerm, "the fence term is below a forgotten vote")
		s.startRaft(m, term, &termFence{term: term})
	}
}

func (s *simulation) crashMember(m *simulatedMember) {
	m.simulatedProcess = simulatedProcess{}
	if m.id == 1 {
		index := max(0, len(m.images)-1-s.random.IntN(4))
		m.disk, m.images = m.images[index], m.images[:index+1]
	}
}

func (s *simulation) changeNetwork() {
	s.slowSenderID = s.random.Uint64N(uint64(len(s.members)) + 1)
	blockedShare := []float64{0, 0.2, 0.5}[s.random.IntN(3)]
	for _, m := range s.members {
		s.isPaused[m.id] = s.random.Float64() < blockedShare/3
		for _, peer := range s.members[m.id:] {
			s.isBlocked[[2]uint64{m.id, peer.id}] = s.random.Float64() < blockedShare
		}
	}
}

func (s *simulation) deliverMessage(hasFaults bool) {
	var indexes []int
	for index, message := range s.messages {
		isDelayed := message.GetFrom() == s.slowSenderID && message.GetTo() != 1 && (message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgApp)
		if !isDelayed && s.isReachable(message.GetFrom(), message.GetTo()) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return
	}
	index := indexes[s.random.IntN(len(indexes))]
	message := s.messages[index]
	s.messages = slices.Delete(s.messages, index, index+1)
	m := s.members[message.GetTo()-1]
	if !m.isLinkOpen(message.GetFrom()) {
		return
	}
	_ = m.node.Step(message) // Raft may drop a proposal.
	hasVoted := s.processReady(m)
	// The worst time for a rollback is while a vote or an acknowledgement is on its way to a member that then stalls.
	if hasFaults && m.id == 1 && (hasVoted && s.random.IntN(2) == 0 || len(message.Entries) > 0 && s.random.IntN(8) == 0) {
		s.crashMember(m)
		s.changeNetwork()
		s.isPaused[message.GetFrom()] = s.random.IntN(4) > 0
		s.slowSenderID, s.stableStepCount = message.GetFrom(), s.random.IntN(600)
	}
}

func (s *simulation) runStep(hasFaults bool) {
	m, choice := s.members[s.random.IntN(len(s.members))], s.random.IntN(1000)
	s.stableStepCount--
	hasFaults = hasFaults && s.stableStepCount < 0
	switch {
	case choice < 2 && hasFaults:
		s.crashMember(m)
	case choice < 10 && hasFaults:
		s.changeNetwork()
	case choice < 14 && choice >= 10:
		s.slowSenderID = 0
	case choice < 800 || s.isPaused[m.id]:
		s.deliverMessage(hasFaults)
	case m.node == nil || m.termFence != nil && choice < 920:
		s.pollPeers(m)
	default:
		switch status := m.node.BasicStatus(); {
		case status.RaftState == raft.StateLeader && choice%2 == 0:
			s.proposeEntry(m)
		case choice%4 == 0 && (status.Lead == 0 || !s.isReachable(m.id, status.Lead) || !s.members[status.Lead-1].getStatus().IsLeader()):
			require.NoError(s.t, m.node.Campaign())
		default:
			m.node.Tick()
		}
		s.processReady(m)
	}
}

func TestRestartRulesKeepRaftSafe(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []uint64{3, 5} {
		for seed := range *scheduleCount {
			t.Run(fmt.Sprintf("%d members seed %d", memberCount, seed), func(t *testing.T) {
				defer func() { require.Nil(t, recover(), "Raft panicked") }()
				s := newSimulation(t, memberCount, seed)
				for range 4000 {
					s.runStep(true)
				}
				clear(s.isBlocked)
				clear(s.isPaused)
				expectedIndex := uint64(len(s.committedEntries)) + 3
				isBehind := func(m *simulatedMember) bool { return !m.isStale && m.disk.state.GetCommit() < expectedIndex }
				for stepCount := 0; slices.ContainsFunc(s.members[1:], isBehind); stepCount++ {
					require.Less(t, stepCount, 100_000, "the members with intact disks do not commit after the last fault: %v", s.members)
					s.runStep(false)
				}
			})
		}
	}
}
