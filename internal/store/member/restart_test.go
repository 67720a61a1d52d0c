package member_test

import (
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func (f *fixture) fetchMetrics(m *localcluster.Member) string {
	return f.fetchText(m, "/metrics")
}

func (f *fixture) fetchText(m *localcluster.Member, path string) string {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, "http://"+m.PeerAddress+path, nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(text)
}

func (f *fixture) launchUntilWaiting(members ...*localcluster.Member) {
	for _, m := range members {
		require.NoError(f.t, m.Launch())
	}
	for _, m := range members {
		f.waitUntil(func() bool { return f.fetchStatus(m).WaitsForAbsentMembers })
		require.Contains(f.t, f.fetchMetrics(m), "\nrsfu_store_member_waiting 1\n")
	}
}

// forceStart launches members, which must wait for an absent one, and forces the start of the first.
func (f *fixture) forceStart(members ...*localcluster.Member) {
	f.launchUntilWaiting(members...)
	output, err := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), "store", "force-start", members[0].PeerAddress).CombinedOutput()
	require.NoError(f.t, err, string(output))
	require.Contains(f.t, string(output), "loses acknowledged changes")
}

// readFiles returns the contents, by path, of etcd's files that match pattern.
func (f *fixture) readFiles(m *localcluster.Member, pattern string) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(m.DataDirectory, "rsfu-etcd", "member", pattern))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	contents := make(map[string][]byte)
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		require.NoError(f.t, err)
	}
	return contents
}

// loseLastBatch commits a batch without lagging, kills every member, and rolls back in place the files of stale
// that match pattern. Only intact then has that batch in its log.
func (f *fixture) loseLastBatch(pattern string) (intact, stale, lagging *localcluster.Member) {
	intact, stale, lagging = f.listByRole()
	require.NoError(f.t, stale.Terminate(f.ctx))
	image := f.readFiles(stale, pattern)
	f.startMembers(stale)
	lagging.Kill()
	f.commitBatch()
	intact.Kill()
	stale.Kill()
	for path, content := range image {
		if filepath.Ext(path) == ".wal" {
			// Records are aligned to 8 bytes, and preallocated zeros follow them.
			content = content[:(len(bytes.TrimRight(content, "\x00"))+15)&^7]
		}
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
	}
	return intact, stale, lagging
}

func TestOldDiskDoesNotElectLaggingMember(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"rollback in place": "*/*", "truncated log": "wal/*.wal"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			intact, stale, lagging := f.loseLastBatch(pattern)
			f.launchUntilWaiting(stale, lagging)
			_, err := f.store.ReadLog(f.ctx, "room")
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, member.PhaseWaiting, f.fetchStatus(stale).Phase)

			f.startMembers(intact)
			f.requireRecovery(f.Members...)
		})
	}
}

// appendArguments applies to the later starts of m.
func (f *fixture) appendArguments(m *localcluster.Member, arguments string) {
	f.rewriteArguments(m, `set -- "$@" `+arguments)
}

// replaceMembers sets --members for the later starts of m.
func (f *fixture) replaceMembers(m *localcluster.Member, members string) {
	f.rewriteArguments(m, `for next; do shift; [ "$previous" != --members ] || next=`+members+`; previous=$next; set -- "$@" "$next"; done`)
}

func (f *fixture) rewriteArguments(m *localcluster.Member, shellCommand string) {
	script := filepath.Join(f.t.TempDir(), "rsfu")
	require.NoError(f.t, os.WriteFile(script, []byte("#!/bin/sh\n"+shellCommand+"\nexec '"+clustertest.BuildBinary(f.t)+"' \"$@\"\n"), 0o700))
	m.SetBinary(script)
}

// The intact member answers but would not campaign for 50 s, so the other two have time to elect each other.
func TestOnlyTheMostAdvancedLogCanLead(t *testing.T) {
	f := newFixture(t)
	intact, stale, lagging := f.loseLastBatch("*/*")
	f.appendArguments(intact, "--election-timeout 50s")
	f.launchUntilWaiting(stale, lagging)
	require.NoError(t, intact.Launch())
	f.waitUntil(func() bool { return f.fetchStatus(stale).MemberID != 0 && f.fetchStatus(lagging).MemberID != 0 })
	intact.Kill()
	_, err := f.store.ReadLog(f.ctx, "room")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, f.fetchStatus(lagging).LeaderID)

	intact.SetBinary(clustertest.BuildBinary(t))
	f.startMembers(intact)
	f.requireRecovery(f.Members...)
}

