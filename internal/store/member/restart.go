package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// expectedElectionCount is the number of election timeouts within which a restart normally has a leader.
const expectedElectionCount = 10

var errLogUnavailable = errors.New("repair its disk or its links, or stop it and see `rsfu store force-start --help`")

// fenceRequest asks the running member MemberID to adopt Term and Exclusions.
type fenceRequest struct {
	MemberID   uint64     `json:"member_id,string"`
	Term       uint64     `json:"term"`
	Exclusions Exclusions `json:"exclusions,omitempty"`
}

// reelectionRequest asks the leader MemberID to end Term.
type reelectionRequest struct {
	MemberID uint64 `json:"member_id,string"`
	Term     uint64 `json:"term"`
}

// restartVerified starts etcd on a disk that leader has verified in leaderTerm. An acknowledgement that the disk has forgotten
// may still reach leader in that term, so the member takes part only from the next one.
func (m *member) restartVerified(ctx context.Context, leader Status, leaderTerm uint64) (*server, error) {
	running, err := m.restartIsolated(ctx, leaderTerm)
	if err != nil {
		return nil, err
	}
	// After a failed request, the higher term ends leaderTerm at the cost of an election timeout.
	m.requestReelection(ctx, leader, leaderTerm)
	if err := running.advanceTerm(ctx, leaderTerm+1); err != nil {
		running.stop()
		return nil, fmt.Errorf("advance the Raft term: %w", err)
	}
	running.openAllLinks()
	return running, nil
}

func (m *member) requestReelection(ctx context.Context, leader Status, leaderTerm uint64) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_, _ = postToPeer[struct{}](ctx, m.security, leader.getPeerAddress(), reelectionPath, reelectionRequest{leader.MemberID, leaderTerm})
}

// restartUnverified starts etcd on a disk that may be old, if enough members answer. openSafeLinks then opens its
// links one by one.
func (m *member) restartUnverified(ctx context.Context, v view) (*server, error) {
	v, err := m.completeView(ctx, v)
	if err != nil {
		return postponeStart(err)
	}
	requiredEntry, err := v.findRequiredEntry()
	if err != nil {
		return postponeStart(err)
	}
	m.logger.Info("restarting without a leader", "last_entry", v.self.LastEntry, "required_entry", requiredEntry, "forced", v.isForced())
	return m.restartIsolated(ctx, v.selectFenceTerm(time.Now()))
}

// restartIsolated starts etcd with every Raft link cut, and keeps it from voting in term or below.
func (m *member) restartIsolated(ctx context.Context, term uint64) (*server, error) {
	m.updateStatus(func(s *Status) { s.Phase = PhaseVoter })
	running, err := m.newServer(m.newEtcdConfig(m.config.Members))
	if err != nil {
		return nil, err
	}
	running.termFence.term, running.startTime = term, time.Now()
	running.isRestricted.Store(true)
	running.cutUnsafeLinks()
	// Raft accepts messages from NewServer on, and gets its first tick after Start.
	err = running.Process(ctx, newAbstentionMessage(uint64(running.MemberID()), term))
	running.Start()
	if err != nil {
		running.stop()
		return nil, fmt.Errorf("advance the Raft term: %w", err)
	}
	return running, nil
}

// completeView turns the result of pollPeers into the input of the restart rules. Its error says what the member waits for.
func (m *member) completeView(ctx context.Context, v view) (view, error) {
	v, err := m.addLastEntries(ctx, v)
	if err != nil {
		return v, err
	}
	if v.self.Exclusions, err = m.addExclusions(v.mergeExclusions()); err != nil {
		return v, err
	}
	if v.self.ForceRequested {
		if err := m.decideForcedStart(&v); err != nil {
			return v, err
		}
	}
	return v.maskUnusableDisks(), v.checkExclusions()
}

// openSafeLinks opens the links that the restart rule allows now. Its error says what the member waits for.
func (m *member) openSafeLinks(ctx context.Context, running *server) error {
	// etcd opens a link to each member that the replay of its log adds.
	running.cutUnsafeLinks()
	v, err := m.completeView(ctx, m.pollPeers(ctx))
	if err != nil {
		return err
	}
	// The first entry after a forced start may have been written since this member started.
	if !running.termFence.isEstablished && v.hasAbandonedEntries(v.self) {
		return errExcluded
	}
	// Every entry that follows a forced start must have a term that its exclusions accept.
	running.termFence.term = max(running.termFence.term, v.self.Exclusions.getHighestTerm())
	if err := running.advanceTerm(ctx, running.termFence.term); err != nil {
		return err
	}
	safePeers, err := running.termFence.selectLinks(v)
	for _, peer := range safePeers {
		running.safePeers.Store(types.ID(peer.MemberID).String(), true)
		running.MendPeer(types.ID(peer.MemberID))
	}
	m.sendFence(ctx, running.termFence, v)
	if awaited := v.findMostAdvanced(); err == nil && v.self.LeaderID == 0 && awaited.Name != v.self.Name &&
		time.Since(running.startTime) > expectedElectionCount*m.config.ElectionTimeout {
		return fmt.Errorf("member %q has the most advanced Raft log and has not been elected; %w", awaited.Name, errLogUnavailable)
	}
	return err
}

// sendFence sends f to the peers that lack it. The next poll shows which of them have adopted it.
func (m *member) sendFence(ctx context.Context, f termFence, v view) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, peer := range v.peers {
		if f.isMissingAt(peer, v) {
			request := fenceRequest{MemberID: peer.MemberID, Term: f.term, Exclusions: v.self.Exclusions}
			requests.Go(func() { _, _ = postToPeer[struct{}](ctx, m.security, peer.polledAddress, fencePath, request) })
		}
	}
	requests.Wait()
}

// adoptFence serves sendFence.
func (m *member) adoptFence(ctx context.Context, running *server, request fenceRequest) error {
	if request.MemberID != uint64(running.MemberID()) {
		return fmt.Errorf("member_id is %x, and this member has %s", request.MemberID, running.MemberID())
	}
	if _, err := m.addExclusions(request.Exclusions); err != nil {
		return err
	}
	return running.advanceTerm(ctx, request.Term)
}

func (s *server) advanceTerm(ctx context.Context, term uint64) error {
	if getRaftStatus().GetTerm() >= term {
		return nil
	}
	return s.Process(ctx, newTermMessage(uint64(s.MemberID()), term))
}

func (s *server) cutUnsafeLinks() {
	for _, peer := range s.Cluster().Members() {
		if !s.isLinkOpen(peer.ID.String()) {
			s.CutPeer(peer.ID)
		}
	}
}

// openAllLinks ends the restriction of a member that is verified or has caught up.
func (s *server) openAllLinks() {
	s.isRestricted.Store(false)
	for _, peer := range s.Cluster().Members() {
		s.MendPeer(peer.ID)
	}
}

// isLinkOpen reports whether to accept requests from the member with this hexadecimal id. CutPeer alone
// stops neither a posted message nor a member that an old disk does not list.
func (s *server) isLinkOpen(memberID string) bool {
	_, isSafe := s.safePeers.Load(memberID)
	return isSafe || !s.isRestricted.Load()
}
