// Package node is a server process. It connects the pure state machines, cluster.Agent and one
// replica.Replica per room, to the store, the sockets and the clock, and makes no decisions itself.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/gcpolicy"
	"github.com/wovenleaf/rsfu/internal/platform/tlsgate"
	"github.com/wovenleaf/rsfu/internal/platform/watchdog"
	"github.com/wovenleaf/rsfu/internal/server/cells"
	"github.com/wovenleaf/rsfu/internal/server/checkpoint"
	"github.com/wovenleaf/rsfu/internal/server/heartbeat"
	"github.com/wovenleaf/rsfu/internal/server/metrics"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/server/signaling"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/server/webhook/backlog"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/protocol"
)

// shutdownTimeout bounds the removal of the node's lease and the closing of its connections.
const shutdownTimeout = time.Second

// node is one incarnation.
type node struct {
	config      Config
	credentials *credentials
	metrics     *metrics.Metrics
	self        store.Node
	logger      *slog.Logger
	store       store.Store
	storeID     signaling.StoreID
	cells       *cells.Service
	engine      *forward.Engine
	signaling   *signaling.Server
	peers       *peer.Client
	mirrors     *peer.MirrorSender
	relay       *relayDriver
	heartbeats  *heartbeat.Monitor
	handshakes  *tlsgate.Gate
	webhooks    *webhook.Sender
	backlog     *backlog.Backlog
	gcPolicy    *gcpolicy.Policy
	// historyReads has maxConcurrentHistoryReads slots.
	historyReads *semaphore.Weighted
	checkpoints  *checkpoint.File

	agentInbox  *agentInbox
	agentStatus atomic.Pointer[cluster.Status]
	regions     regionLog
	moves       pendingMoves
	roomDrivers sync.Map // from room name to the latest *roomDriver

	// ctx ends when the incarnation does, after a drain or with store.ErrStoreLost as its cause.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup
}

