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
	// saved, knownAddresses and isCorrupt belong to the goroutine of run. saved is zero while the disk is empty.
	saved          savedState
	knownAddresses map[string]bool
	// isCorrupt tells that the disk is to be erased as soon as a leader commits without this member.
	isCorrupt bool

	// server is nil while etcd is not running.
	server atomic.Pointer[server]
	mutex  sync.Mutex
	status Status
	// exclusionMutex serializes the writes of addExclusions.
	exclusionMutex sync.Mutex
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
	if len(config.Members) > 1 {
		if err := connectionSecurity.checkKeyUsage(); err != nil {
			return err
		}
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

// checkListenAddress fails for an address that cannot be bound. The member binds it only once it has caught up,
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
		m.setReadiness(fmt.Errorf("etcd is stopping: %w", err))
		running.stop()
		m.server.Store(nil)
		if errors.Is(err, errCorrupt) {
			m.isCorrupt = true
		} else if !errors.Is(err, errRemoved) && !errors.Is(err, errExcluded) {
			return err
		}
		if err := m.loadDisk(); err != nil {
			return err
		}
	}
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
		raftStatus := getRaftStatus()
		status.ClusterID, status.MemberID = uint64(running.Cluster().ID()), uint64(running.MemberID())
		status.LeaderID, status.Term, status.Members = raftStatus.Lead, raftStatus.GetTerm(), running.listMembers()
		status.WithholdsSnapshot = raftStatus.GetCommit() > 0 && running.withheldIndex.Load() == raftStatus.GetCommit()
		if status.Ready && status.LeaderID == 0 {
			status.Ready, status.Reason = false, errNoLeader.Error()
		}
	}
	return status
}
