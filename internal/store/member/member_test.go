package member_test

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// fixture is a store of member processes that holds one room.
type fixture struct {
	*localcluster.Cluster
	t       *testing.T
	ctx     context.Context
	tls     *tls.Config
	store   *etcdstore.Store
	fence   store.Fence
	batches []store.Batch
}

func newFixture(t *testing.T, memberArguments ...string) *fixture {
	t.Parallel()
	return openFixture(t, clustertest.StartStore(t, 3, memberArguments...))
}

func openFixture(t *testing.T, cluster *localcluster.Cluster) *fixture {
	f := &fixture{Cluster: cluster, t: t}
	ctx, cancel := context.WithTimeout(t.Context(), 3*storetest.Timeout)
	t.Cleanup(cancel)
	f.ctx = ctx
	f.store = f.openStore(f.StoreEndpoints()...)
	f.fence = storetest.ClaimRoom(t, f.store, "room", 0)
	f.commitBatch()
	return f
}

func (f *fixture) openStore(endpoints ...string) *etcdstore.Store {
	s, err := etcdstore.Open(f.ctx, etcdstore.Config{Endpoints: endpoints, TLS: f.tls})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, s.Close()) })
	return s
}

func (f *fixture) commitBatch() {
	f.t.Helper()
	commit, batch := storetest.NewCommit(f.fence)
	err := f.store.Commit(f.ctx, commit)
	for errors.Is(err, context.DeadlineExceeded) && f.ctx.Err() == nil {
		err = f.store.Commit(f.ctx, commit)
	}
	require.NoError(f.t, err)
	f.batches = append(f.batches, batch)
	f.fence.NextIndex++
}

// listByRole returns the leader and the two followers.
func (f *fixture) listByRole() (leader, first, second *localcluster.Member) {
	index, err := f.FindStoreLeader(f.ctx)
	require.NoError(f.t, err)
	return f.Members[index], f.Members[(index+1)%3], f.Members[(index+2)%3]
}

func (f *fixture) fetchStatus(m *localcluster.Member) (status member.Status) {
	f.t.Helper()
	f.waitUntil(func() bool {
		var err error
		status, err = member.FetchStatus(f.ctx, m.PeerAddress)
		return err == nil
	})
	return status
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, storetest.Timeout, storetest.PollInterval)
}

func (f *fixture) startMembers(members ...*localcluster.Member) {
	f.t.Helper()
	for _, m := range members {
		require.NoError(f.t, m.Start(f.ctx))
	}
}

// launchUntilLogged starts m and waits until this run of it has logged text.
func (f *fixture) launchUntilLogged(m *localcluster.Member, text string) {
	f.t.Helper()
	countOccurrences := func() int {
		content, _ := os.ReadFile(m.LogPath)
		return strings.Count(string(content), text)
	}
	previousCount := countOccurrences()
	require.NoError(f.t, m.Launch())
	f.waitUntil(func() bool { return countOccurrences() > previousCount })
}

// requireRecovery checks that each of members becomes a voter that serves every committed batch.
func (f *fixture) requireRecovery(members ...*localcluster.Member) {
	f.t.Helper()
	for _, m := range members {
		f.waitUntil(func() bool {
			status, err := member.FetchStatus(f.ctx, m.PeerAddress)
			return err == nil && status.Ready
		})
	}
	f.commitBatch()
	for _, m := range members {
		storetest.RequireLog(f.t, f.openStore(m.Address), "room", store.Log{Batches: f.batches})
	}
}

func TestIntactMembersKeepTheirIDs(t *testing.T) {
	f := newFixture(t)
	for _, m := range f.Members {
		memberID := f.fetchStatus(m).MemberID
		storetest.StartObserver(t, f.openStore(m.Address))
		require.NoError(t, m.Terminate(f.ctx))
		f.commitBatch()
		leader, _, _ := f.listByRole()
		previousTerm := f.fetchStatus(leader).Term
		f.startMembers(m)
		require.Equal(t, memberID, f.fetchStatus(m).MemberID)
		require.Greater(t, f.fetchStatus(m).Term, previousTerm, "an acknowledgement from before the restart is still valid")
	}
	f.requireRecovery(f.Members...)
}

