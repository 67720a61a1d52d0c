package member_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// serveFakePeer serves handlers, by path, on the peer address of the stopped member m. Any other path returns 503.
func (f *fixture) serveFakePeer(m *localcluster.Member, handlers map[string]http.HandlerFunc) {
	listener, err := net.Listen("tcp", m.PeerAddress)
	require.NoError(f.t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handle := handlers[r.URL.Path]; handle != nil {
			handle(w, r)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() { _ = server.Close() })
}

func newJSONHandler(result any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(result) }
}

// newRaftRequest returns a request for path on the peer port of receiver, with the headers that etcd requires.
func (f *fixture) newRaftRequest(receiver *localcluster.Member, path string, body io.Reader) *http.Request {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, "http://"+receiver.PeerAddress+path, body)
	require.NoError(f.t, err)
	request.Header.Set("X-Etcd-Cluster-ID", strconv.FormatUint(f.fetchStatus(receiver).ClusterID, 16))
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
	return request
}

func (f *fixture) postRaftMessage(receiver *localcluster.Member, message *raftpb.Message) {
	message.To = new(f.fetchStatus(receiver).MemberID)
	body, err := proto.Marshal(message)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(f.newRaftRequest(receiver, rafthttp.RaftPrefix, bytes.NewReader(body)))
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	require.Equal(f.t, http.StatusNoContent, response.StatusCode)
}

func (f *fixture) fetchLastEntry(m *localcluster.Member) (lastEntry member.LogPosition) {
	f.waitUntil(func() bool { return json.Unmarshal([]byte(f.fetchText(m, "/rsfu/last-entry")), &lastEntry) == nil })
	return lastEntry
}

func TestSnapshotIsWithheldAlthoughAnEntryCommitsDuringItsCheck(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	returning, damaged, lagging := f.listByRole()
	returningStatus, laggingStatus := f.fetchStatus(returning), f.fetchStatus(lagging)
	f.corruptServedRecord(damaged)
	lagging.Kill()
	returning.Kill()
	returningID := returningStatus.MemberID
	// Without a member id, the returning member is no target for a transfer of leadership.
	returningStatus.MemberID = 0
	f.serveFakePeer(lagging, map[string]http.HandlerFunc{
		"/rsfu/status": newJSONHandler(laggingStatus), "/rsfu/last-entry": newJSONHandler(member.LogPosition{Term: 1, Index: 1}),
	})
	f.serveFakePeer(returning, map[string]http.HandlerFunc{
		"/rsfu/status": newJSONHandler(returningStatus),
		// The answer has the damaged member's last entry. That member commits the next one before it gets the answer.
		"/rsfu/last-entry": func(w http.ResponseWriter, r *http.Request) {
			lastEntry, term := f.fetchLastEntry(damaged), f.fetchStatus(damaged).Term+1
			nextIndex := lastEntry.Index + 1
			f.postRaftMessage(damaged, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: &returningID, Term: &term, LogTerm: &lastEntry.Term, Index: &lastEntry.Index,
				Entries: []*raftpb.Entry{{Term: &term, Index: &nextIndex}}, Commit: &nextIndex,
			})
			f.waitUntil(func() bool { return f.fetchLastEntry(damaged).Index == nextIndex })
			newJSONHandler(lastEntry)(w, r)
		},
	})
	require.Contains(t, f.fetchText(damaged, "/rsfu/snapshot-check"), "also has Raft index")
}

func TestDamagedLeaderOfFiveTransfersLeadershipWithoutAComparison(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 5, "--history-retention", "1h"))
	leaderIndex, err := f.FindStoreLeader(f.ctx)
	require.NoError(t, err)
	getMember := func(offset int) *localcluster.Member { return f.Members[(leaderIndex+offset)%5] }
	intact, damaged, lagging := getMember(0), getMember(1), getMember(2)
	lagging.Pause()
	// A new leader sends no entries into the socket of a member that has not answered it.
	f.moveLeadership(intact, damaged)
	f.exceedRetainedEntries()
	f.corruptServedRecord(damaged)
	getMember(3).Kill()
	getMember(4).Kill()

	// Each commit now needs the lagging member, which needs the snapshot of the intact one.
	lagging.Resume()
	f.waitUntil(func() bool {
		leaderID := f.fetchStatus(intact).LeaderID
		return leaderID != 0 && leaderID != f.fetchStatus(damaged).MemberID
	})
	f.requireBan(lagging)
}
