package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/wovenleaf/rsfu/internal/platform/jsonfile"
)

// forcedTermKey holds the Raft term that followed the last forced start. The leader declares any log stale that ends
// in an earlier term.
const forcedTermKey = "rsfu/forced-term"

// ForceStart tells the member at peerAddress, and through it the others, to stop waiting for absent members.
func (s Security) ForceStart(ctx context.Context, peerAddress string) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	_, err := callPeer[struct{}](ctx, s, http.MethodPost, peerAddress, forceStartPath, nil)
	return err
}

func (m *member) forceStart() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.status.Ready {
		return fmt.Errorf("member %q is ready", m.config.Name)
	}
	if !m.status.WaitsForAbsentMembers && !m.status.Forced {
		return fmt.Errorf("member %q does not wait for absent members: %s", m.config.Name, m.status.Reason)
	}
	m.status.ForceRequested = !m.status.Forced
	return nil
}

// decideForcedStart excludes the members that are absent from v, and updates v. v was polled after the request, and
// a member that started since then waits for this decision, so no excluded member has a link.
func (m *member) decideForcedStart(v *view) error {
	present := v.maskUnusableDisks()
	present.peers = present.listAnswers()
	_, err := present.findRequiredEntry()
	switch {
	case err == nil || v.isExcluded(v.self):
	case errors.Is(err, errMembersAbsent):
		added := present.excludeAbsentMembers(m.saved.Members, present.selectFenceTerm(time.Now()))
		if v.self.Exclusions, err = m.addExclusions(added); err != nil {
			return err
		}
		v.self.Forced = true
	default:
		return err
	}
	m.updateStatus(func(s *Status) { s.ForceRequested, s.Forced = false, v.self.Forced })
	return nil
}

// addExclusions saves and then reports added. It returns all exclusions of the member.
func (m *member) addExclusions(added Exclusions) (Exclusions, error) {
	m.exclusionMutex.Lock()
	defer m.exclusionMutex.Unlock()
	saved := m.getStatus().Exclusions
	if saved.contains(added) {
		return saved, nil
	}
	merged := saved.merge(added)
	if err := jsonfile.Write(m.disk.exclusionsPath, merged); err != nil {
		return saved, fmt.Errorf("save the exclusions of a forced start: %w", err)
	}
	m.updateStatus(func(s *Status) { s.Exclusions = merged })
	return merged, nil
}

// extendExclusions applies the exclusion of this member to all members once it has rejoined as a voter. An image of a forced
// member may also hold entries that were given up, and a majority now has logs of the new history without that member.
// It needs no write, which a full store would refuse.
func (m *member) extendExclusions(ctx context.Context, running *server) error {
	saved := m.getStatus().Exclusions
	term := saved[m.config.Name]
	// running.Term is that of the last applied entry.
	if term == 0 || running.Term() < term {
		return nil
	}
	added := make(Exclusions)
	for name := range m.config.Members {
		added[name] = term
	}
	if saved.contains(added) {
		return nil
	}
	if err := running.waitUntilCurrent(ctx); err != nil {
		return err
	}
	if _, err := m.addExclusions(added); err != nil {
		return err
	}
	// A peer that misses this request copies the exclusions at its next start.
	m.sendFence(ctx, termFence{}, m.pollPeers(ctx).maskUnusableDisks())
	return nil
}

// endForcedStart withdraws the permission of a forced start once a majority follows a leader. It needs no write, which a
// full store would refuse.
func (m *member) endForcedStart(ctx context.Context, running *server) {
	if m.getStatus().Forced && running.waitUntilCurrent(ctx) == nil {
		m.logger.Warn("store started by force", "term", running.Term())
		m.updateStatus(func(s *Status) { s.Forced, s.isForcedStartUnrecorded = false, true })
	}
}

// recordForcedStart writes forcedTermKey if this start was forced.
func (m *member) recordForcedStart(ctx context.Context, running *server) error {
	if status := m.getStatus(); !status.Forced && !status.isForcedStartUnrecorded {
		return nil
	}
	term := strconv.FormatUint(running.Term(), 10)
	if _, err := running.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(forcedTermKey), Value: []byte(term)}); err != nil {
		return fmt.Errorf("record the forced start: %w", err)
	}
	m.updateStatus(func(s *Status) { s.Forced, s.isForcedStartUnrecorded = false, false })
	return nil
}

// readForcedTerm returns 0 if no start was ever forced.
func (s *server) readForcedTerm(ctx context.Context) (uint64, error) {
	response, err := s.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(forcedTermKey)})
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return strconv.ParseUint(string(response.Kvs[0].Value), 10, 64)
}
