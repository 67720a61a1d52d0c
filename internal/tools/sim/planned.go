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
func (w *world) scheduleRollingRestart(phase time.Duration) {
	w.restartsImmediately = true
	for index := 1; time.Duration(index)*rollingRestartInterval < phase; index++ {
		w.schedule(time.Duration(index)*rollingRestartInterval, fault{world: w, host: w.hosts[index%len(w.hosts)]}.drainNode)
	}
}

// scheduleOperatorMoves moves single rooms, and drains and undrains nodes, often in mid-handover.
func (w *world) scheduleOperatorMoves(phase time.Duration) {
	for at := joinDuration; at < phase; at += w.drawDuration(0, 3*time.Second) {
		w.schedule(at, func() { drawItem(w, []func(fault){fault.moveRoom, fault.drainAndUndrain})(w.drawFault(phase)) })
	}
}

// scheduleScaleOut puts every room on the first node, and then lets the others take rooms.
func (w *world) scheduleScaleOut() {
	for _, host := range w.hosts[1:] {
		fault{world: w, host: host, duration: joinDuration + time.Second}.drainAndUndrain()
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
	request := f.buildMove(f.client.claims.Room, drawItem(f.world, []string{f.host.name, ""}))
	f.logf("operator requests %+v", request)
	for _, host := range f.hosts {
		host.node.pendingMoveCount++
		host.node.sendToAgent(request)
	}
}

// buildMove returns an attempt that has just read the store.
func (w *world) buildMove(roomName, targetName string) cluster.MoveRoom {
	ownership, _ := w.store.GetOwnership(context.Background(), roomName)
	return cluster.MoveRoom{Room: roomName, TargetName: targetName, Revision: ownership.Revision}
}

func (n *node) recordMoveResult(result cluster.MoveFinished) {
	if n.pendingMoveCount--; n.pendingMoveCount < 0 {
		failf("%s answered a move twice: %+v", n.self.Incarnation, result)
	}
	switch {
	case errors.Is(result.Err, cluster.ErrMoveFailed):
		n.world.counts["move failed"]++
	case result.Err == nil && result.Ownership.Owner != n.self:
		n.world.counts["move succeeded"]++
	}
}
