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
		Name: n.config.Cell, Self: n.self, Region: n.config.Region, Store: roomStore, CallPeer: n.peers.CallCell, Logger: n.logger,
	})
	if err != nil || n.config.Cell == "" {
		return err
	}
	n.store, n.webhooks.Cell = n.cells.GuardClaims(n.store), n.config.Cell
	// Only the cell of a room judges the age of its tokens.
	signalingConfig.VerifyToken = n.credentials.verifyToken
	signalingConfig.Redirect = func(route cluster.Route) (*protocol.Node, error) {
		hello := route.Attach.Hello
		if target, err := n.cells.RouteHello(n.ctx, hello, route.Room, route.Attach.Claims); target != nil || err != nil || hello.Join == nil {
			return target, err
		}
		verify := refuseEarlierTokens(n.getServiceStartTime(roomStore), roomStore.GetLossTime, n.credentials.verifyToken)
		if _, err := verify(hello.Join.Token, time.Now()); err != nil && !errors.Is(err, auth.ErrTokenExpired) {
			return nil, protocol.Errorf(protocol.CodeInvalidToken, "%v", err)
		}
		return nil, nil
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
