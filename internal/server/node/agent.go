package node

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/storecall"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (n *node) sendToAgent(input cluster.Input) {
	n.agentInbox.Put(input)
}

func (n *node) watchStore() {
	n.checkStoreError(n.store.Watch(n.ctx, func(update store.Update) { n.sendToAgent(cluster.WatchResult{Update: update}) }))
}

// runAgent drives the cluster.Agent until the incarnation ends or the drain, which starts when
// drainSignal closes, is complete.
func (n *node) runAgent(drainSignal <-chan struct{}) {
	agent := cluster.New(cluster.Config{
		Node: n.self, Version: ReadVersion(), Capacity: n.config.Capacity, TicketKey: n.ticketKey, Random: securerand.New(),
	})
	rooms, standbyMedia := map[cluster.RoomID]*roomDriver{}, map[string]*forward.Room{}
	ticker := time.NewTicker(cluster.TickInterval)
	defer ticker.Stop()
	isOverloaded := false
	for !agent.CanExit() {
		select {
		case <-n.ctx.Done():
			return
		case <-drainSignal:
			drainSignal = nil
			n.logger.Info("node draining", "rooms", len(rooms))
			n.sendToAgent(cluster.Drain{Exit: true})
		case <-n.agentInbox.Ready():
		case <-ticker.C:
			if current := n.engine.IsOverloaded(); current != isOverloaded {
				isOverloaded = current
				n.logger.Info("media load changed", "overloaded", current)
				n.sendToAgent(cluster.MediaOverload{Overloaded: current})
			}
		}
		inputs := n.agentInbox.TakeAll()
		for _, effect := range agent.Step(time.Now(), inputs...) {
			n.executeAgentEffect(effect, rooms, standbyMedia)
		}
		for _, input := range inputs {
			if stopped, isStopped := input.(cluster.RoomStopped); isStopped {
				delete(rooms, stopped.Room)
			}
		}
		if status := agent.Status(); status != *n.agentStatus.Load() {
			n.setAgentStatus(status)
		}
	}
}

func (n *node) executeAgentEffect(effect cluster.Effect, rooms map[cluster.RoomID]*roomDriver, standbyMedia map[string]*forward.Room) {
	switch effect := effect.(type) {
	case cluster.StartRoom:
		if effect.Reason != store.ClaimCreate && effect.Reason != store.ClaimRebalance {
			n.gcPolicy.ReportBurst()
		}
		rooms[effect.Room] = n.startRoom(effect, standbyMedia[effect.Room.Name])
		delete(standbyMedia, effect.Room.Name)
	case cluster.OpenStandbyMedia:
		standbyMedia[effect.Room] = n.engine.OpenRoom()
		n.sendToAgent(cluster.StandbyMediaOpened{Room: effect.Room, Endpoint: getEndpoint(standbyMedia[effect.Room])})
	case cluster.UpdateStandbyMedia:
		standbyMedia[effect.Room].Update(effect.Table)
	case cluster.CloseStandbyMedia:
		standbyMedia[effect.Room].Close()
		delete(standbyMedia, effect.Room)
	case cluster.SendToRoom:
		rooms[effect.Room].deliver(effect.Input)
	case cluster.SendToClient:
		n.signaling.Send(owner.Send(effect))
	case cluster.MoveFinished:
		n.moves.deliverResult(effect)
	case cluster.SendExchangeReply:
		peer.SendExchangeReply(effect)
	case cluster.SendConfirmation:
		effect.Tag.(chan []string) <- effect.ForwardingNodes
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
		n.gcPolicy.ReportBurst()
		n.sendToAgent(cluster.ProbeResult{Incarnation: effect.Target.Incarnation, Outcome: n.peers.SendProbe(n.ctx, effect)})
	case cluster.SendExchange:
		n.sendToAgent(n.peers.SendExchange(n.ctx, effect))
	case cluster.SendWaitingReport:
		// Reports go to every node during a partition, so failures are expected. The next report repeats this one.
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
	n.agentStatus.Store(&status)
}