// Run serves until ctx ends, then hands its rooms over and returns. If the store is lost, it drops
// its rooms and continues as a new incarnation.
func Run(ctx context.Context, config Config) error {
	if err := config.resolve(); err != nil {
		return err
	}
	credentials, err := loadCredentials(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go credentials.files.Run(ctx, config.Logger)
	var previous incarnationState
	if previous.checkpoints, err = checkpoint.NewFile(config.StateDirectory, config.Key, config.AdvertisedURL, config.Logger); err != nil {
		return err
	}
	for ctx.Err() == nil {
		err := runIncarnation(ctx, config, credentials, &previous)
		if errors.Is(err, store.ErrStoreLost) {
			config.Logger.Error("store lost; all rooms dropped", "error", err)
		} else if !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return nil
}

// incarnationState is what an incarnation whose store is lost passes to the next.
type incarnationState struct {
	hasRun      bool
	generation  etcdstore.Generation
	isDraining  bool
	nodes       cluster.FormerNodes
	checkpoints *checkpoint.File
}

// runIncarnation replaces previous with its own state.
func runIncarnation(ctx context.Context, config Config, credentials *credentials, previous *incarnationState) error {
	var ports ports
	defer ports.close()
	if err := ports.open(config, credentials); err != nil {
		return err
	}
	config.Media.ReportProgress, config.Media.Watchdog = ports.heartbeats.SendIfDue, &watchdog.Watchdog{}
	engine, err := forward.Start(config.Media)
	if err != nil {
		return fmt.Errorf("open the media ports: %w", err)
	}
	defer engine.Close()
	etcd, err := etcdstore.Open(ctx, etcdstore.Config{
		Endpoints: config.StoreEndpoints, ShuffleEndpoints: true, TLS: credentials.dialTLS, Logger: config.Logger, LostGeneration: previous.generation,
		PrefersNearestMember: config.Region != "",
	})
	if err != nil {
		return fmt.Errorf("open the store: %w", err)
	}
	defer etcd.Close()
	if err := previous.adoptStore(ctx, etcd); err != nil {
		return err
	}

	n, err := newNode(ctx, config, credentials, etcd, engine)
	if err != nil {
		return err
	}
	n.heartbeats, n.handshakes, n.checkpoints = ports.heartbeats, ports.handshakes, previous.checkpoints
	engine.SetRelayResolver(n.relay.resolveUfrag)
	stopServing, err := n.servePorts(ports)
	if err != nil {
		return err
	}
	defer stopServing()
	// The survivor of a lost store must continue, because it may be the only node that can report the loss.
	if !previous.hasRun {
		if err := checkClusterKey(ctx, etcd, n.peers.CheckKey); err != nil {
			n.stop(err)
			return err
		}
	}
	previous.hasRun = true
	n.tasks.Go(func() { etcd.RunCompaction(n.ctx) })
	n.tasks.Go(func() { n.reportStoreLoss(etcd) })
	go n.checkpoints.Run(n.ctx, etcd)
	n.startBacklog(etcd.GetBacklog())
	n.tasks.Go(n.watchStore)
	n.tasks.Go(func() { n.cells.Run(n.ctx) })
	n.tasks.Go(n.runWatchdog)
	n.tasks.Go(n.sampleUsage)
	n.heartbeats.ReportLateness, n.heartbeats.CountMediaPackets = n.reportLateness, n.countMediaPackets
	n.tasks.Go(func() { n.heartbeats.Run(n.ctx, n.self.Node, n.reportHealthEvent) })
	n.tasks.Go(func() { n.gcPolicy.Run(n.ctx) })
	if previous.isDraining {
		n.sendToAgent(cluster.Drain{})
	}
	n.sendToAgent(previous.nodes)
	previous.nodes = n.runAgent(ctx.Done()).ListFormerNodes()
	previous.isDraining = n.agentStatus.Load().Draining
	n.shutDown()
	return context.Cause(n.ctx)
}

func newNode(ctx context.Context, config Config, credentials *credentials, roomStore *etcdstore.Store, engine *forward.Engine) (n *node, err error) {
	n = &node{
		config: config, logger: config.Logger, credentials: credentials, engine: engine,
		self: store.Node{
			Node:    protocol.Node{Name: config.Name, Incarnation: rand.Text(), URL: config.AdvertisedURL},
			PeerURL: config.AdvertisedPeerURL,
		},
		gcPolicy:     gcpolicy.New(),
		historyReads: semaphore.NewWeighted(maxConcurrentHistoryReads),
		agentInbox:   newAgentInbox(),
	}
	n.agentStatus.Store(&cluster.Status{Capacity: config.Capacity})
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.metrics = metrics.New(n.takeSnapshot)
	n.store = n.metrics.MeasureStore(roomStore)
	if n.storeID, err = signaling.NewStoreID(config.Key, roomStore.ID()); err != nil {
		return nil, err
	}
	if n.relay, err = newRelayDriver(n); err != nil {
		return nil, err
	}
	signalingConfig := signaling.Config{
		StoreID: n.storeID, RecordMessage: n.relay.recordMessage,
		VerifyToken: refuseEarlierTokens(roomStore.GetStartTime(), roomStore.GetLossTime, credentials.verifyToken), Route: n.sendToAgent, Logger: n.logger,
		AllowedOrigins: config.AllowedOrigins, TrustedProxies: config.TrustedProxies, Limits: signaling.DefaultLimits,
	}
	if n.webhooks, err = webhook.NewSender(config.WebhookURL, config.Key); err != nil {
		return nil, err
	}
	if n.peers, err = peer.NewClient(config.Key, config.Name, string(n.storeID), credentials.dialTLS); err != nil {
		return nil, err
	}
	if err := n.joinCell(ctx, roomStore, &signalingConfig); err != nil {
		return nil, err
	}
	n.signaling, n.mirrors = signaling.NewServer(signalingConfig), peer.NewMirrorSender(n.ctx, n.peers)
	return n, nil
}

// shutDown stops the rooms that remain, and removes the lease so that they can be claimed at once.
func (n *node) shutDown() {
	n.stop(nil)
	n.tasks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if errors.Is(context.Cause(n.ctx), store.ErrStoreLost) {
		n.signaling.Shutdown(ctx, protocol.Errorf(protocol.CodeStoreLost, "cluster lost its store"))
		return
	}
	n.tasks.Go(func() { n.signaling.Shutdown(ctx, protocol.Errorf(protocol.CodeRetry, "node is stopping")) })
	if err := n.store.RemoveNode(ctx, store.Lapse{Incarnation: n.self.Incarnation, Revision: math.MaxInt64}); err != nil {
		n.logger.Warn("record not removed; the other nodes will count this one as lost", "error", err)
	}
	n.tasks.Wait()
	n.logger.Info("node stopped")
}

// checkStoreError ends the incarnation if err tells that the store was lost.
func (n *node) checkStoreError(err error) {
	if errors.Is(err, store.ErrStoreLost) {
		n.stop(err)
	}
}
