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

// mover carries out the moves that the planner decides, at their source and at their target.
type mover struct {
	*view
	host      moverHost
	planner   *planner.Planner
	load      *loadTracker
	registrar *registrar
	standbys  *standbyChooser
	reporter  *reporter
	router    *router
	takeovers *takeovers

	moves     map[string]*move // by the name of a running room
	handovers handoverBatch
	// drain is nil unless the node is draining.
	drain               *planner.Drain
	drainCommands       drainHistory
	nextClaimerSearchAt time.Duration
	claimerSearchCount  uint64
}

type moverHost interface {
	standbyHost
	pollClaimers(peer store.Node)
	reclaimRoom(running *runningRoom)
}

// move is the mover's part of handing a running room over, for a drain, a MoveRoom or rebalancing.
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

func (m *mover) handleMoveRoom(request MoveRoom) {
	result, running := MoveFinished{RequestID: request.RequestID}, m.running[request.Room]
	if running == nil {
		result.Err = fmt.Errorf("%w: node %q, room %q", ErrNotOwner, m.self.Name, request.Room)
	} else if !running.moveCommands.TryAdmit(m.getCommandClock(), running.id.Epoch, request.Revision) {
		result.Err = m.newStaleCommandError(request.Revision)
	}
	switch {
	case result.Err != nil:
	case slices.Contains(running.refusedMoveIDs, request.ReceiptID):
		// The sender of the earlier attempt may be saving its error as the result.
		result.Err = fmt.Errorf("%w: an earlier request with this idempotency key found none", ErrNoTarget)
	case m.moves[request.Room] != nil:
		result.Err = fmt.Errorf("%w to node %q, and waits until every client has connected there", ErrMoveInProgress, m.moves[request.Room].target.Name)
	case request.TargetName == m.self.Name || request.TargetName == m.self.Incarnation:
		result.Ownership = m.directory.getOwner(request.Room).Ownership
	default:
		var target *nodeEntry
		if target, result.Err = m.findMoveTarget(request.TargetName); result.Err == nil {
			m.startMove(running, target.Node, store.ClaimHandover).request = &request
			return
		}
		if excessCount := max(len(running.refusedMoveIDs)+1-maxRefusedMoves, 0); request.ReceiptID != "" {
			running.refusedMoveIDs = append(running.refusedMoveIDs[excessCount:], request.ReceiptID)
		}
	}
	m.emit(result)
}

// findMoveTarget returns the peer with the given name or incarnation or, if name is empty, the least utilized one of this region.
func (m *mover) findMoveTarget(name string) (*nodeEntry, error) {
	if name != "" {
		if target := findNode(m.peers, func(node *nodeEntry) bool { return node.Name == name || node.Incarnation == name }); target != nil {
			return target, nil
		}
		return nil, fmt.Errorf("%w: node %q is unknown, draining or not renewing its lease", ErrNoTarget, name)
	}
	if id := planner.SelectIdlestTarget(m.describeTargets()); id != "" {
		return m.directory.nodes[id], nil
	}
	return nil, fmt.Errorf("%w: no other node has spare capacity", ErrNoTarget)
}

// startMove starts a handover that takes place only if the room's clients can connect to target.
func (m *mover) startMove(running *runningRoom, target store.Node, reason store.ClaimReason) *move {
	started := &move{target: target, reason: reason, deadline: m.uptime + planner.MoveTimeout}
	// The first feed and the clients' handshakes each take that much longer with another region.
	started.deadline += 2 * m.regions.getCallDelay(m.directory.nodes[target.Incarnation])
	m.moves[running.id.Name] = started
	m.emit(SendToRoom{Room: running.id.Name, Input: replica.PrepareHandover{Target: target, Optional: true}})
	return started
}

// expireMoves cancels the moves that cannot complete. It lets a requested claim time out first.
func (m *mover) expireMoves() {
	if len(m.moves) == 0 || m.isDraining {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.moves)) {
		switch running, move := m.running[name], m.moves[name]; {
		case move.cancelReason != "":
			m.host.reclaimRoom(running)
		case m.uptime < running.claimDeadline:
		case !m.canTakeRooms(move.target.Incarnation):
			m.cancelMove(running, "is draining or not renewing its lease")
		case m.uptime >= move.deadline:
			m.cancelMove(running, fmt.Sprint("was not reached by every client, or did not claim, within ", planner.MoveTimeout))
		}
	}
}

// cancelMove cannot recall a Handover. If one was sent, the move ends with the next claim: the target's, or this node's.
func (m *mover) cancelMove(running *runningRoom, targetProblem string) {
	m.emit(SendToRoom{Room: running.id.Name, Input: replica.CancelHandover{}})
	// A RoomHandover that crosses the cancellation must request no claim.
	running.claimDeadline = m.uptime + handoverTimeout
	if running.isClaimRequested {
		m.moves[running.id.Name].cancelReason = targetProblem
		m.host.reclaimRoom(running)
		return
	}
	m.finishMove(running.id.Name, targetProblem)
}

// endMoveOfRemovedRoom takes a room that no longer runs here.
func (m *mover) endMoveOfRemovedRoom(name string) {
	if move := m.moves[name]; m.isDraining {
		m.drain.RemoveRoom(m.uptime, name, move != nil && m.directory.getOwner(name).Owner == move.target)
	}
	m.finishMove(name, "had not claimed when the room stopped or moved elsewhere")
}

// finishMove ends the room's move, if it has one. It has succeeded if the target owns the room.
func (m *mover) finishMove(name, targetProblem string) {
	move := m.moves[name]
	delete(m.moves, name)
	if move == nil || move.request == nil {
		return
	}
	entry := m.directory.getOwner(name)
	result := MoveFinished{RequestID: move.request.RequestID}
	if entry.Owner == move.target {
		result.Ownership = entry.Ownership
	} else {
		result.Err = fmt.Errorf("%w: node %q %s", ErrMoveFailed, move.target.Name, cmp.Or(move.cancelReason, targetProblem))
	}
	m.emit(result)
}
