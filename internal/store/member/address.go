package member

import (
	"context"
	"fmt"
)

// A member that restarts without a leader keeps its disk, also at another peer address. Raft then runs over the connections
// that this member opens, but no other member can call it until it has rejoined.

// checkAddress fails if the other members call this one at another address than that of Config.Members.
func (m *member) checkAddress(running *server) error {
	registered, configured := running.listMembers()[m.config.Name], m.config.Members[m.config.Name]
	if registered == "" || registered == configured || len(m.config.Members) == 1 {
		return nil
	}
	return fmt.Errorf("the store has member %q at %s, and --members has it at %s", m.config.Name, registered, configured)
}

// checkReachability returns nil if this voter answers at the address that the other members call.
func (m *member) checkReachability(ctx context.Context, running *server) error {
	difference := m.checkAddress(running)
	if difference == nil {
		return nil
	}
	// Both addresses may lead to this member.
	if occupant, err := m.security.FetchStatus(ctx, running.listMembers()[m.config.Name]); err == nil && occupant.Nonce == m.getStatus().Nonce {
		return nil
	}
	return fmt.Errorf("%w; restart this member while the others are ready, so that it rejoins at the new address; if one waits for this member, that takes two restarts", difference)
}
