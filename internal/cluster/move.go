package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// maxRefusedMoves is the number of moves whose receipts the store keeps.
const maxRefusedMoves = store.MaxReceiptCount / 2

// The errors of a MoveFinished.
var (
	ErrNotOwner       = errors.New("node does not own the room")
	ErrNoTarget       = errors.New("no target can take the room")
	ErrMoveInProgress = errors.New("room is already moving")
	ErrMoveFailed     = errors.New("room was not handed over")
)

// move is the agent's part of handing a running room over, for a drain, a MoveRoom or rebalancing.
type move struct {
	target store.Node
	reason store.ClaimReason
	// deadline applies unless the node is draining.
	deadline time.Duration
	// request is the MoveRoom that awaits the result, if any.
	request *MoveRoom
	// cancelReason is set while a canceled move waits for the epoch that fences its target.
	cancelReason string
}

func (a *Agent) handleMoveRoom(request MoveRoom) {
	result, running := MoveFinished{RequestID: request.RequestID}, a.running[request.Room]
	if running == nil {
		result.Err = fmt.Errorf("%w: node %q, room %q", ErrNotOwner, a.self.Name, request.Room)
	} else if !running.moveCommands.TryAdmit(a.getCommandClock(), running.id.Epoch, request.Revision) {
		result.Err = a.newStaleCommandError(request.Revision)
	}
	switch {
	case result.Err != nil:
	case slices.Contains(running.refusedMoveIDs, request.ReceiptID):
		// The sender of the earlier attempt may be saving its error as the result.
		result.Err = fmt.Errorf("%w: an earlier request with this idempotency key found none", ErrNoTarget)
	case a.moves[request.Room] != nil:
		result.Err = fmt.Errorf("%w to node %q, and waits until every client has connected there", ErrMoveInProgress, a.moves[request.Room].target.Name)
	case request.TargetName == a.self.Name || request.TargetName == a.self.Incarnation:
		result.Ownership = a.directory.getOwner(request.Room).Ownership
	default:
		var target *nodeEntry
		if target, result.Err = a.findMoveTarget(request.TargetName); result.Err == nil {
			a.startMove(running, target.Node, store.ClaimHandover).request = &request
			return
		}
		if excessCount := max(len(running.refusedMoveIDs)+1-maxRefusedMoves, 0); request.ReceiptID != "" {
			running.refusedMoveIDs = append(running.refusedMoveIDs[excessCount:], request.ReceiptID)
		}
	}
	a.emit(result)
}

// findMoveTarget returns the peer with the given name or incarnation or, if name is empty, the least utilized one of this region.
func (a *Agent) findMoveTarget(name string) (*nodeEntry, error) {
	if name != "" {
		if target := findNode(a.peers, func(node *nodeEntry) bool { return node.Name == name || node.Incarnation == name }); target != nil {
			return target, nil
		}
		return nil, fmt.Errorf("%w: node %q is unknown, draining or not renewing its lease", ErrNoTarget, name)
	}
	if id := planner.SelectIdlestTarget(a.describeTargets()); id != "" {
		return a.directory.nodes[id], nil
	}
	return nil, fmt.Errorf("%w: no other node has spare capacity", ErrNoTarget)
}

// startMove starts a handover that takes place only if the room's clients can connect to target.
func (a *Agent) startMove(running *runningRoom, target store.Node, reason store.ClaimReason) *move {
	started := &move{target: target, reason: reason, deadline: a.uptime + planner.MoveTimeout}
	// The first feed and the clients' handshakes each take that much longer with another region.
	started.deadline += 2 * a.regions.getCallDelay(a.directory.nodes[target.Incarnation])
	a.moves[running.id.Name] = started
	a.emit(SendToRoom{Room: running.id.Name, Input: replica.PrepareHandover{Target: target, Optional: true}})
	return started
}

// expireMoves cancels the moves that cannot complete. It lets a requested claim time out first.
func (a *Agent) expireMoves() {
	if len(a.moves) == 0 || a.isDraining {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(a.moves)) {
		switch running, move := a.running[name], a.moves[name]; {
		case move.cancelReason != "":
			a.reclaimRoom(running)
		case a.uptime < running.claimDeadline:
		case !a.canTakeRooms(move.target.Incarnation):
			a.cancelMove(running, "is draining or not renewing its lease")
		case a.uptime >= move.deadline:
			a.cancelMove(running, fmt.Sprint("was not reached by every client, or did not claim, within ", planner.MoveTimeout))
		}
	}
}

// cancelMove cannot recall a Handover. If one was sent, the move ends with the next claim: the target's, or this node's.
func (a *Agent) cancelMove(running *runningRoom, targetProblem string) {
	a.emit(SendToRoom{Room: running.id.Name, Input: replica.CancelHandover{}})
	// A RoomHandover that crosses the cancellation must request no claim.
	running.claimDeadline = a.uptime + handoverTimeout
	if running.isClaimRequested {
		a.moves[running.id.Name].cancelReason = targetProblem
		a.reclaimRoom(running)
		return
	}
	a.finishMove(running.id.Name, targetProblem)
}

// endMoveOfRemovedRoom takes a room that no longer runs here.
func (a *Agent) endMoveOfRemovedRoom(name string) {
	if move := a.moves[name]; a.isDraining {
		a.drain.RemoveRoom(a.uptime, name, move != nil && a.directory.getOwner(name).Owner == move.target)
	}
	a.finishMove(name, "had not claimed when the room stopped or moved elsewhere")
}

// finishMove ends the room's move, if it has one. It has succeeded if the target owns the room.
func (a *Agent) finishMove(name, targetProblem string) {
	move := a.moves[name]
	delete(a.moves, name)
	if move == nil || move.request == nil {
		return
	}
	entry := a.directory.getOwner(name)
	result := MoveFinished{RequestID: move.request.RequestID}
	if entry.Owner == move.target {
		result.Ownership = entry.Ownership
	} else {
		result.Err = fmt.Errorf("%w: node %q %s", ErrMoveFailed, move.target.Name, cmp.Or(move.cancelReason, targetProblem))
	}
	a.emit(result)
}
