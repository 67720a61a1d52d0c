package member

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"
)

const (
	heartbeatsPerElectionTimeout = 10
	// transferTimeout bounds the transfer of leadership at shutdown, whose target may be frozen.
	transferTimeout = 500 * time.Millisecond
)

// server is one run of the embedded etcd.
type server struct {
	*embed.Etcd
	peerHandler http.Handler
	// disconnectClients closes the client connections, whose watches would delay Etcd.Close.
	disconnectClients context.CancelFunc
	// membershipMutex serializes replaceMember.
	membershipMutex sync.Mutex
}

// newEtcdConfig returns the configuration of a member of an existing cluster. etcd reads members only
// if directory is empty.
func newEtcdConfig(config Config, directory string, members map[string]string) *embed.Config {
	etcd := embed.NewConfig()
	etcd.Name, etcd.Dir = config.Name, directory
	etcd.ListenClientUrls = toURLs(config.ListenAddress)
	etcd.AdvertiseClientUrls = toURLs(config.AdvertisedAddress)
	// The member owns the peer port, because it must answer before etcd starts.
	etcd.ListenPeerUrls = nil
	etcd.AdvertisePeerUrls = toURLs(config.Members[config.Name])
	etcd.ClusterState = embed.ClusterStateFlagExisting
	etcd.InitialCluster = formatInitialCluster(members)

	etcd.ElectionMs = uint(config.ElectionTimeout.Milliseconds())
	etcd.TickMs = etcd.ElectionMs / heartbeatsPerElectionTimeout
	etcd.AutoCompactionMode = embed.CompactorModePeriodic
	etcd.AutoCompactionRetention = config.HistoryRetention.String()
	// The strict check refuses membership changes until peers have been connected for 5 s. The
	// leader proves its majority with a commit instead (see commitBarrier).
	etcd.StrictReconfigCheck = false
	etcd.MaxLearners = len(members)
	etcd.EnableGRPCGateway = false
	etcd.LogLevel = "error"
	return etcd
}

func startServer(config *embed.Config) (*server, error) {
	clients, disconnectClients := context.WithCancel(context.Background())
	config.ServiceRegister = func(s *grpc.Server) { context.AfterFunc(clients, s.Stop) }
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		disconnectClients()
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	return &server{
		Etcd:              etcd,
		peerHandler:       etcdhttp.NewPeerHandler(etcd.GetLogger(), etcd.Server),
		disconnectClients: disconnectClients,
	}, nil
}

// stop transfers leadership first, so that a planned restart costs the cluster no election timeout.
func (s *server) stop() {
	transferred := make(chan error, 1)
	go func() { transferred <- s.Server.TryTransferLeadershipOnShutdown() }()
	select {
	case <-transferred: //nolint:errcheck // Without a transfer the others elect a leader.
	case <-time.After(transferTimeout):
	}
	s.disconnectClients()
	s.Server.HardStop()
	s.Close()
}

// listMembers maps the names of the current members to their peer addresses.
func (s *server) listMembers() map[string]string {
	members := make(map[string]string)
	for _, m := range s.Server.Cluster().Members() {
		members[m.Name] = getPeerAddress(m)
	}
	return members
}

// isVoter is valid only after hasCaughtUp: a new learner lists itself as a voter until it has applied
// the entry that added it.
func (s *server) isVoter() bool {
	self := s.Server.Cluster().Member(s.Server.MemberID())
	return self != nil && !self.IsLearner
}

// hasCaughtUp reports whether etcd has applied an entry that it proposed after it started.
func (s *server) hasCaughtUp() bool {
	select {
	case <-s.Server.ReadyNotify():
		return true
	default:
		return false
	}
}

func getPeerAddress(m *membership.Member) string {
	return strings.TrimPrefix(m.PeerURLs[0], "http://")
}

func toURLs(address string) []url.URL {
	return []url.URL{{Scheme: "http", Host: address}}
}

func formatInitialCluster(members map[string]string) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(members)) {
		entries = append(entries, name+"=http://"+members[name])
	}
	return strings.Join(entries, ",")
}
