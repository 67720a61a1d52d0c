package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

// socketScanInterval is the longest time for which a new peer connection lacks its timeouts.
const socketScanInterval = 500 * time.Millisecond

var errNotRunning = errors.New("etcd is not running on this member")

// servePeerPort serves the member API, etcd's metrics and, while etcd runs, Raft.
func (m *member) servePeerPort() (*http.Server, error) {
	listener, err := rafthttp.NewListener(*m.security.toURL(m.config.PeerListenAddress), &m.security.files)
	if err != nil {
		return nil, fmt.Errorf("peer listen address %q: %w", m.config.PeerListenAddress, err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, m.handleStatus)
	mux.Handle("POST "+verifyPath, newLeaderHandler(m, func(running *server, ctx context.Context, start startRequest) (diskCheck, error) {
		return running.verifyDisk(ctx, start, m.getStatus().Exclusions[start.Name])
	}))
	mux.Handle("POST "+joinPath, newLeaderHandler(m, func(running *server, ctx context.Context, start startRequest) (joinResponse, error) {
		for _, name := range start.MemberNames {
			if err := m.checkMemberName(name); err != nil {
				return joinResponse{}, fmt.Errorf("--members of %q: %w", start.Name, err)
			}
		}
		return running.replaceMember(ctx, start)
	}))
	mux.Handle("POST "+barrierPath, newLeaderHandler(m, (*server).appendEntry))
	mux.HandleFunc("POST "+forceStartPath, func(w http.ResponseWriter, _ *http.Request) { writeResult(w, struct{}{}, m.forceStart()) })
	mux.Handle("POST "+fencePath, m.requireServer(m.handleFence))
	mux.Handle("POST "+reelectionPath, m.requireServer((*server).handleReelection))
	mux.HandleFunc("GET "+lastEntryPath, m.handleLastEntry)
	mux.Handle("GET "+progressPath, m.requireServer(m.handleProgress))
	mux.Handle("GET "+reportPath, m.requireServer(m.handleReport))
	mux.Handle("GET "+snapshotCheckPath, m.requireServer(m.handleSnapshotCheck))
	mux.Handle("/metrics", m.newMetricsHandler())
	mux.Handle("POST "+rafthttp.RaftSnapshotPrefix, m.requireServer(m.handleSnapshot))
	mux.Handle("GET /members", m.requireServer((*server).handleMembers))
	mux.Handle("/", m.requireServer((*server).handleRaft))
	httpServer := &http.Server{Handler: mux}
	go func() { _ = httpServer.Serve(listener) }()
	return httpServer, nil
}

func (m *member) handleStatus(w http.ResponseWriter, _ *http.Request) {
	writeResult(w, m.getStatus(), nil)
}

// requireServer returns a handler that fails while etcd is not running.
func (m *member) requireServer(handle func(*server, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if running := m.server.Load(); running != nil {
			handle(running, w, r)
		} else {
			writeResult(w, nil, errNotRunning)
		}
	}
}

func (s *server) handleRaft(w http.ResponseWriter, r *http.Request) {
	if sender := r.Header.Get("X-Server-From"); sender != "" && !s.isLinkOpen(sender) {
		writeResult(w, nil, fmt.Errorf("the restart rule does not allow a link to member %s yet", sender))
		return
	}
	s.peerHandler.ServeHTTP(w, r)
}

// handleMembers serves only a current membership, because a joining etcd takes its id from the first peer that answers.
func (s *server) handleMembers(w http.ResponseWriter, r *http.Request) {
	if err := s.waitUntilCurrent(r.Context()); err != nil {
		writeResult(w, nil, err)
		return
	}
	s.handleRaft(w, r)
}

func (m *member) handleFence(running *server, w http.ResponseWriter, r *http.Request) {
	var request fenceRequest
	if decodeRequest(w, r, &request) {
		writeResult(w, struct{}{}, m.adoptFence(r.Context(), running, request))
	}
}

func (s *server) handleReelection(w http.ResponseWriter, r *http.Request) {
	var request reelectionRequest
	if decodeRequest(w, r, &request) {
		// Process refuses a message to another member id.
		writeResult(w, struct{}{}, s.Process(r.Context(), newReelectionMessage(request.MemberID, request.Term)))
	}
}

// decodeRequest reports whether the body of r is valid. Otherwise it has answered r.
func decodeRequest(w http.ResponseWriter, r *http.Request, request any) bool {
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodySize)).Decode(request)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return err == nil
}

func (m *member) handleLastEntry(w http.ResponseWriter, _ *http.Request) {
	lastEntry, err := readLastEntry(m.disk.walDirectory)
	writeResult(w, lastEntry, err)
}

