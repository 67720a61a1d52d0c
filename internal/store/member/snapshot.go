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

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const snapshotChunkSize = 1 << 20

var (
	errSnapshotObsolete = errors.New("this member has committed the index of the snapshot")
	errDamagedDeletion  = errors.New("the snapshot deletes a key that does not exist")
	errSnapshotWithheld = errors.New("the member withholds the snapshot of its damaged database, and nothing has committed since; start any absent member")
)

// admittedBody is a snapshot that ends with the error of checkMessage or admit, if any. etcd then discards it, and the leader sends
// another. admit cannot run earlier, because it may take longer than a receiver may stop reading.
type admittedBody struct {
	io.ReadCloser
	envelope     *bytes.Buffer
	checkMessage func(*raftpb.Message) error
	admit        func(path string) error
}

// Read is called only for the Raft message that precedes the database, and copies it to envelope.
func (b admittedBody) Read(buffer []byte) (int, error) {
	return io.TeeReader(b.ReadCloser, b.envelope).Read(buffer)
}

// WriteTo is called by the io.Copy with which etcd saves the database to a temporary file, before it syncs and renames that.
func (b admittedBody) WriteTo(destination io.Writer) (int64, error) {
	file, isFile := destination.(*os.File)
	if !isFile {
		return 0, fmt.Errorf("the destination of the snapshot is %T, expected *os.File", destination)
	}
	// The envelope is a length of 8 bytes and a message.
	b.envelope.Next(8)
	var message raftpb.Message
	if err := proto.Unmarshal(b.envelope.Bytes(), &message); err != nil {
		return 0, fmt.Errorf("decode the Raft message of the snapshot: %w", err)
	}
	// The check is repeated, because entries can arrive during the transfer.
	for size, isComplete := int64(0), false; ; {
		if err := b.checkMessage(&message); err != nil {
			return size, err
		}
		if isComplete {
			return size, b.admit(file.Name())
		}
		chunkSize, err := io.CopyN(file, b.ReadCloser, snapshotChunkSize)
		if size, isComplete = size+chunkSize, errors.Is(err, io.EOF); err != nil && !isComplete {
			return size, err
		}
	}
}

func (m *member) handleSnapshot(running *server, w http.ResponseWriter, r *http.Request) {
	// The listener's read timeout cancels the context 5 s after the end of the body.
	ctx := context.WithoutCancel(r.Context())
	r = r.WithContext(ctx)
	r.Body = admittedBody{
		ReadCloser: r.Body, envelope: new(bytes.Buffer),
		checkMessage: func(message *raftpb.Message) error { return running.refuseObsoleteSnapshot(ctx, message) },
		admit: func(path string) error {
			// A new learner knows no member yet, so only the request names its sender.
			err := m.admitSnapshot(ctx, r.Header.Get("X-PeerURLs"), path, running.Backend())
			if err == nil {
				running.isComparisonDue.Store(true)
			}
			return err
		},
	}
	running.handleRaft(w, r)
}

// refuseObsoleteSnapshot fails if Raft ignores the snapshot in message, as it does one that an election has caused. Raft
// still gets the message, because its answer, the commit index, makes the leader send entries again.
func (s *server) refuseObsoleteSnapshot(ctx context.Context, message *raftpb.Message) error {
	if message.GetSnapshot().GetMetadata().GetIndex() > getRaftStatus().GetCommit() {
		return nil
	}
	return errors.Join(errSnapshotObsolete, s.Process(ctx, message))
}

// admitSnapshot runs before etcd replaces database with that of the member at senderURL, which it has saved at path.
func (m *member) admitSnapshot(ctx context.Context, senderURL, path string, database backend.Backend) error {
	ctx, cancel := context.WithTimeout(ctx, 2*comparisonTimeout)
	defer cancel()
	_, address, _ := strings.Cut(senderURL, "://")
	source, err := callPeer[snapshotSource](ctx, m.security, http.MethodGet, address, snapshotCheckPath, nil)
	if err != nil {
		return fmt.Errorf("check the sender of the snapshot: %w", err)
	}
	if err := m.repairDatabaseFile(path); err != nil {
		return err
	}
	repairedCount, err := repairSnapshot(path, database)
	if err != nil {
		return fmt.Errorf("repair the snapshot: %w", err)
	}
	// A compaction can have removed the sender's damage between the transfer and its check. Its next snapshot is then intact.
	if isDamaged, err := hasDamagedDeletion(path); err != nil || isDamaged && !source.IsDamaged {
		m.logger.Warn("refused a snapshot with a damaged deletion", "sender", address, "error", err)
		return errors.Join(errDamagedDeletion, err)
	}
	if repairedCount > 0 {
		m.logger.Warn("repaired damaged records of a snapshot", "count", repairedCount, "sender", address)
	}
	if m.getStatus().Phase == PhaseVoter {
		if err := m.disk.retainDatabase(); err != nil {
			m.logger.Warn("the database that a snapshot replaces is not retained", "error", err)
		}
	}
	return m.disk.markCopy(repairedCount > 0 || source.IsRepaired)
}

