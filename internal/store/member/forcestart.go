package member

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// forcedTermKey holds the Raft term that followed the last forced start. A log that ends in an earlier term
// may hold committed entries that the cluster has given up, and Raft cannot reconcile those.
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
	m.status.Forced = true
	return nil
}

// recordForcedStart writes forcedTermKey if this start was forced, and then withdraws the permission.
func (m *member) recordForcedStart(ctx context.Context, running *server) error {
	if !m.getStatus().Forced {
		return nil
	}
	term := strconv.FormatUint(running.Term(), 10)
	if _, err := running.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(forcedTermKey), Value: []byte(term)}); err != nil {
		return fmt.Errorf("record the forced start: %w", err)
	}
	m.logger.Warn("store started by force", "term", term)
	m.updateStatus(func(s *Status) { s.Forced = false })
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
