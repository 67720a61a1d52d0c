package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	heartbeatsPerElectionTimeout = 10
	// transferTimeout bounds the transfer of leadership at shutdown, whose target may be frozen.
	transferTimeout = 500 * time.Millisecond
)

// etcd applies writes on one goroutine, which waits during each compaction batch and during the two
// fsyncs of each database commit. journal/decisions/group-commit.md explains these values.
const (
	// Compaction scans at most 80,000 keys per second. Three times the peak load needs 34,000.
	compactionBatchLimit    = 4000
	compactionSleepInterval = 50 * time.Millisecond
	// databaseCommitInterval does not affect durability, which comes from the Raft log.
	databaseCommitInterval = 500 * time.Millisecond
)

// server is one run of etcd. It does not use embed.StartEtcd, which sends Raft messages before its caller can cut a
// link, and serves clients before its caller can verify the database.
type server struct {
	*etcdserver.EtcdServer
	peerHandler http.Handler
	security    Security
	// clientServer is nil until the client port is open.
	clientServer *grpc.Server
	// membershipMutex serializes replaceMember.
	membershipMutex sync.Mutex

	// While isRestricted is set, Raft runs only with safePeers, a set of hexadecimal member ids. See restart.go.
	isRestricted atomic.Bool
	safePeers    sync.Map
	termFence    termFence
	startTime    time.Time

	// See integrity.go. damagedCount is that of the last scan, and comparedPeerCount that of the last poll.
	isDatabaseDifferent atomic.Bool
	isComparisonDue     atomic.Bool
	damagedCount        atomic.Int64
	comparedPeerCount   int
	// withheldIndex is the commit index at which the last checkSnapshotSource failed, or 0 if it succeeded.
	withheldIndex atomic.Uint64

	// See space.go. These describe the last defragmentation.
	isLiveDataTooLarge   bool
	defragmentedRevision int64
	// exemptSize is the page overhead, in bytes, that would leave live data below maxLiveShare no room for writes.
	exemptSize atomic.Int64
}

// newEtcdConfig returns the configuration of a member of an existing cluster. etcd reads members only
// if its directory is empty.
func (m *member) newEtcdConfig(members map[string]string) etcdconfig.ServerConfig {
	peerURLs := make(types.URLsMap)
	for name, address := range members {
		peerURLs[name] = m.security.toURLs(address)
	}
	defaults := embed.NewConfig()
	return etcdconfig.ServerConfig{
		Name:               m.config.Name,
		DataDir:            m.disk.etcdDirectory,
		ClientURLs:         m.security.toURLs(m.config.AdvertisedAddress),
		PeerURLs:           m.security.toURLs(m.config.Members[m.config.Name]),
		InitialPeerURLsMap: peerURLs,
		PeerTLSInfo:        m.security.files,
		Logger:             newEtcdLogger(),

		TickMs:                  uint(m.config.ElectionTimeout.Milliseconds()) / heartbeatsPerElectionTimeout,
		ElectionTicks:           heartbeatsPerElectionTimeout,
		CompactionBatchLimit:    compactionBatchLimit,
		CompactionSleepInterval: compactionSleepInterval,
		BackendBatchInterval:    databaseCommitInterval,
		QuotaBackendBytes:       etcdQuotaFactor * cmp.Or(m.config.QuotaMiB<<20, storage.DefaultQuotaBytes),
		// The strict check refuses membership changes until peers have been connected for 5 s. The
		// leader proves its majority with a commit instead (see commitBarrier).
		StrictReconfigCheck: false,
		MaxLearners:         len(members),

		// The remaining values are etcd's defaults.
		BackendFreelistType:         "hashmap",
		PreVote:                     defaults.PreVote,
		InitialElectionTickAdvance:  defaults.InitialElectionTickAdvance,
		SnapshotCount:               defaults.SnapshotCount,
		SnapshotCatchUpEntries:      defaults.SnapshotCatchUpEntries,
		MaxSnapFiles:                embed.DefaultMaxSnapshots,
		MaxWALFiles:                 defaults.MaxWalFiles,
		MaxTxnOps:                   defaults.MaxTxnOps,
		MaxRequestBytes:             defaults.MaxRequestBytes,
		MaxConcurrentStreams:        defaults.MaxConcurrentStreams,
		AuthToken:                   defaults.AuthToken,
		BcryptCost:                  defaults.BcryptCost,
		TokenTTL:                    defaults.AuthTokenTTL,
		DowngradeCheckTime:          defaults.DowngradeCheckTime,
		WarningApplyDuration:        defaults.WarningApplyDuration,
		WarningUnaryRequestDuration: defaults.WarningUnaryRequestDuration,
		V2Deprecation:               defaults.V2DeprecationEffective(),
		ServerFeatureGate:           defaults.ServerFeatureGate,
		Metrics:                     defaults.Metrics,
	}
}