// snapshotSource is the answer of a member whose snapshot may be installed.
type snapshotSource struct {
	// IsRepaired is that of databaseReport. The receiver inherits it.
	IsRepaired bool `json:"is_repaired,omitempty"`
	// IsDamaged tells that the database has damage, and that no other member has a better one.
	IsDamaged bool `json:"is_damaged,omitempty"`
}

// checkSnapshotSource fails if this member has or had damaged records, and another one may have a better database. An intact member
// must not require a linearizable read: a new leader serves none before its first commit, which may need the snapshot's receiver.
func (m *member) checkSnapshotSource(ctx context.Context, running *server) (snapshotSource, error) {
	own, err := m.scanDatabase(running, running.KV().Rev())
	if err == nil && (own.DamagedCount > 0 || own.IsRepaired) {
		if err = m.checkOtherSources(ctx, running); err != nil {
			err = fmt.Errorf("the database has %d damaged records, and is_repaired is %t: %w", own.DamagedCount, own.IsRepaired, err)
		}
	}
	if commitIndex := getRaftStatus().GetCommit(); err == nil {
		running.withheldIndex.Store(0)
	} else if running.withheldIndex.Swap(commitIndex) != commitIndex {
		m.logger.Error("store member withholds its snapshot", "error", err)
	}
	return snapshotSource{IsRepaired: own.IsRepaired, IsDamaged: own.DamagedCount > 0}, err
}

// checkOtherSources fails if another member is to send the snapshot. If that member runs, it gets the leadership.
func (m *member) checkOtherSources(ctx context.Context, running *server) error {
	var own databaseReport
	var c comparison
	poll, err := m.pollProgress(ctx, running)
	if err == nil {
		own, c, err = m.fetchComparison(ctx, running, poll)
	}
	if err == nil {
		// A member that is absent or behind keeps its records; see repairSnapshot.
		if !c.isCorrupt(own) {
			return nil
		}
		running.ensureLeaderAmong(ctx, c.listSources(own))
		return errors.New("another member has an intact database")
	}
	// A later commit index could exceed the answer of a member that is catching up.
	commitIndex := getRaftStatus().GetCommit()
	v := view{self: m.getStatus(), memberCount: max(len(m.config.Members), len(running.listMembers()))}
	statuses := fetchFromPeers[Status](ctx, m.security, m.listPeerAddresses(running), statusPath, statusTimeout)
	for address, peer := range statuses {
		peer.polledAddress = address
		v.peers = append(v.peers, peer)
	}
	if v, err = m.addLastEntries(ctx, v); err != nil {
		return err
	}
	// With five members, one that runs can have every entry although no majority can commit or compare.
	if successors := v.listSuccessors(commitIndex); len(successors) > 0 {
		running.ensureLeaderAmong(ctx, successors)
	}
	return v.checkOnlySource(commitIndex)
}

// listSuccessors returns the running voters that have the entry at commitIndex, and do not withhold their own snapshots.
func (v view) listSuccessors(commitIndex uint64) (successors []databaseReport) {
	for _, peer := range v.maskUnusableDisks().listAnswers() {
		if peer.Phase == PhaseVoter && peer.MemberID != 0 && peer.LastEntry.Index >= commitIndex && !peer.WithholdsSnapshot {
			successors = append(successors, databaseReport{MemberID: peer.MemberID})
		}
	}
	return successors
}

// checkOnlySource fails unless self is known to be the only member that has the entry at commitIndex. Damage can have changed the
// results of transactions, so a snapshot of self could lack confirmed changes, and new commits would leave that other member behind.
func (v view) checkOnlySource(commitIndex uint64) error {
	answers := v.maskUnusableDisks().listAnswers()
	// A forced start has given up the data of the absent members.
	if len(answers) < v.memberCount-1 && !v.isForced() {
		return fmt.Errorf("%d of the %d other members answered; start the others, with an empty data directory if theirs is lost, or restart the running ones and force the start", len(answers), v.memberCount-1)
	}
	for _, peer := range answers {
		if peer.LastEntry.Index >= commitIndex {
			return fmt.Errorf("member %q also has Raft index %d", peer.Name, commitIndex)
		}
	}
	return nil
}
