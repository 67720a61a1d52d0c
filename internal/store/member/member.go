// Package member runs one member of the store: an embedded etcd, started only when that is safe.
//
// Raft assumes that a voter never forgets a vote or an acknowledged entry, and a disk that was emptied
// or restored from a copy breaks that assumption. A member therefore opens its peer port first, asks
// the others for their state, and then starts etcd in one of three ways: as a founder of a new
// cluster, as the voter that its disk describes, or as a new learner that promotes itself once it has
// caught up. docs/store.md gives the rules and their limits.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pollInterval separates the polls of other members before etcd starts, and those of etcd afterward.
	pollInterval = 100 * time.Millisecond
	// shutdownTimeout bounds the wait for etcd's goroutines, which a frozen peer can block for
	// seconds. Exiting without them is as safe as a crash.
	shutdownTimeout = 2 * time.Second
)

type member struct {
	config   Config
	security Security
	logger   *slog.Logger
	disk     *disk
	// saved and knownAddresses belong to the goroutine of run. saved is zero while the disk is empty.
	saved          savedState
	knownAddresses map[string]bool

	// server is nil while etcd is not running.
	server atomic.Pointer[server]
	mutex  sync.Mutex
	status Status
}

// Run runs the member until ctx ends, and then returns nil. A process can run only one member, and
// should exit when Run returns.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := checkListenAddress(config.ListenAddress); err != nil {
		return fmt.Errorf("client listen address %q: %w", config.ListenAddress, err)
	}
	connectionSecurity, err := LoadSecurity(config.TLSDirectory)
	if err != nil {
		return err
	}
	storage, err := openDisk(config.DataDirectory)
	if err != nil {
		return err
	}
	m := &member{
		config:         config,
		security:       connectionSecurity,
		logger:         cmp.Or(config.Logger, slog.Default()).With("member", config.Name),
		disk:           storage,
		knownAddresses: make(map[string]bool),
	}
	m.addKnownAddresses(config.Members)
	finished := make(chan error, 1)
	go func() { finished <- errors.Join(m.run(ctx), storage.lock.Close()) }()
	select {
	case err := <-finished:
		if ctx.Err() == nil {
			return err
		}
	case <-ctx.Done():
		select {
		case <-finished: //nolint:errcheck // The error of an interrupted run is no failure.
		case <-time.After(shutdownTimeout):
		}
	}
	return nil
}

// checkListenAddress fails for an address that etcd would refuse. etcd binds it only when it starts,
// which may be much later and after a membership change.
func checkListenAddress(address string) error {
	if _, err := netip.ParseAddrPort(address); err != nil {
		return fmt.Errorf("must be IP:PORT: %w", err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func (m *member) run(ctx context.Context) error {
	if err := m.loadDisk(); err != nil {
		return err
	}
	peerServer, err := m.servePeerPort()
	if err != nil {
		return err
	}
	defer peerServer.Close()
	for {
		running, err := m.startWhenSafe(ctx)
		if err != nil {
			return err
		}
		m.server.Store(running)
		err = m.superviseServer(ctx, running)
		running.stop()
		m.server.Store(nil)
		if err != nil {
			return err
		}
		m.logger.Warn("etcd stopped because a peer reported this member as removed")
		if err := m.loadDisk(); err != nil {
			return err
		}
	}
}

// superviseServer returns nil if etcd stops by itself.
func (m *member) superviseServer(ctx context.Context, running *server) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		m.requestEntry(ctx, running)
		if err := m.advancePhase(ctx, running); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-running.Server.StopNotify():
			return nil
		case err := <-running.Err():
			select {
			case <-running.Server.StoppingNotify():
				return nil
			default:
				return fmt.Errorf("serve the client port: %w", err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// requestEntry has the leader commit an entry while this member is catching up. etcd 3.7 does not
// advance its applied index when it installs a snapshot, and refuses its own proposals as "too many
// requests" until the next entry arrives, which on an idle store is never.
func (m *member) requestEntry(ctx context.Context, running *server) {
	if running.hasCaughtUp() || running.Server.AppliedIndex() >= running.Server.CommittedIndex() {
		return
	}
	if leader := running.Server.Cluster().Member(running.Server.Leader()); leader != nil {
		// After a failure the next poll repeats the request.
		_, _ = callLeader[struct{}](ctx, m.security, getPeerAddress(leader), barrierPath, m.describeApplicant())
	}
}

// advancePhase promotes a learner that has caught up, keeps a voter's manifest current, and reports
// readiness.
func (m *member) advancePhase(ctx context.Context, running *server) error {
	status := m.getStatus()
	if status.Phase == PhaseLearner {
		if !m.promoteSelf(ctx, running) {
			return nil
		}
		m.updateStatus(func(s *Status) { s.Phase = PhaseVoter })
	}
	if err := m.saveManifest(status); err != nil {
		return fmt.Errorf("write the manifest in %q: %w", m.config.DataDirectory, err)
	}
	if !status.Ready && running.hasCaughtUp() {
		m.logger.Info("store member ready", "address", m.config.AdvertisedAddress, "member_id", running.Server.MemberID().String())
		m.updateStatus(func(s *Status) { s.Ready = true })
	}
	return nil
}

// promoteSelf reports whether the learner has become a voter.
func (m *member) promoteSelf(ctx context.Context, running *server) bool {
	if !running.hasCaughtUp() {
		return false
	}
	if !running.isVoter() {
		ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
		if _, err := running.Server.PromoteMember(ctx, uint64(running.Server.MemberID())); err != nil {
			m.logger.Info("store member not promoted yet", "error", err)
		}
	}
	return running.isVoter()
}

// saveManifest writes the manifest if it is missing or a peer address has changed.
func (m *member) saveManifest(status Status) error {
	next := m.saved.manifest
	if next.Name == "" {
		changeTime, err := m.disk.createSeal()
		if err != nil {
			return err
		}
		next = manifest{
			Name: status.Name, Members: m.config.Members, Founders: status.Founders,
			TLS: m.config.TLSDirectory != "", SealChangeTime: changeTime,
		}
	}
	// A member that is being replaced is absent from status.Members, and still counts for a majority.
	next.Members = maps.Clone(next.Members)
	maps.Copy(next.Members, status.Members)
	if maps.Equal(next.Members, m.saved.Members) {
		return nil
	}
	m.saved.manifest = next
	return m.disk.writeManifest(next)
}

func (m *member) updateStatus(update func(*Status)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.status)
}

func (m *member) getStatus() Status {
	m.mutex.Lock()
	status := m.status
	m.mutex.Unlock()
	if running := m.server.Load(); running != nil {
		status.MemberID, status.LeaderID = uint64(running.Server.MemberID()), running.Server.Lead()
		status.Term, status.Members = running.Server.Term(), running.listMembers()
	}
	return status
}
