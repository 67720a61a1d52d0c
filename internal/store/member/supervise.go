package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store/compactor"
)

var (
	errRemoved    = errors.New("a peer reported this member as removed")
	errCatchingUp = errors.New("the member has not caught up with a leader")
)

// superviseServer takes a started etcd to readiness and keeps it there. It returns the reason to stop etcd.
func (m *member) superviseServer(ctx context.Context, running *server) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		select {
		case <-running.StoppingNotify():
			return errRemoved
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	tasks.Go(func() error { m.runSocketTimeouts(ctx, running); return nil })
	tasks.Go(func() error {
		if err := m.catchUp(ctx, running); err != nil {
			return err
		}
		tasks.Go(func() error { running.resolveSplitVotes(ctx); return nil })
		if err := m.verifyDatabase(ctx, running); err != nil {
			return err
		}
		running.restoreExemptSize()
		history := compactor.Compactor{Server: running, ErrCompacted: mvcc.ErrCompacted, Interval: m.config.HistoryRetention, Logger: m.logger}
		go history.Run(ctx) // Only stopping etcd interrupts the wait for a compaction.
		tasks.Go(func() error { m.runSpaceRecovery(ctx, running); return nil })
		tasks.Go(func() error { return m.runHashChecks(ctx, running) })
		waitForFailure, err := m.openClientPort(ctx, running)
		if err != nil {
			return err
		}
		tasks.Go(waitForFailure)
		return m.runHealthChecks(ctx, running)
	})
	return tasks.Wait()
}

// catchUp returns when the member is a voter that has applied an entry proposed after its start.
func (m *member) catchUp(ctx context.Context, running *server) error {
	wasLearner := m.getStatus().Phase == PhaseLearner
	for {
		if m.getStatus().Phase == PhaseLearner && m.promoteSelf(ctx, running) {
			m.updateStatus(func(s *Status) { s.Phase = PhaseVoter })
		}
		if m.getStatus().Phase == PhaseVoter {
			if err := m.saveManifest(); err != nil {
				return err
			}
			// etcd syncs the commit index only with a later entry. Until then, a crash makes this member a learner again.
			if running.hasCaughtUp() && (!wasLearner || running.commitEntry(ctx) == nil) {
				m.updateStatus(func(s *Status) { s.WaitsForAbsentMembers, s.ForceRequested = false, false })
				running.openAllLinks()
				return nil
			}
		}
		reason := errCatchingUp
		if m.getStatus().WithholdsSnapshot {
			reason = errSnapshotWithheld
		}
		if running.isRestricted.Load() {
			if err := m.openSafeLinks(ctx, running); errors.Is(err, errExcluded) {
				return err
			} else if err != nil {
				reason = err
			}
		}
		if err := m.checkAddress(running); err != nil {
			reason = fmt.Errorf("%w; %w", reason, err)
		}
		m.setReadiness(reason)
		m.requestEntry(ctx, running)
		if !sleep.For(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// runHealthChecks keeps the readiness and the manifest of a voter current until ctx ends.
func (m *member) runHealthChecks(ctx context.Context, running *server) error {
	addressError := m.checkAddress(running)
	for {
		m.endForcedStart(ctx, running)
		if addressError != nil {
			addressError = m.checkReachability(ctx, running)
		}
		reason := running.checkHealth(ctx)
		if m.getStatus().WithholdsSnapshot {
			reason = errSnapshotWithheld
		}
		if reason == nil {
			reason = m.recordForcedStart(ctx, running)
		}
		if err := m.extendExclusions(ctx, running); reason == nil {
			reason = err
		}
		if reason == nil && running.isDatabaseDifferent.Load() {
			reason = errDatabasesDiffer
		}
		m.setReadiness(cmp.Or(reason, addressError))
		if err := m.saveManifest(); err != nil {
			return err
		}
		if !sleep.For(ctx, healthCheckInterval) {
			return ctx.Err()
		}
	}
}

// requestEntry has the leader commit an entry while this member is catching up. etcd 3.7 does not
// advance its applied index when it installs a snapshot, and refuses its own proposals as "too many
// requests" until the next entry arrives, which on an idle store is never.
func (m *member) requestEntry(ctx context.Context, running *server) {
	if running.hasCaughtUp() || running.AppliedIndex() >= running.CommittedIndex() {
		return
	}
	if leader := running.Cluster().Member(running.Leader()); leader != nil {
		// After a failure the next poll repeats the request.
		_, _ = callLeader[struct{}](ctx, m.security, getPeerAddress(leader), barrierPath, m.buildStartRequest())
	}
}

// promoteSelf reports whether the learner has become a voter.
func (m *member) promoteSelf(ctx context.Context, running *server) bool {
	if !running.hasCaughtUp() {
		return false
	}
	if !running.isVoter() {
		ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
		if _, err := running.PromoteMember(ctx, uint64(running.MemberID())); err != nil {
			m.logger.Info("store member not promoted yet", "error", err)
		}
	}
	return running.isVoter()
}

// saveManifest writes the manifest if it is missing or a peer address has changed.
func (m *member) saveManifest() error {
	status, next := m.getStatus(), m.saved.manifest
	if next.Name == "" {
		next = manifest{Name: status.Name, Members: m.config.Members, InitialNonces: status.InitialNonces, TLS: m.config.TLSDirectory != ""}
	}
	// A member that is being replaced is absent from status.Members, and still counts for a majority.
	next.Members = maps.Clone(next.Members)
	maps.Copy(next.Members, status.Members)
	if maps.Equal(next.Members, m.saved.Members) {
		return nil
	}
	m.saved.manifest = next
	if err := m.disk.writeManifest(&m.saved.manifest); err != nil {
		return fmt.Errorf("write the manifest in %q: %w", m.config.DataDirectory, err)
	}
	return nil
}
