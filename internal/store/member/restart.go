package member

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
)

// restartVerified starts etcd on a disk that the leader has verified.
func (m *member) restartVerified() (*server, error) {
	m.updateStatus(func(s *Status) { s.Phase = PhaseVoter })
	return m.startServer(m.newEtcdConfig(m.config.Members))
}

// restartUnverified starts etcd on a disk that may be old. Every Raft link is cut before etcd sends its first
// message, and openSafeLinks opens them one by one.
func (m *member) restartUnverified(ctx context.Context, v view, requiredEntry LogPosition) (*server, error) {
	m.logger.Info("restarting without a leader", "last_entry", v.self.LastEntry, "required_entry", requiredEntry, "forced", v.isForced())
	m.updateStatus(func(s *Status) { s.Phase = PhaseVoter })
	running, err := m.newServer(m.newEtcdConfig(m.config.Members))
	if err != nil {
		return nil, err
	}
	running.requiredEntry = requiredEntry
	running.isRestricted.Store(true)
	for _, peer := range running.Cluster().Members() {
		running.CutPeer(peer.ID)
	}
	running.Start()
	if err := running.advanceTerm(ctx, v.getHighestTerm()+1); err != nil {
		running.stop()
		return nil, fmt.Errorf("advance the Raft term: %w", err)
	}
	return running, nil
}

// advanceTerm keeps the member from voting again in a term for which its disk has forgotten the vote. Raft
// adopts the higher term of any message, and MsgForgetLeader has no other effect on a member without a leader.
func (s *server) advanceTerm(ctx context.Context, term uint64) error {
	memberID := uint64(s.MemberID())
	return s.Process(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &memberID, To: &memberID, Term: &term})
}

// openSafeLinks opens the links that the restart rule allows now. Its error says what the member waits for.
func (m *member) openSafeLinks(ctx context.Context, running *server) error {
	v, err := m.addLastEntries(ctx, m.pollPeers(ctx))
	if err != nil {
		return err
	}
	requiredEntry, err := v.findRequiredEntry()
	if err == nil {
		running.requiredEntry = requiredEntry
	}
	for _, peer := range v.selectSafePeers(running.requiredEntry) {
		running.safePeers.Store(types.ID(peer.MemberID).String(), true)
		running.MendPeer(types.ID(peer.MemberID))
	}
	return err
}

// openAllLinks ends the restriction of a member that has caught up.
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