func TestEachMemberRejoinsAfterWipe(t *testing.T) {
	f := newFixture(t)
	for _, m := range f.Members {
		memberID := f.fetchStatus(m).MemberID
		require.NoError(t, m.Wipe())
		f.startMembers(m)
		require.NotEqual(t, memberID, f.fetchStatus(m).MemberID)
		f.commitBatch()
	}
	f.requireRecovery(f.Members...)
}

func TestRejoinFromSnapshotOfIdleStore(t *testing.T) {
	f := newFixture(t)
	// etcd keeps 5,000 entries for followers, and refuses proposals when it is that far behind.
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			for successCount := 0; successCount < 100 && f.ctx.Err() == nil; {
				if _, err := f.store.RenewLease(f.ctx, "node"); err == nil {
					successCount++
				}
			}
		})
	}
	writers.Wait()
	leader, _, _ := f.listByRole()
	require.NoError(t, leader.Wipe())
	f.commitBatch()
	f.startMembers(leader)
	f.requireRecovery(f.Members...)
}

func TestWholeClusterRestarts(t *testing.T) {
	f := newFixture(t)
	f.Members[0].Kill()
	f.commitBatch()
	f.Members[1].Kill()
	f.Members[2].Kill()
	f.startMembers(f.Members...)
	f.requireRecovery(f.Members...)
}

func TestEmptyMembersNeverCreateSecondCluster(t *testing.T) {
	f := newFixture(t)
	survivor, wiped := f.Members[0], f.Members[1:]
	survivor.Kill()
	require.NoError(t, errors.Join(wiped[0].Wipe(), wiped[1].Wipe()))
	f.launchUntilLogged(wiped[0], "needs all 3 members, and 1 answered")
	f.launchUntilLogged(wiped[1], "needs all 3 members, and 2 answered")
	f.launchUntilLogged(survivor, "restarting without a leader needs")
	for _, m := range wiped {
		require.Equal(t, member.PhaseEmpty, f.fetchStatus(m).Phase)
	}

	// Wiping the last member is the operator's way to give the store up.
	require.NoError(t, survivor.Wipe())
	f.startMembers(survivor)
	storetest.RequireLog(t, f.openStore(f.StoreEndpoints()...), "room", store.Log{})
}

func TestOldCopyRejoinsAsLearner(t *testing.T) {
	f := newFixture(t)
	_, stale, _ := f.listByRole()
	memberID := f.fetchStatus(stale).MemberID
	restoreDisk := clustertest.BackUpDisk(t, stale)
	f.requireRecovery(stale)
	restoreDisk()
	f.launchUntilLogged(stale, "as a learner")
	f.requireRecovery(f.Members...)
	require.NotEqual(t, memberID, f.fetchStatus(stale).MemberID)
}

func TestBlockLevelRollbackLosesNothing(t *testing.T) {
	f := newFixture(t)
	_, stale, _ := f.listByRole()
	memberDirectory, backupDirectory := filepath.Join(stale.DataDirectory, "rsfu-etcd", "member"), t.TempDir()
	require.NoError(t, stale.Terminate(f.ctx))
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(memberDirectory)))
	f.startMembers(stale)
	f.requireRecovery(stale)
	stale.Kill()
	for _, name := range []string{"wal", "snap"} {
		require.NoError(t, os.RemoveAll(filepath.Join(memberDirectory, name)))
		require.NoError(t, os.Rename(filepath.Join(backupDirectory, name), filepath.Join(memberDirectory, name)))
	}
	f.startMembers(stale)
	f.requireRecovery(f.Members...)
}