func TestForcedStartWithIntactDisksLosesNothing(t *testing.T) {
	f := newFixture(t)
	require.Error(t, member.Security{}.ForceStart(f.ctx, f.Members[0].PeerAddress))
	for _, m := range f.Members {
		m.Kill()
	}
	f.forceStart(f.Members[:2]...)
	f.requireRecovery(f.Members[:2]...)

	// The permission covers one start.
	f.Members[1].Kill()
	f.launchUntilWaiting(f.Members[1])
}

func TestAbsentMemberAdoptsTheHistoryOfForcedStart(t *testing.T) {
	f := newFixture(t)
	intact, stale, lagging := f.loseLastBatch("*/*")
	f.forceStart(stale, lagging)
	f.batches, f.store = f.batches[:len(f.batches)-1], f.openStore(f.StoreEndpoints()...)
	f.fence.NextIndex--
	f.requireRecovery(stale, lagging)
	f.launchUntilLogged(intact, "before the forced start")
	f.requireRecovery(f.Members...)
}

func TestFiveMembersRestartWithoutAnAbsentOne(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 5))
	remaining := f.Members[1:]
	f.Members[0].Kill()
	f.Members[1].Kill()
	f.commitBatch()
	f.startMembers(f.Members[1])
	f.requireRecovery(remaining...)
	for _, m := range remaining {
		m.Kill()
	}
	f.startMembers(remaining...)
	f.requireRecovery(remaining...)
	require.NoError(t, f.Members[0].Wipe())
	f.startMembers(f.Members[0])
	f.requireRecovery(f.Members...)
}

func TestRestartBesideWipedMember(t *testing.T) {
	f := newFixture(t)
	f.Members[0].Kill()
	require.NoError(t, f.Members[1].Wipe())
	require.NoError(t, f.Members[1].Launch())
	f.startMembers(f.Members[0])
	f.requireRecovery(f.Members...)
}

func TestMemberRestartsBesideCutLink(t *testing.T) {
	t.Parallel()
	// Each member is behind a proxy that refuses the Raft requests of the sender stored under its address.
	var blockedSenders sync.Map
	proxies := make(map[string]*httptest.Server)
	routeMember := func(address string) (string, error) {
		relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		relay.ErrorLog = log.New(io.Discard, "", 0)
		proxies[address] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if sender, _ := blockedSenders.Load(address); sender == r.Header.Get("X-Server-From") {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				relay.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(proxies[address].Close)
		return proxies[address].Listener.Addr().String(), nil
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 3, RouteMember: routeMember,
	})
	require.NoError(t, err)
	defer cluster.Close()
	f := openFixture(t, cluster)
	leader, cut, restarted := f.listByRole()
	for receiver, sender := range map[*localcluster.Member]*localcluster.Member{leader: cut, cut: leader} {
		blockedSenders.Store(receiver.PeerAddress, strconv.FormatUint(f.fetchStatus(sender).MemberID, 16))
		proxies[receiver.PeerAddress].CloseClientConnections()
	}
	f.commitBatch()
	f.waitUntil(func() bool { return !f.fetchStatus(cut).Ready })
	restarted.Kill()
	f.startMembers(restarted)
	f.requireRecovery(restarted)
}

func TestReplacedMachineStopsWhileItsSuccessorIsDown(t *testing.T) {
	t.Parallel()
	// clustertest would fail the test for the exit that it expects.
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 3})
	require.NoError(t, err)
	defer cluster.Close()
	f := openFixture(t, cluster)
	leader, predecessor, other := f.listByRole()
	successor, err := f.AddReplacement(predecessor)
	require.NoError(t, err)
	predecessor.Kill()
	f.startMembers(successor)
	memberID := f.fetchStatus(successor).MemberID

	successor.Kill()
	require.ErrorContains(t, predecessor.Start(f.ctx), "was replaced by the machine at "+successor.PeerAddress)
	f.startMembers(successor)
	require.Equal(t, memberID, f.fetchStatus(successor).MemberID)
	f.requireRecovery(leader, other, successor)
}
