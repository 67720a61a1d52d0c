package sim

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/store"
)

// maxSchedulingDelay lets inputs accumulate into one Step, as they do on a busy node.
const maxSchedulingDelay = 2 * time.Millisecond

// subscriptionScale makes the few simulated subscriptions heavy enough for rebalancing.
const subscriptionScale = 300

var (
	fingerprint   = "sha-256 " + strings.Repeat("AB:", 31) + "AB"
	mediaEndpoint = owner.MediaEndpoint{Fingerprint: fingerprint, Candidates: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7900")}}
)

// runningRoom drives one owner.Owner.
type runningRoom struct {
	node    *node
	id      cluster.RoomID
	owner   *owner.Owner
	inbox   []owner.Input
	table   table.Table
	stopped bool
	// confirmedSequence is the last event in the result of any moderation that this owner has answered.
	confirmedSequence uint64
	// reportedSize is the size that the agent knows.
	reportedSize owner.Size
}

func (n *node) startRoom(start cluster.StartRoom) {
	n.world.logf("%s claims %v: %s", n.self.Incarnation, start.Room, start.Reason)
	n.world.counts["claim: "+string(start.Reason)]++
	n.world.counts["standby promoted"] += len(start.Standbys)
	if start.Planned {
		n.world.counts["planned claim: "+string(start.Reason)]++
	}
	restored, err := room.Restore(start.Log)
	if err != nil {
		failf("claimed log of %v does not restore: %v", start.Room, err)
	}
	running := &runningRoom{node: n, id: start.Room, owner: owner.New(owner.Config{
		Room: start.Room.Name, Epoch: start.Room.Epoch, Node: n.self.Node, ResumeWindow: resumeWindow,
		Endpoint: mediaEndpoint, Standbys: start.Standbys, Planned: start.Planned, Random: n.world.forkRandom(),
		ChangeRate: owner.DefaultChangeRate, Webhooks: n.world.hasBackend,
	}, restored)}
	running.table = n.standbyTables[start.Room.Name]
	delete(n.standbyTables, start.Room.Name)
	n.rooms = append(n.rooms, running)
	n.startTicker(owner.TickInterval, func() bool {
		running.step()
		return !running.stopped
	})
}

func (n *node) findRoom(id cluster.RoomID) *runningRoom {
	return n.rooms[slices.IndexFunc(n.rooms, func(running *runningRoom) bool { return running.id == id })]
}

func (r *runningRoom) deliver(input owner.Input) {
	n := r.node
	if r.inbox = append(r.inbox, input); len(r.inbox) == 1 {
		r.scheduleStep()
	}
	if attach, isAttach := input.(owner.Attach); isAttach {
		conn := n.connections[attach.Connection]
		if conn.room = r; conn.serverClosed {
			r.deliver(owner.Detach{Connection: conn.id})
		}
	}
}

func (r *runningRoom) scheduleStep() {
	n := r.node
	n.world.schedule(n.world.drawDuration(0, maxSchedulingDelay), func() { n.execute(r.step) })
}

func (r *runningRoom) step() {
	n, inputs := r.node, r.inbox
	r.inbox = nil
	effects := r.owner.Step(n.readClock(), inputs...)
	if effects.NeedsStep {
		r.scheduleStep()
	}
	if effects.Table != nil {
		n.execute(func() {
			r.table = *effects.Table
			n.world.oracle.checkTable(r)
			n.checkConfirmedRestrictions()
		})
	}
	for _, reply := range effects.ModerationReplies {
		n.execute(func() { r.handleModerationReply(reply) })
	}
	if effects.Delivery != nil {
		n.execute(func() { r.sendWebhook(*effects.Delivery) })
	}
	if effects.Commit != nil {
		r.startWrite(func(target store.Store) error { return target.Commit(context.Background(), *effects.Commit) })
	}
	if effects.Release != nil {
		r.startWrite(func(target store.Store) error { return target.ReleaseRoom(context.Background(), *effects.Release) })
	}
	if effects.Delete != nil {
		r.startWrite(func(target store.Store) error { return target.DeleteRoom(context.Background(), *effects.Delete) })
	}
	for _, send := range effects.Sends {
		n.execute(func() { n.connections[send.Connection].sendToClient(send.Message) })
	}
	for _, transition := range effects.Transitions {
		n.world.logf("%s %v: %v", n.self.Incarnation, r.id, transition)
		n.world.counts[string(transition.Kind)]++
		if transition.Kind == owner.TransitionTransportDiscarded {
			failf("%s discarded the transport of %s: %s", n.self.Incarnation, transition.Identity, transition.Detail)
		}
	}
	r.reportToAgent(effects)
}

func (r *runningRoom) startWrite(write func(store.Store) error) {
	r.node.execute(func() {
		r.node.world.store.call(r.node, func(target store.Store) func() {
			result := owner.WriteResult{Err: write(target)}
			return func() { r.deliver(result) }
		})
	})
}

func (r *runningRoom) reportToAgent(effects owner.Effects) {
	if effects.Handover != nil {
		r.node.sendToAgent(cluster.RoomPrepared{Room: r.id, Target: *effects.Handover})
	}
	if size := r.owner.Size(); size != r.reportedSize {
		r.reportedSize = size
		size.SubscriptionCount *= subscriptionScale
		r.node.sendToAgent(cluster.RoomSize{Room: r.id, Size: size})
	}
	if effects.ForwardingStopped {
		r.node.sendToAgent(cluster.ForwardingStopped{Room: r.id})
	}
	if effects.Stopped && !r.stopped {
		r.stopped = true
		r.node.sendToAgent(cluster.RoomStopped{Room: r.id})
	}
}
