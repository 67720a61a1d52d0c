package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
)

// errPostponed marks an error after which starting etcd is tried again.
var errPostponed = errors.New("start postponed")

func postponeStart(reason error) (*server, error) {
	return nil, fmt.Errorf("%w: %w", errPostponed, reason)
}

// loadDisk enters PhaseEmpty or PhaseWaiting with a new nonce.
func (m *member) loadDisk() error {
	state, err := m.disk.readState()
	if err != nil {
		return err
	}
	status := Status{Name: m.config.Name, Phase: PhaseEmpty, Members: m.config.Members, Nonce: rand.Text()}
	m.saved = savedState{}
	if state != nil {
		if state.Name != m.config.Name {
			return fmt.Errorf("data directory %q belongs to member %q, not %q", m.config.DataDirectory, state.Name, m.config.Name)
		}
		if state.TLS != (m.config.TLSDirectory != "") {
			return fmt.Errorf("data directory %q was created with TLS set to %t, which cannot change, and --tls-directory is %q",
				m.config.DataDirectory, state.TLS, m.config.TLSDirectory)
		}
		m.saved = *state
		status.Phase, status.Members, status.Founders = PhaseWaiting, state.Members, state.Founders
		status.LastEntry, status.Copied = state.lastEntry, state.copied
	}
	m.updateStatus(func(s *Status) { *s = status })
	return nil
}

// startWhenSafe polls the other members until the rules in admission.go or the leader let etcd start.
func (m *member) startWhenSafe(ctx context.Context) (*server, error) {
	began := time.Now()
	var loggedReason string
	for {
		running, err := m.tryStart(ctx, m.pollPeers(ctx), time.Since(began))
		if !errors.Is(err, errPostponed) {
			return running, err
		}
		if reason := err.Error(); reason != loggedReason {
			loggedReason = reason
			m.logger.Info("store member waiting", "reason", reason)
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (m *member) tryStart(ctx context.Context, v view, waited time.Duration) (*server, error) {
	leader, hasLeader := v.findLeader()
	if v.self.Phase == PhaseEmpty {
		founders, err := v.findFounders()
		switch {
		case err == nil:
			return m.createCluster(founders)
		case hasLeader:
			return m.joinAsLearner(ctx, leader)
		}
		return postponeStart(err)
	}
	if hasLeader {
		return m.restartIfVerified(ctx, leader)
	}
	if err := v.checkLeaderlessRestart(waited); err != nil {
		return postponeStart(err)
	}
	return m.restartVoter()
}

func (m *member) createCluster(founders map[string]string) (*server, error) {
	m.logger.Info("creating the store cluster", "members", m.config.Members)
	m.updateStatus(func(s *Status) { s.Phase, s.Founders = PhaseVoter, founders })
	if err := m.disk.erase(); err != nil {
		return nil, err
	}
	config := m.newEtcdConfig(m.config.Members)
	config.ClusterState = embed.ClusterStateFlagNew
	// etcd derives the cluster id and the member ids from the token, so none repeats those of an
	// earlier cluster at these addresses. fmt prints a map in key order.
	config.InitialClusterToken = fmt.Sprint(founders)
	return m.startServer(config)
}

func (m *member) restartVoter() (*server, error) {
	m.updateStatus(func(s *Status) { s.Phase = PhaseVoter })
	return m.startServer(m.newEtcdConfig(m.config.Members))
}

func (m *member) restartIfVerified(ctx context.Context, leader Status) (*server, error) {
	result, err := callLeader[verdict](ctx, m.security, leader.Members[leader.Name], verifyPath, m.describeApplicant())
	if err != nil {
		return postponeStart(err)
	}
	if result.StaleReason == "" {
		return m.restartVoter()
	}
	m.logger.Warn("erasing a stale data directory", "reason", result.StaleReason)
	if err := m.resetDisk(); err != nil {
		return nil, err
	}
	return m.joinAsLearner(ctx, leader)
}

func (m *member) joinAsLearner(ctx context.Context, leader Status) (*server, error) {
	invited, err := callLeader[invitation](ctx, m.security, leader.Members[leader.Name], joinPath, m.describeApplicant())
	if err != nil {
		return postponeStart(err)
	}
	m.logger.Info("joining the store cluster as a learner", "leader", leader.Name)
	m.updateStatus(func(s *Status) { s.Phase = PhaseLearner })
	if err := m.disk.erase(); err != nil {
		return nil, err
	}
	running, startError := m.startLearner(invited)
	if startError == nil {
		return running, nil
	}
	if err := m.resetDisk(); err != nil {
		return nil, err
	}
	return postponeStart(startError)
}

// startLearner can fail transiently, because etcd fetches the membership from any one peer, which may
// be down or may not have applied the invitation yet.
func (m *member) startLearner(invited invitation) (*server, error) {
	running, err := m.startServer(m.newEtcdConfig(invited.Members))
	if err != nil {
		return nil, err
	}
	if memberID := uint64(running.Server.MemberID()); memberID != invited.MemberID {
		running.stop()
		return nil, fmt.Errorf("a peer assigned the removed member id %x instead of %x", memberID, invited.MemberID)
	}
	return running, nil
}

func (m *member) resetDisk() error {
	if err := m.disk.erase(); err != nil {
		return err
	}
	return m.loadDisk()
}

func (m *member) describeApplicant() applicant {
	return applicant{
		Name:        m.config.Name,
		PeerAddress: m.config.Members[m.config.Name],
		Nonce:       m.getStatus().Nonce,
		MemberID:    m.saved.memberID,
		LastEntry:   m.saved.lastEntry,
		Copied:      m.saved.copied,
	}
}
