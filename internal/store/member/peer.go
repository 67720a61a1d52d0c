package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

var errNotRunning = errors.New("etcd is not running on this member")

// servePeerPort serves the member API, etcd's metrics and, while etcd runs, Raft.
func (m *member) servePeerPort() (*http.Server, error) {
	// etcd's listener has the I/O timeouts that Raft streams rely on.
	listener, err := rafthttp.NewListener(*m.security.toURL(m.config.PeerListenAddress), &m.security.files)
	if err != nil {
		return nil, fmt.Errorf("peer listen address %q: %w", m.config.PeerListenAddress, err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, func(w http.ResponseWriter, _ *http.Request) { writeResult(w, m.getStatus(), nil) })
	mux.Handle("POST "+verifyPath, newLeaderHandler(m, (*server).verifyDisk))
	mux.Handle("POST "+joinPath, newLeaderHandler(m, (*server).replaceMember))
	mux.Handle("POST "+barrierPath, newLeaderHandler(m, (*server).appendEntry))
	etcdhttp.HandleMetrics(mux)
	mux.HandleFunc("/", m.handleRaft)
	httpServer := &http.Server{Handler: mux}
	go func() { _ = httpServer.Serve(listener) }()
	return httpServer, nil
}

func (m *member) handleRaft(w http.ResponseWriter, r *http.Request) {
	running := m.server.Load()
	if running == nil {
		writeResult(w, nil, errNotRunning)
		return
	}
	running.peerHandler.ServeHTTP(w, r)
}

func newLeaderHandler[T any](m *member, decide func(*server, context.Context, applicant) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var a applicant
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodySize)).Decode(&a); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		if err := m.config.checkName(a.Name); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		running := m.server.Load()
		if running == nil {
			writeResult(w, nil, errNotRunning)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), leaderTimeout)
		defer cancel()
		result, err := decide(running, ctx, a)
		writeResult(w, result, err)
	}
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
			if err != nil || peer.Name == self.Name || m.config.checkName(peer.Name) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			// A replaced machine that is started again answers under the name of its successor.
			if peers[peer.Name].Phase != PhaseVoter {
				peers[peer.Name] = peer
			}
		})
	}
	requests.Wait()
	result := view{self: self}
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		result.peers = append(result.peers, peers[name])
		m.addKnownAddresses(peers[name].Members)
	}
	return result
}

func (m *member) addKnownAddresses(members map[string]string) {
	for name, address := range members {
		if name != m.config.Name {
			m.knownAddresses[address] = true
		}
	}
}