func TestReplacementAtNewAddress(t *testing.T) {
	f := newFixture(t)
	leader, predecessor, other := f.listByRole()
	replacement, err := f.AddReplacement(predecessor)
	require.NoError(t, err)
	f.launchUntilLogged(replacement, "is still running at "+predecessor.PeerAddress)
	predecessor.Kill()
	f.requireRecovery(leader, other, replacement)

	// The flags of the other members still name the predecessor's address.
	f.waitUntil(func() bool {
		manifest, _ := os.ReadFile(filepath.Join(other.DataDirectory, "rsfu-etcd", "member", "manifest.json"))
		return strings.Contains(string(manifest), replacement.PeerAddress)
	})
	leader.Kill()
	other.Kill()
	f.forceStart(other)
	f.requireRecovery(other, replacement)
}

func TestMemberRejoinsUnderAnotherSpellingOfItsAddress(t *testing.T) {
	f := newFixture(t)
	leader, respelled, other := f.listByRole()
	address := strings.Replace(respelled.PeerAddress, "127.0.0.1", "localhost", 1)
	respelled.Kill()
	f.replaceMembers(respelled, respelled.Name+"="+address+","+leader.Name+"="+leader.PeerAddress+","+other.Name+"="+other.PeerAddress)
	require.NoError(t, respelled.Launch())
	f.requireRecovery(f.Members...)
	require.Equal(t, address, f.fetchStatus(leader).Members[respelled.Name])
}

func TestRespelledMemberThatRestartsWithoutALeaderIsReady(t *testing.T) {
	f := newFixture(t)
	first, respelled, second := f.listByRole()
	for _, m := range f.Members {
		m.Kill()
	}
	address := strings.Replace(respelled.PeerAddress, "127.0.0.1", "localhost", 1)
	f.replaceMembers(respelled, respelled.Name+"="+address+","+first.Name+"="+first.PeerAddress+","+second.Name+"="+second.PeerAddress)
	f.launchUntilWaiting(first, respelled)
	f.startMembers(second)
	f.requireRecovery(f.Members...)
}

func TestMemberThatRestartsWithoutALeaderAtANewAddressIsNotReadyUntilItRejoins(t *testing.T) {
	f := newFixture(t)
	previous, first, second := f.listByRole()
	for _, m := range f.Members {
		m.Kill()
	}
	moved, err := f.AddReplacement(previous)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(moved.DataDirectory, os.DirFS(previous.DataDirectory)))
	// The flags of the others must name the new address, because each needs an answer from there.
	for _, m := range []*localcluster.Member{first, second} {
		f.replaceMembers(m, previous.Name+"="+moved.PeerAddress+","+first.Name+"="+first.PeerAddress+","+second.Name+"="+second.PeerAddress)
		f.launchUntilLogged(m, "restarting without a leader needs")
	}
	require.NoError(t, moved.Launch())
	f.waitUntil(func() bool {
		return strings.Contains(f.fetchStatus(moved).Reason, "restart this member while the others are ready") && f.fetchStatus(first).Ready && f.fetchStatus(second).Ready
	})
	require.False(t, f.fetchStatus(moved).Ready)

	moved.Kill()
	f.requireRecovery(first, second)
	require.NoError(t, moved.Launch())
	f.requireRecovery(first, second, moved)
	require.Equal(t, moved.PeerAddress, f.fetchStatus(first).Members[previous.Name])
}

func TestKnownIssueMembersThatAllMoveElectNoLeader(t *testing.T) {
	f := newFixture(t)
	first, second, lagging := f.listByRole()
	lagging.Kill()
	f.commitBatch()
	var movedMembers []*localcluster.Member
	var entries []string
	for _, previous := range []*localcluster.Member{lagging, first, second} {
		previous.Kill()
		moved, err := f.AddReplacement(previous)
		require.NoError(t, err)
		require.NoError(t, os.CopyFS(moved.DataDirectory, os.DirFS(previous.DataDirectory)))
		movedMembers, entries = append(movedMembers, moved), append(entries, previous.Name+"="+moved.PeerAddress)
	}
	for _, m := range movedMembers {
		f.replaceMembers(m, strings.Join(entries, ","))
		require.NoError(t, m.Launch())
	}
	f.waitUntil(func() bool {
		reason := f.fetchStatus(movedMembers[0]).Reason
		return strings.Contains(reason, "has not been elected") && strings.Contains(reason, "at "+lagging.PeerAddress+", and --members has it at")
	})
}
