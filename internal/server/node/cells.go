package node

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/server/cells"
	"github.com/wovenleaf/rsfu/internal/server/signaling"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/protocol"
)

// joinCell sets n.cells, and in a node with a cell adapts n.store and signalingConfig.
func (n *node) joinCell(ctx context.Context, roomStore *etcdstore.Store, signalingConfig *signaling.Config) (err error) {
	n.cells, err = cells.New(ctx, cells.Config{
		Name: n.config.Cell, Self: n.self, Region: n.config.Region, Store: roomStore, CellStore: roomStore.GetCellStore(),
		CallPeer: n.peers.CallCell, Logger: n.logger,
	})
	if err != nil || n.config.Cell == "" {
		return err
	}
	n.store, n.webhooks.Cell = n.cells.GuardClaims(n.store), n.config.Cell
	// The age of a token is checked after the room's location, whose read can yield a later loss time.
	signalingConfig.VerifyToken = n.credentials.verifyToken
	signalingConfig.Redirect = func(route cluster.Route) (*protocol.Node, error) {
		hello := route.Attach.Hello
		target, err := n.cells.RouteHello(n.ctx, hello, route.Room, route.Attach.Claims)
		if err != nil || hello.Join == nil {
			return target, err
		}
		// A node that would redirect refuses the token too, because a client ends only once all of its URLs have refused.
		getLossTime := n.cells.GetLossTime
		if n.cells.GetState().GetMap().GetVersion() == 0 {
			getLossTime = roomStore.GetLossTime
		}
		verify := refuseEarlierTokens(n.getServiceStartTime(roomStore), getLossTime, n.credentials.verifyToken)
		if _, err := verify(hello.Join.Token, time.Now()); err != nil && !errors.Is(err, auth.ErrTokenExpired) {
			return nil, protocol.Errorf(protocol.CodeInvalidToken, "%v", err)
		}
		return target, nil
	}
	return nil
}

// getServiceStartTime returns when the first cell's store was created, because a new cell must admit the tokens from before its own.
func (n *node) getServiceStartTime(roomStore *etcdstore.Store) time.Time {
	if startTime := n.cells.GetState().GetMap().StartTime; startTime.Before(roomStore.GetStartTime()) {
		return startTime
	}
	return roomStore.GetStartTime()
}