// newEtcdLogger returns a logger of errors in etcd's format, with its sampling.
func newEtcdLogger() *zap.Logger {
	config := logutil.DefaultZapLoggerConfig
	core := zapcore.NewCore(zapcore.NewJSONEncoder(config.EncoderConfig), os.Stderr, zap.ErrorLevel)
	core = zapcore.NewSamplerWithOptions(core, time.Second, config.Sampling.Initial, config.Sampling.Thereafter)
	// os.Stderr may be a queue, so an exit could lose the fatal message. A panic prints it directly.
	return zap.New(core, zap.AddCaller(), zap.WithFatalHook(zapcore.WriteThenPanic))
}

// newServer opens etcd's files. etcd sends no Raft message before Start.
func (m *member) newServer(config etcdconfig.ServerConfig) (*server, error) {
	if err := m.repairDatabaseFile(config.BackendPath()); err != nil {
		return nil, err
	}
	etcd, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	return &server{EtcdServer: etcd, peerHandler: etcdhttp.NewPeerHandler(config.Logger, etcd), security: m.security}, nil
}

func (m *member) startServer(config etcdconfig.ServerConfig) (*server, error) {
	running, err := m.newServer(config)
	if err == nil {
		running.Start()
	}
	return running, err
}

// openClientPort serves etcd's gRPC API until running stops. The returned function waits until that fails or ctx ends.
func (m *member) openClientPort(ctx context.Context, running *server) (waitForFailure func() error, err error) {
	var tlsConfig *tls.Config
	if m.config.TLSDirectory != "" {
		if tlsConfig, err = m.security.files.ServerConfig(); err != nil {
			return nil, fmt.Errorf("TLS directory %q: %w", m.config.TLSDirectory, err)
		}
	}
	listener, err := net.Listen("tcp", m.config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("client listen address %q: %w", m.config.ListenAddress, err)
	}
	running.clientServer = v3rpc.Server(running.EtcdServer, tlsConfig, running.enforceQuota,
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: embed.DefaultGRPCKeepAliveInterval, Timeout: embed.DefaultGRPCKeepAliveTimeout}),
		grpc.StaticStreamWindowSize(store.FlowControlWindowBytes), grpc.StaticConnWindowSize(store.FlowControlWindowBytes),
		grpc.ChainUnaryInterceptor(running.newRetentionInterceptor(m.config.HistoryRetention)),
		grpc.ChainStreamInterceptor(mergeWatchEvents))
	ctx, fail := context.WithCancelCause(ctx)
	go func() { fail(running.clientServer.Serve(listener)) }()
	return func() error {
		<-ctx.Done()
		return fmt.Errorf("serve the client port: %w", context.Cause(ctx))
	}, nil
}

// stop transfers leadership first, so that a planned restart costs the cluster no election timeout.
func (s *server) stop() {
	transferred := make(chan error, 1)
	go func() { transferred <- s.TryTransferLeadershipOnShutdown() }()
	select {
	case <-transferred: //nolint:errcheck // Without a transfer the others elect a leader.
	case <-time.After(transferTimeout):
	}
	if s.clientServer != nil {
		s.clientServer.Stop()
	}
	s.HardStop()
}

// listMembers maps the names of the current members to their peer addresses.
func (s *server) listMembers() map[string]string {
	members := make(map[string]string)
	for _, m := range s.Cluster().Members() {
		members[m.Name] = getPeerAddress(m)
	}
	return members
}

// isVoter is valid only after hasCaughtUp: a new learner lists itself as a voter until it has applied
// the entry that added it.
func (s *server) isVoter() bool {
	self := s.Cluster().Member(s.MemberID())
	return self != nil && !self.IsLearner
}

// hasCaughtUp reports whether etcd has applied an entry that it proposed after it started.
func (s *server) hasCaughtUp() bool {
	select {
	case <-s.ReadyNotify():
		return true
	default:
		return false
	}
}

func getPeerAddress(m *membership.Member) string {
	_, address, _ := strings.Cut(m.PeerURLs[0], "://")
	return address
}
