package member

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	heartbeatsPerElectionTimeout = 10
	// transferTimeout bounds the transfer of leadership at shutdown, whose target may be frozen.
	transferTimeout = 500 * time.Millisecond
)

// etcd applies writes on one goroutine, which waits during each compaction batch and during the two
// fsyncs of each database commit. journal/group-commit.md explains these values.
const (
	// Compaction scans at most 80,000 keys per second. Three times the peak load needs 34,000.
	compactionBatchLimit    = 4000
	compactionSleepInterval = 50 * time.Millisecond
	// databaseCommitInterval does not affect durability, which comes from the Raft log.
	databaseCommitInterval = 500 * time.Millisecond
)

// server is one run of the embedded etcd.
type server struct {
	*embed.Etcd
	peerHandler http.Handler
	security    Security
	// disconnectClients closes the client connections, whose watches would delay Etcd.Close.
	disconnectClients context.CancelFunc
	// membershipMutex serializes replaceMember.
	membershipMutex sync.Mutex
}

// newEtcdConfig returns the configuration of a member of an existing cluster. etcd reads members only
// if its directory is empty.
func (m *member) newEtcdConfig(members map[string]string) *embed.Config {
	config := m.config
	etcd := embed.NewConfig()
	etcd.Name, etcd.Dir = config.Name, m.disk.etcdDirectory
	etcd.ListenClientUrls = m.security.toURLs(config.ListenAddress)
	etcd.AdvertiseClientUrls = m.security.toURLs(config.AdvertisedAddress)
	// The member owns the peer port, because it must answer before etcd starts.
	etcd.ListenPeerUrls = nil
	etcd.AdvertisePeerUrls = m.security.toURLs(config.Members[config.Name])
	etcd.ClusterState = embed.ClusterStateFlagExisting
	etcd.InitialCluster = m.formatInitialCluster(members)
	etcd.ClientTLSInfo, etcd.PeerTLSInfo = m.security.files, m.security.files
	if config.TLSDirectory != "" {
		// If one TLS port carries both HTTP and gRPC, etcd serves gRPC through net/http, which has
		// no gRPC keepalives and which etcd warns against. This moves HTTP to an unused port.
		etcd.ListenClientHttpUrls = m.security.toURLs("127.0.0.1:0")
	}

	etcd.ElectionMs = uint(config.ElectionTimeout.Milliseconds())
	etcd.TickMs = etcd.ElectionMs / heartbeatsPerElectionTimeout
	etcd.AutoCompactionMode = embed.CompactorModePeriodic
	etcd.AutoCompactionRetention = config.HistoryRetention.String()
	etcd.CompactionBatchLimit, etcd.CompactionSleepInterval = compactionBatchLimit, compactionSleepInterval
	etcd.BackendBatchInterval = databaseCommitInterval
	etcd.QuotaBackendBytes = config.QuotaMiB << 20
	// The strict check refuses membership changes until peers have been connected for 5 s. The
	// leader proves its majority with a commit instead (see commitBarrier).
	etcd.StrictReconfigCheck = false
	etcd.MaxLearners = len(members)
	etcd.EnableGRPCGateway = false
	etcd.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.StaticStreamWindowSize(store.FlowControlWindowBytes), grpc.StaticConnWindowSize(store.FlowControlWindowBytes),
		grpc.ChainStreamInterceptor(mergeWatchEvents),
	}
	etcd.LogLevel = "error"
	return etcd
}

func (m *member) startServer(config *embed.Config) (*server, error) {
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
		security:          m.security,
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
	_, address, _ := strings.Cut(m.PeerURLs[0], "://")
	return address
}

func (m *member) formatInitialCluster(members map[string]string) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(members)) {
		entries = append(entries, name+"="+m.security.toURL(members[name]).String())
	}
	return strings.Join(entries, ",")
}
