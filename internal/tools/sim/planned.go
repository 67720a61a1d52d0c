package sim

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

// A planned run has no fault, only moves that must lose no packet.
const (
	// rollingRestartInterval lets one drain end before the next starts.
	rollingRestartInterval = 6 * time.Second
	// scaleOutDuration covers the joins and the delay after which nodes rebalance.
	scaleOutDuration = 30 * time.Second
)

// scheduleRollingRestart drains the nodes in turn.
func (sim *simulation) scheduleRollingRestart(phase time.Duration) {
	sim.restartsImmediately = true
	for index := 1; time.Duration(index)*rollingRestartInterval < phase; index++ {
		sim.schedule(time.Duration(index)*rollingRestartInterval, fault{simulation: sim, host: sim.hosts[index%len(sim.hosts)]}.drainNode)
	}
}

// scheduleOperatorMoves moves single rooms, and drains and undrains nodes, often in mid-handover.
func (sim *simulation) scheduleOperatorMoves(phase time.Duration) {
	for at := joinDuration; at < phase; at += sim.drawDuration(0, 3*time.Second) {
		sim.schedule(at, func() { drawItem(sim, []func(fault){fault.moveRoom, fault.drainAndUndrain})(sim.drawFault(phase)) })
	}
}

// scheduleScaleOut puts every room on the first node, and then lets the others take rooms.
func (sim *simulation) scheduleScaleOut() {
	for _, host := range sim.hosts[1:] {
		fault{simulation: sim, host: host, duration: joinDuration + time.Second}.drainAndUndrain()
	}
}

func (f fault) drainNode() {
	f.logf("%s drains", f.host.node.self.Incarnation)
	f.host.node.sendToAgent(cluster.Drain{Exit: true})
}

func (f fault) drainAndUndrain() {
	n := f.host.node
	f.logf("%s drains for %s", n.self.Incarnation, f.duration)
	f.apply(&n.operatorDrains)
	n.sendToAgent(cluster.Drain{})
	f.schedule(f.duration, func() { n.sendToAgent(cluster.Undrain{}) })
}

// moveRoom asks every node to move the client's room, to the fault's host or to one of its own choice.
func (f fault) moveRoom() {
	request := f.buildMove(f.client.claims.Room, drawItem(f.simulation, []string{f.host.name, ""}))
	f.logf("operator requests %+v", request)
	for _, host := range f.hosts {
		host.node.pendingMoveCount++
		host.node.sendToAgent(request)
	}
}

// buildMove returns an attempt that has just read the store.
func (sim *simulation) buildMove(roomName, targetName string) cluster.MoveRoom {
	ownership, _ := sim.store.GetOwnership(context.Background(), roomName)
	return cluster.MoveRoom{Room: roomName, TargetName: targetName, Revision: ownership.Revision}
}

func (n *node) recordMoveResult(result cluster.MoveFinished) {
	if n.pendingMoveCount--; n.pendingMoveCount < 0 {
		failf("%s answered a move twice: %+v", n.self.Incarnation, result)
	}
	switch {
	case errors.Is(result.Err, cluster.ErrMoveFailed):
		n.simulation.counts["move failed"]++
	case result.Err == nil && result.Ownership.Owner != n.self:
		n.simulation.counts["move succeeded"]++
	}
}
