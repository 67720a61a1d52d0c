package node

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/storecall"
	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/platform/version"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/overload"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (n *node) sendToAgent(input cluster.Input) {
	n.agentInbox.putInput(input)
}

func (n *node) watchStore() {
	n.checkStoreError(n.store.Watch(n.ctx, func(update store.Update) {
		n.cells.RecordUpdate(update)
		n.sendToAgent(cluster.DecodeWatchUpdate(update))
	}))
}

// runAgent drives the cluster.Agent until the incarnation ends or the drain, which starts when
// drainSignal closes, is complete. It returns the stopped agent.
func (n *node) runAgent(drainSignal <-chan struct{}) *cluster.Agent {
	peerSocket := socketid.Read(n.config.PeerListenAddress)
	lock, releaseLock := socketid.AcquireLock(n.config.KeyPath, n.self.URL)
	defer releaseLock()
	peerSocket.Lock = lock
	agent := cluster.New(cluster.Config{
		Node: n.self, Host: n.config.Host, Zone: n.config.Zone, Region: n.config.Region, Version: version.Get(), Capacity: n.config.Capacity, ResumeWindow: n.config.ResumeWindow,
		LinkPacketRate: float64(n.config.LinkPacketRate), LinkBitrate: 1e6 * float64(n.config.LinkMbps), PeerSocket: peerSocket,
		MediaAddresses: n.engine.Addresses(),
	})
	ticker := time.NewTicker(cluster.TickInterval)
	defer ticker.Stop()
	isOverloaded := false
	probe := n.config.Media.Watchdog.AddProbe("agent")
	defer probe.Close()
	for !agent.CanExit() {
		select {
		case <-n.ctx.Done():
			return agent
		case <-drainSignal:
			drainSignal = nil
			n.logger.Info("node draining", "rooms", agent.Status().Rooms)
			n.sendToAgent(cluster.Drain{Exit: true})
		case <-n.agentInbox.ready:
		case <-ticker.C:
			if current := n.engine.IsOverloaded(); current != isOverloaded {
				isOverloaded = current
				n.logger.Info("media load changed", "overloaded", current)
				n.sendToAgent(cluster.MediaOverload{Overloaded: current})
			}
			if n.engine.GetOverload().Cause != overload.None {
				n.relay.recordOverload()
			}
			if n.handshakes.TakeLateness() {
				n.relay.recordLateHandshake()
				n.sendToAgent(cluster.LateHandshake{})
			}
		}
		n.heartbeats.SendIfDue()
		probe.Begin()
		start := time.Now()
		inputs, queueLength := n.agentInbox.takeInputs()
		for _, effect := range agent.Step(time.Now(), inputs...) {
			n.executeAgentEffect(effect)
		}
		for _, input := range inputs {
			if stopped, isStopped := input.(cluster.ReplicaStopped); isStopped {
				n.removeRoomDriver(stopped.Replica)
			}
		}
		probe.End()
		n.metrics.RecordAgentStep(time.Since(start), queueLength)
		if status := agent.Status(); status != *n.agentStatus.Load() {
			n.setAgentStatus(status)
		}
	}
	return agent
}

func (n *node) executeAgentEffect(effect cluster.Effect) {
	switch effect := effect.(type) {
	case cluster.RoomClaimed:
		if effect.Reason != store.ClaimCreate && effect.Reason != store.ClaimRebalance && effect.Reason != store.ClaimReturn {
			n.gcPolicy.ReportBurst()
		}
		n.logger.Info("room claimed", "room", effect.Room.Name, "epoch", effect.Room.Epoch, "reason", effect.Reason)
		n.metrics.CountClaim(effect.Reason)
	case cluster.StartReplica:
		n.startReplica(effect.Replica)
	case cluster.LimitForwarding:
		n.findRoomDriver(effect.Room).media.LimitForwarding(effect.Deadline)
	case cluster.HedgeAudio:
		n.hedgeAudio(effect)
	case cluster.SendToRoom:
		n.findRoomDriver(effect.Room).deliver(effect.Input)
	case cluster.SendToClient:
		n.signaling.Send(replica.Send(effect))
	case cluster.MoveFinished:
		n.moves.deliverResult(effect)
	case cluster.SendExchangeReply:
		peer.SendExchangeReply(effect)
	case cluster.SendFeedReply:
		effect.Reply.AcceptsMirrors = n.config.MovingTransport
		peer.SendFeedReply(effect)
	case cluster.SendConfirmation:
		effect.Tag.(chan cluster.SendConfirmation) <- effect
	case cluster.SendCommandResult:
		effect.Tag.(chan error) <- effect.Err
	case cluster.MonitorNodes:
		n.heartbeats.SetMembers(effect.Members)
		n.relay.targets.Store(new(slices.Concat(effect.Members, effect.NewOwners)))
	case cluster.RegionsChanged:
		n.regions.recordRegions(n.logger, effect.Regions)
	case cluster.PermitForwarding:
		n.engine.PermitForwardingUntil(effect.Deadline)
	default:
		n.tasks.Go(func() { n.executeAgentCall(effect) })
	}
}

// executeAgentCall carries out an effect that waits for a peer or the store.
func (n *node) executeAgentCall(effect cluster.Effect) {
	switch effect := effect.(type) {
	case cluster.SendProbe:
		if len(effect.Probe.Waiting) > 0 {
			n.gcPolicy.ReportBurst()
		}
		n.sendToAgent(n.peers.SendProbe(n.ctx, effect))
	case cluster.OpenTunnel:
		n.relay.runTunnel(effect)
	case cluster.SendExchange:
		n.sendToAgent(n.peers.SendExchange(n.ctx, effect))
	case cluster.SendFeed:
		n.sendToAgent(n.sendFeed(effect))
	case cluster.SendWaitingReport:
		// Reports are sent during a partition, so failures are expected. The next report repeats this one.
		_ = n.peers.SendWaitingReport(n.ctx, effect)
	case cluster.SendHandover:
		if err := n.peers.SendHandover(n.ctx, effect); err != nil && n.ctx.Err() == nil {
			n.logger.Warn("handover request failed", "target", effect.Target.Name, "error", err)
		}
	default:
		result, err := storecall.Execute(n.ctx, n.store, effect)
		n.checkStoreError(err)
		n.reportUnreadableRoom(result)
		if result != nil {
			n.sendToAgent(result)
		}
	}
}

func (n *node) setAgentStatus(status cluster.Status) {
	switch {
	case status.Ready == n.agentStatus.Load().Ready:
	case status.Ready:
		n.logger.Info("node ready", "url", n.self.URL, "incarnation", n.self.Incarnation, "media_addresses", n.engine.Addresses())
	default:
		n.logger.Warn("node not ready")
	}
	if status.Stalling != n.agentStatus.Load().Stalling {
		n.logger.Warn("node stability changed", "stalling", status.Stalling)
	}
	n.agentStatus.Store(&status)
}
