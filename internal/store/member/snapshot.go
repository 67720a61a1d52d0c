package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// admittedBody is a snapshot that ends with the error of admit, if any. etcd then discards it, and the leader sends
// another. admit cannot run earlier, because it may take longer than a receiver may stop reading.
type admittedBody struct {
	io.ReadCloser
	envelope *bytes.Buffer
	admit    func(path string) error
}

// Read is called only for the Raft message that precedes the database, and copies it to envelope.
func (b admittedBody) Read(buffer []byte) (int, error) {
	return io.TeeReader(b.ReadCloser, b.envelope).Read(buffer)
}

// isSnapshotObsolete reports whether Raft ignores the snapshot in envelope, which is a length of 8 bytes and a message.
func isSnapshotObsolete(envelope []byte, commitIndex uint64) bool {
	var message raftpb.Message
	return len(envelope) > 8 && proto.Unmarshal(envelope[8:], &message) == nil && message.GetSnapshot().GetMetadata().GetIndex() <= commitIndex
}

// WriteTo is called by the io.Copy with which etcd saves the database to a temporary file, before it syncs and renames that.
func (b admittedBody) WriteTo(destination io.Writer) (int64, error) {
	file, isFile := destination.(*os.File)
	if !isFile {
		return 0, fmt.Errorf("the destination of the snapshot is %T, expected *os.File", destination)
	}
	size, err := io.Copy(file, b.ReadCloser)
	if err != nil {
		return size, err
	}
	return size, b.admit(file.Name())
}

func (m *member) handleSnapshot(running *server, w http.ResponseWriter, r *http.Request) {
	// The listener's read timeout cancels the context 5 s after the end of the body.
	r = r.WithContext(context.WithoutCancel(r.Context()))
	var envelope bytes.Buffer
	r.Body = admittedBody{r.Body, &envelope, func(path string) error { return m.admitSnapshot(running, r, envelope.Bytes(), path) }}
	running.handleRaft(w, r)
}

// admitSnapshot runs before etcd installs the leader's database from request r, which it has saved at path.
func (m *member) admitSnapshot(running *server, r *http.Request, envelope []byte, path string) error {
	ctx, cancel := context.WithTimeout(r.Context(), 2*comparisonTimeout)
	defer cancel()
	// A new learner knows no member yet, so only the request names its sender.
	_, address, _ := strings.Cut(r.Header.Get("X-PeerURLs"), "://")
	if _, err := callPeer[struct{}](ctx, m.security, http.MethodGet, address, snapshotCheckPath, nil); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("check the sender of the snapshot: %w", err)
	}
	// An election can cause a needless snapshot, which must not cost this member its vote in comparisons.
	if isSnapshotObsolete(envelope, getRaftStatus().GetCommit()) {
		return nil
	}
	repairedCount, err := repairSnapshot(path, running.Backend())
	if err != nil {
		return fmt.Errorf("repair the snapshot: %w", err)
	}
	if repairedCount > 0 {
		m.logger.Warn("repaired damaged records of a snapshot", "count", repairedCount, "sender", address)
	}
	if m.getStatus().Phase == PhaseVoter {
		if err := m.disk.retainDatabase(); err != nil {
			m.logger.Warn("the database that a snapshot replaces is not retained", "error", err)
		}
	}
	defer running.isComparisonDue.Store(true)
	return m.disk.markCopy(repairedCount > 0)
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
	// Without a majority, only the snapshot lets the store commit. A member that is absent or behind keeps
	// its records; see repairSnapshot.
	if err == nil && c.isCorrupt(own) {
		running.ensureLeaderAmong(ctx, c.listSources(own))
		return fmt.Errorf("the database has %d damaged records", own.DamagedCount)
	}
	return nil
}
