package main

import (
	"context"
	"crypto/rand"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

type nodeCommand struct {
	Flags adminFlags `embed:""`

	List    nodeListCommand    `cmd:"" help:"List the nodes."`
	Show    nodeShowCommand    `cmd:"" help:"Show one node."`
	Drain   nodeDrainCommand   `cmd:"" help:"Start handing over a node's rooms. The node keeps running."`
	Undrain nodeUndrainCommand `cmd:"" help:"Let a drained node take rooms again."`
	Remove  nodeRemoveCommand  `cmd:"" help:"State that a lost node has stopped. Make sure first that its machine is off."`
}

type nodeArgument struct {
	Node string `arg:"" help:"Name of the node."`
}

type (
	nodeListCommand    struct{}
	nodeShowCommand    nodeArgument
	nodeDrainCommand   nodeArgument
	nodeUndrainCommand nodeArgument
	nodeRemoveCommand  nodeArgument
)

var removedNodeView = view[admin.RemovedNode]{
	headings:  []string{"REMOVED NODE"},
	listCells: func(node admin.RemovedNode) []any { return []any{node.Name} },
}

func (*nodeListCommand) Run(ctx context.Context, parent *nodeCommand) error {
	return nodeView.printList(ctx, &parent.Flags, "nodes")
}

func (c *nodeShowCommand) Run(ctx context.Context, parent *nodeCommand) error {
	return nodeView.printResponse(ctx, &parent.Flags, admin.Call{Method: http.MethodGet, Path: []string{"nodes", c.Node}})
}

func (c *nodeCommand) sendDrainCall(ctx context.Context, method, nodeName string) error {
	return nodeView.printResponse(ctx, &c.Flags, admin.Call{Method: method, Path: []string{"nodes", nodeName, "drain"}, IdempotencyKey: rand.Text()})
}

func (c *nodeDrainCommand) Run(ctx context.Context, parent *nodeCommand) error {
	return parent.sendDrainCall(ctx, http.MethodPut, c.Node)
}

func (c *nodeUndrainCommand) Run(ctx context.Context, parent *nodeCommand) error {
	return parent.sendDrainCall(ctx, http.MethodDelete, c.Node)
}

func (c *nodeRemoveCommand) Run(ctx context.Context, parent *nodeCommand) error {
	return removedNodeView.printResponse(ctx, &parent.Flags, admin.Call{Method: http.MethodDelete, Path: []string{"nodes", c.Node}})
}
