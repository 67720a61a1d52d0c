package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/server/admin"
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

// moveRoom executes command.Move for one of this node's rooms, and waits for the result. The end of ctx does not cancel the move.
func (n *node) moveRoom(ctx context.Context, command admin.Command) error {
	requestID, results := n.moves.lastRequestID.Add(1), make(chan cluster.MoveFinished, 1)
	n.moves.results.Store(requestID, results)
	n.sendToAgent(cluster.MoveRoom{RequestID: requestID, Room: command.Room, TargetName: command.Move.Node, Revision: command.Revision, ReceiptID: command.ReceiptID})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return fmt.Errorf("%w: node %q has stopped", cluster.ErrMoveFailed, n.self.Name)
	}
}