func (m *member) handleProgress(running *server, w http.ResponseWriter, r *http.Request) {
	progress, err := running.readProgress(r.Context())
	progress.IsRepaired = m.disk.isRepaired()
	writeResult(w, progress, err)
}

func (m *member) handleSnapshotCheck(running *server, w http.ResponseWriter, r *http.Request) {
	source, err := m.checkSnapshotSource(context.WithoutCancel(r.Context()), running)
	writeResult(w, source, err)
}

func (m *member) handleReport(running *server, w http.ResponseWriter, r *http.Request) {
	revision, err := strconv.ParseInt(r.FormValue("revision"), 10, 64)
	if err != nil {
		http.Error(w, "revision: "+err.Error(), http.StatusBadRequest)
		return
	}
	report, err := m.reportDatabase(r.Context(), running, revision)
	writeResult(w, report, err)
}

func newLeaderHandler[T any](m *member, decide func(*server, context.Context, startRequest) (T, error)) http.HandlerFunc {
	return m.requireServer(func(running *server, w http.ResponseWriter, r *http.Request) {
		var start startRequest
		if !decodeRequest(w, r, &start) {
			return
		}
		if err := m.checkMemberName(start.Name); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), leaderTimeout)
		defer cancel()
		result, err := decide(running, ctx, start)
		writeResult(w, result, err)
	})
}

// checkMemberName fails unless the disk or the running etcd lists name. Config.Members counts only for an empty disk,
// because an edited flag must not add a member to a majority.
func (m *member) checkMemberName(name string) error {
	members := maps.Clone(m.getStatus().Members)
	m.mutex.Lock()
	maps.Copy(members, m.status.Members)
	m.mutex.Unlock()
	return checkName(members, name)
}

func writeResult(w http.ResponseWriter, result any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result)
}

// pollPeers asks every known address for its status. It remembers the addresses in the answers, so
// that a later call finds a member that was replaced at an address missing from the configuration.
func (m *member) pollPeers(ctx context.Context) view {
	self := m.getStatus()
	m.addKnownAddresses(self.Members)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	peers := make(map[string]Status)
	for address := range m.knownAddresses {
		requests.Go(func() {
			peer, err := m.security.FetchStatus(ctx, address)
			if err != nil || peer.Name == self.Name || m.checkMemberName(peer.Name) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			// Names are not unique: a replaced machine answers under the name of its successor.
			peer.polledAddress = address
			peers[peer.getPeerAddress()] = peer
		})
	}
	requests.Wait()
	result := view{self: self, memberCount: max(len(self.Members), len(m.saved.Members))}
	for _, address := range slices.Sorted(maps.Keys(peers)) {
		result.peers = append(result.peers, peers[address])
		m.addKnownAddresses(peers[address].Members)
	}
	return result
}

// addLastEntries returns v with the current LastEntry of each member that runs etcd.
func (m *member) addLastEntries(ctx context.Context, v view) (view, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for index := range v.peers {
		if peer := &v.peers[index]; peer.Phase == PhaseVoter || peer.Phase == PhaseLearner {
			requests.Go(func() { m.updateLastEntry(ctx, peer) })
		}
	}
	requests.Wait()
	if v.self.Phase != PhaseVoter {
		return v, nil
	}
	end, err := readLastEntry(m.disk.walDirectory)
	v.self.LastEntry, v.self.isLastEntryCurrent = end.LogPosition, true
	return v, err
}

func (m *member) updateLastEntry(ctx context.Context, peer *Status) {
	end, err := callPeer[logEnd](ctx, m.security, http.MethodGet, peer.polledAddress, lastEntryPath, nil)
	switch {
	case err == nil:
		peer.LastEntry, peer.savedTerm, peer.isLastEntryCurrent = end.LogPosition, end.SavedTerm, true
	case peer.IsLeader():
		// A leader has an entry of its own term.
		peer.LastEntry, peer.isLastEntryUnknown = LogPosition{Term: peer.Term}, true
	default:
		peer.isLastEntryUnknown = true
	}
}

// runSocketTimeouts gives each new connection between members its timeouts, until ctx ends.
func (m *member) runSocketTimeouts(ctx context.Context, running *server) {
	_, listenPort, _ := net.SplitHostPort(m.config.PeerListenAddress)
	for sleep.For(ctx, socketScanInterval) {
		peerPorts := make(map[string]bool)
		for _, address := range running.listMembers() {
			_, port, _ := net.SplitHostPort(address)
			peerPorts[port] = true
		}
		setPeerSocketTimeouts(listenPort, peerPorts)
	}
}

func (m *member) addKnownAddresses(members map[string]string) {
	for name, address := range members {
		if name != m.config.Name {
			m.knownAddresses[address] = true
		}
	}
}
