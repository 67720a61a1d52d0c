package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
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
		return fmt.Errorf("%w; if the disks of the other members are intact, empty the data directory to rejoin them", err)
	}
	status := Status{Name: m.config.Name, Phase: PhaseEmpty, Members: m.config.Members, Nonce: rand.Text(), Reason: "the member is starting"}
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
		status.Phase, status.Members, status.InitialNonces = PhaseWaiting, state.Members, state.InitialNonces
		status.LastEntry, status.Term = state.lastEntry, state.term
		status.ClusterID, status.Exclusions = state.clusterID, state.exclusions
	}
	m.updateStatus(func(s *Status) { *s = status })
	return nil
}

// startWhenSafe polls the other members until the rules in admission.go or the leader let etcd start.
func (m *member) startWhenSafe(ctx context.Context) (*server, error) {
	for {
		running, err := m.tryStart(ctx, m.pollPeers(ctx))
		if !errors.Is(err, errPostponed) {
			return running, err
		}
		m.setReadiness(err)
		if !sleep.For(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
}

func (m *member) tryStart(ctx context.Context, v view) (*server, error) {
	leader, hasLeader := v.findLeader()
	if v.self.Phase == PhaseEmpty {
		initialNonces, err := v.findInitialNonces()
		switch {
		case err == nil:
			return m.createCluster(initialNonces)
		case hasLeader:
			return m.joinAsLearner(ctx, leader)
		}
		return postponeStart(err)
	}
	// A member whose disk hangs claims to lead forever, so only a leader that a majority follows is awaited.
	if v.hasLeaderMajority() {
		if !hasLeader {
			leader, hasLeader = m.findLeadingSuccessor(ctx, v)
		}
		if !hasLeader {
			return postponeStart(errors.New("the cluster has a leader that does not answer this member"))
		}
		return m.restartIfVerified(ctx, v, leader)
	}
	return m.restartUnverified(ctx, v)
}

func (m *member) createCluster(initialNonces map[string]string) (*server, error) {
	m.logger.Info("creating the store cluster", "members", m.config.Members)
	m.updateStatus(func(s *Status) { s.Phase, s.InitialNonces = PhaseVoter, initialNonces })
	if err := m.disk.erase(); err != nil {
		return nil, err
	}
	config := m.newEtcdConfig(m.config.Members)
	config.NewCluster = true
	// etcd derives the cluster id and the member ids from the token, so none repeats those of an
	// earlier cluster at these addresses. fmt prints a map in key order.
	config.InitialClusterToken = fmt.Sprint(initialNonces)
	return m.startServer(config)
}

func (m *member) restartIfVerified(ctx context.Context, v view, leader Status) (*server, error) {
	result, err := callLeader[diskCheck](ctx, m.security, leader.Members[leader.Name], verifyPath, m.buildStartRequest())
	if err != nil && leader.WithholdsSnapshot {
		// The commit that verifies this member needs a follower that waits for this member's database.
		return m.restartUnverified(ctx, v)
	}
	if err != nil {
		return postponeStart(err)
	}
	if m.isCorrupt {
		result.StaleReason = errCorrupt.Error()
	}
	if v.self.Exclusions, err = m.addExclusions(v.mergeExclusions()); err != nil {
		return nil, err
	}
	if v.isExcluded(v.self) {
		result.StaleReason = errExcluded.Error()
	}
	if result.StaleReason == "" {
		if leaderTerm := max(result.Term, leader.Term); v.canResumeTerm(leaderTerm) {
			return m.restartVerified(ctx, leader, leaderTerm)
		}
		return m.restartUnverified(ctx, v)
	}
	if err := m.checkNotReplaced(ctx, leader); err != nil {
		return nil, err
	}
	m.logger.Warn("erasing a stale data directory", "reason", result.StaleReason)
	if err := m.disk.retainDirectory(); err != nil {
		return nil, fmt.Errorf("retain the stale data: %w", err)
	}
	if err := m.resetDisk(); err != nil {
		return nil, err
	}
	return m.joinAsLearner(ctx, leader)
}

// findLeadingSuccessor returns a leader that has this member's name, which pollPeers omits.
func (m *member) findLeadingSuccessor(ctx context.Context, v view) (Status, bool) {
	for _, peer := range v.peers {
		if successor, err := m.security.FetchStatus(ctx, peer.Members[m.config.Name]); err == nil && successor.IsLeader() {
			return successor, true
		}
	}
	return Status{}, false
}

// checkNotReplaced fails if another machine has taken this member's name. Rejoining would evict that machine.
func (m *member) checkNotReplaced(ctx context.Context, leader Status) error {
	address, isListed := leader.Members[m.config.Name]
	if !isListed {
		return nil
	}
	if address == m.saved.Members[m.config.Name] {
		// The address may be a host name that now resolves to the successor.
		occupant, _ := m.security.FetchStatus(ctx, address)
		if occupant.Name != m.config.Name || occupant.Nonce == m.getStatus().Nonce {
			return nil
		}
	}
	return fmt.Errorf("member %q was replaced by the machine at %s; to replace that one in turn, stop it and empty the data directory %q",
		m.config.Name, address, m.config.DataDirectory)
}

func (m *member) joinAsLearner(ctx context.Context, leader Status) (*server, error) {
	response, err := callLeader[joinResponse](ctx, m.security, leader.Members[leader.Name], joinPath, m.buildStartRequest())
	if err != nil {
		return postponeStart(err)
	}
	m.logger.Info("joining the store cluster as a learner", "leader", leader.Name)
	m.updateStatus(func(s *Status) { s.Phase = PhaseLearner })
	if err := m.disk.erase(); err != nil {
		return nil, err
	}
	running, startError := m.startLearner(response)
	if startError == nil {
		if _, startError = m.addExclusions(leader.Exclusions); startError == nil {
			return running, nil
		}
		running.stop()
	}
	if err := m.resetDisk(); err != nil {
		return nil, err
	}
	return postponeStart(startError)
}

// startLearner can fail transiently, because etcd fetches the membership from any one peer, which may be down.
func (m *member) startLearner(response joinResponse) (*server, error) {
	running, err := m.startServer(m.newEtcdConfig(response.Members))
	if err != nil {
		return nil, err
	}
	if memberID := uint64(running.MemberID()); memberID != response.MemberID {
		running.stop()
		return nil, fmt.Errorf("a peer assigned the removed member id %x instead of %x", memberID, response.MemberID)
	}
	return running, nil
}

func (m *member) resetDisk() error {
	if err := m.disk.erase(); err != nil {
		return err
	}
	m.isCorrupt = false
	return m.loadDisk()
}

func (m *member) buildStartRequest() startRequest {
	return startRequest{
		Name:        m.config.Name,
		PeerAddress: m.config.Members[m.config.Name],
		Nonce:       m.getStatus().Nonce,
		MemberNames: slices.Sorted(maps.Keys(m.config.Members)),
		MemberID:    m.saved.memberID,
		LastEntry:   m.saved.lastEntry,
		SkipsTerm:   true,
	}
}
