package sim

import (
	"context"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
)

// maxSchedulingDelay lets inputs accumulate into one Step, as they do on a busy node.
const maxSchedulingDelay = 2 * time.Millisecond

// subscriptionScale makes the few simulated subscriptions heavy enough for rebalancing.
const subscriptionScale = 300

// runningRoom drives one replica.Replica.
type runningRoom struct {
	node    *node
	id      cluster.ReplicaID
	replica *replica.Replica
	inbox   []replica.Input
	table   table.Table
	// report describes table.
	report replica.Report
	// deadline is that of the last cluster.LimitForwarding.
	deadline          time.Time
	stopped           bool
	knowsFinalization bool
	// confirmedSequence is the last event in the result of any moderation that this replica has answered.
	confirmedSequence uint64
	mirror            roomMirror
}

func (n *node) startReplica(id cluster.ReplicaID) {
	running := &runningRoom{node: n, id: id, replica: replica.New(replica.Config{
		Room: id.Room, Node: n.self.Node, ResumeWindow: resumeWindow, Endpoint: simenv.BuildMediaEndpoint(n.host.mediaAddress), Random: n.simulation.forkRandom(),
		ChangeRate: replica.DefaultChangeRate, Webhooks: n.simulation.hasBackend, MovesTransports: n.simulation.moving.includesNode(n),
	})}
	n.rooms = append(n.rooms, running)
	running.startMirror()
	n.startTicker(replica.TickInterval, func() bool {
		running.step()
		return !running.stopped
	})
}

// findRoom returns the last started replica of the room, or nil.
func (n *node) findRoom(name string) *runningRoom {
	for _, running := range slices.Backward(n.rooms) {
		if running.id.Room == name {
			return running
		}
	}
	return nil
}

func (r *runningRoom) deliver(input replica.Input) {
	n := r.node
	if r.inbox = append(r.inbox, input); len(r.inbox) == 1 {
		r.scheduleStep()
	}
	if attach, isAttach := input.(replica.Attach); isAttach {
		conn := n.connections[attach.Connection]
		if conn.room = r; conn.serverClosed {
			r.deliver(replica.Detach{Connection: conn.id})
		}
	}
}

func (r *runningRoom) scheduleStep() {
	n := r.node
	n.simulation.schedule(n.simulation.drawDuration(0, maxSchedulingDelay), func() { n.execute(r.step) })
}

func (r *runningRoom) step() {
	n, inputs := r.node, r.prependStoreStatus(r.inbox)
	r.inbox = nil
	effects := r.replica.Step(n.readClock(), inputs...)
	if effects.NeedsStep {
		r.scheduleStep()
	} else if effects.NextStepDelay > 0 {
		n.simulation.schedule(effects.NextStepDelay, r.scheduleStep)
	}
	for _, read := range effects.HistoryReads {
		n.execute(func() { r.startHistoryRead(read) })
	}
	if effects.Failure != nil {
		failf("replica %v on %s failed: %v", r.id, n.self.Incarnation, effects.Failure)
	}
	if effects.Table != nil || effects.Report != nil {
		n.execute(func() { r.installTable(effects) })
	}
	n.execute(func() { r.reportToAgent(effects) })
	for _, reply := range effects.ModerationReplies {
		n.execute(func() { r.handleModerationReply(reply) })
	}
	if effects.Archive != nil {
		n.execute(func() { r.archiveWebhooks(*effects.Archive) })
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
	for _, hash := range effects.SilentSenders {
		n.reachability.RecordPacket(n.readClock(), hash)
	}
	for _, transition := range effects.Transitions {
		n.simulation.logf("%s %v: %v", n.self.Incarnation, r.id, transition)
		n.simulation.counts[string(transition.Kind)]++
		if transition.Kind == replica.TransitionTransportDiscarded && (transition.Reason != replica.ReasonNoMedia || !r.mayLackMedia(transition.Identity)) {
			failf("%s discarded the transport of %s: %s", n.self.Incarnation, transition.Identity, transition.Detail)
		}
	}
}

// mayLackMedia reports whether a current or recent fault explains that the media of identity does not arrive.
func (r *runningRoom) mayLackMedia(identity string) bool {
	const recoveryTime = 5 * time.Second
	sim := r.node.simulation
	c := sim.oracle.getRoom(r.id.Room).clients[identity]
	return c != nil && len(c.mediaPartitions) > 0 || sim.oracle.mayChangePresence && sim.now <= sim.oracle.lastFaultEnd+recoveryTime
}

func (r *runningRoom) installTable(effects replica.Effects) {
	if effects.Report != nil {
		r.report = *effects.Report
	}
	if next := effects.Table; next != nil {
		if next.Activation != r.table.Activation && next.Activation.Number > 0 {
			r.node.simulation.logf("%s activates %v", r.node.self.Incarnation, r.id)
			r.node.simulation.counts["standby activated"]++
		}
		r.checkMovedTable(*next)
		previous := r.table.Activation
		if r.table = *next; next.Activation != previous {
			r.announceActivation()
		}
	}
	r.node.simulation.oracle.checkTable(r)
	r.node.checkConfirmedRestrictions()
}

func (r *runningRoom) startWrite(write func(store.Store) error) {
	r.node.execute(func() {
		epoch := r.report.Position.Epoch
		r.node.simulation.store.call(r.node, func(target store.Store) func() {
			result := replica.WriteResult{Epoch: epoch, Err: write(target)}
			return func() { r.deliver(result) }
		})
	})
}

func (r *runningRoom) reportToAgent(effects replica.Effects) {
	if effects.Report != nil {
		scaled := *effects.Report
		scaled.Size.SubscriptionCount *= subscriptionScale
		effects.Report = &scaled
	}
	for _, input := range cluster.ListReplicaInputs(r.id, effects) {
		r.node.sendToAgent(input)
	}
	if effects.Stopped && !r.stopped {
		r.stopped = true
		r.node.sendToAgent(cluster.ReplicaStopped{Replica: r.id})
	}
}
