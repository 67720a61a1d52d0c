package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
)

// admittedBody is a snapshot that ends with the error of admit, if any. etcd then discards it, and the leader sends
// another. admit cannot run earlier, because it may take longer than a receiver may stop reading.
type admittedBody struct {
	io.ReadCloser
	admit func() error
}

func (b admittedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(b.admit(), err)
	}
	return size, err
}

func (m *member) handleSnapshot(running *server, w http.ResponseWriter, r *http.Request) {
	// The listener's read timeout cancels the context 5 s after the end of the body.
	r = r.WithContext(context.WithoutCancel(r.Context()))
	r.Body = admittedBody{r.Body, sync.OnceValue(func() error { return m.admitSnapshot(running, r) })}
	running.handleRaft(w, r)
}

// admitSnapshot runs before etcd installs the leader's database from request r.
func (m *member) admitSnapshot(running *server, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), 2*comparisonTimeout)
	defer cancel()
	// A new learner knows no member yet, so only the request names its sender.
	_, address, _ := strings.Cut(r.Header.Get("X-PeerURLs"), "://")
	if _, err := callPeer[struct{}](ctx, m.security, http.MethodGet, address, snapshotCheckPath, nil); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("check the sender of the snapshot: %w", err)
	}
	if m.getStatus().Phase == PhaseVoter {
		if err := m.disk.retainDatabase(); err != nil {
			m.logger.Warn("the database that a snapshot replaces is not retained", "error", err)
		}
	}
	defer running.isComparisonDue.Store(true)
	return m.disk.markCopy()
}

// checkSnapshotSource fails if this member has damaged records, and another one can replace them. It must
// not require a linearizable read: a new leader serves none before its first commit, which may need the snapshot's receiver.
func (m *member) checkSnapshotSource(ctx context.Context, running *server) error {
	own, err := m.scanDatabase(running, running.KV().Rev())
	if err != nil || own.DamagedCount == 0 {
		return err
	}
	var c comparison
	poll, err := m.pollProgress(ctx, running)
	if err == nil {
		own, c, err = m.fetchComparison(ctx, running, poll)
	}
	// Without a majority, only the snapshot lets the store commit. A member that is absent keeps its records.
	if err == nil && c.isCorrupt(own) {
		running.ensureLeaderAmong(ctx, c.listSources(own))
		return fmt.Errorf("the database has %d damaged records", own.DamagedCount)
	}
	return nil
}
