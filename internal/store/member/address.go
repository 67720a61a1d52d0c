package member

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// A member that restarts without a leader keeps its disk, also at another peer address. Raft then runs over the connections
// that this member opens, but no other member can call it until updateAddress has succeeded.

// checkAddress fails if the other members call this one at another address than that of Config.Members.
func (m *member) checkAddress(running *server) error {
	registered, configured := running.listMembers()[m.config.Name], m.config.Members[m.config.Name]
	if registered == "" || registered == configured || len(m.config.Members) == 1 {
		return nil
	}
	return fmt.Errorf("the store has member %q at %s, and --members has it at %s", m.config.Name, registered, configured)
}

// updateAddress returns nil once this voter answers at the address that the other members call.
func (m *member) updateAddress(ctx context.Context, running *server) error {
	difference := m.checkAddress(running)
	if difference == nil {
		return nil
	}
	nonce, configured := m.getStatus().Nonce, m.config.Members[m.config.Name]
	if occupant, err := m.security.FetchStatus(ctx, running.listMembers()[m.config.Name]); err == nil && occupant.Name == m.config.Name {
		if occupant.Nonce == nonce {
			// Both addresses lead to this member.
			return nil
		}
		return fmt.Errorf("%w, and another process of that name runs at the first address", difference)
	}
	if occupant, err := m.security.FetchStatus(ctx, configured); err != nil || occupant.Nonce != nonce {
		return fmt.Errorf("%w, and it answers at neither", difference)
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	update := membership.Member{ID: running.MemberID(), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{m.security.toURL(configured).String()}}}
	if _, err := running.UpdateMember(ctx, update); err != nil {
		return fmt.Errorf("%w, and the update failed: %w", difference, err)
	}
	m.logger.Info("store member moved", "peer_address", configured)
	return nil
}
