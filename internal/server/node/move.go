package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

// pendingMoves connects each cluster.MoveRoom to the caller that waits for its result.
type pendingMoves struct {
	lastRequestID atomic.Uint64
	results       sync.Map // from request id to chan cluster.MoveFinished
}

func (p *pendingMoves) deliverResult(result cluster.MoveFinished) {
	channel, _ := p.results.LoadAndDelete(result.RequestID)
	channel.(chan cluster.MoveFinished) <- result
}

// moveRoom hands one of this node's rooms over to the node targetName, or to a chosen one if that is
// empty, and waits for the result. The end of ctx does not cancel the move.
func (n *node) moveRoom(ctx context.Context, roomName, targetName string, revision int64) error {
	requestID, results := n.moves.lastRequestID.Add(1), make(chan cluster.MoveFinished, 1)
	n.moves.results.Store(requestID, results)
	n.sendToAgent(cluster.MoveRoom{RequestID: requestID, Room: roomName, TargetName: targetName, Revision: revision})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return fmt.Errorf("%w: node %q has stopped", cluster.ErrMoveFailed, n.self.Name)
	}
}
