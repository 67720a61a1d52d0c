package main

import (
	"context"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

type cellCommand struct {
	Flags adminFlags `embed:""`

	List        cellListCommand        `cmd:"" help:"List the cells."`
	Init        cellInitCommand        `cmd:"" help:"Make this cluster the first cell."`
	Add         cellAddCommand         `cmd:"" help:"Add a running, empty cluster as a cell, or replace the known addresses of a cell."`
	SetWeight   cellSetWeightCommand   `cmd:"" help:"Change a cell's share of the new rooms."`
	Retire      cellRetireCommand      `cmd:"" help:"Give a cell no new room. Its rooms stay until they end."`
	Remove      cellRemoveCommand      `cmd:"" help:"Take a retired cell off the map, once it has no room and no undelivered webhook."`
	ForceRemove cellForceRemoveCommand `cmd:"" help:"State that a cell has stopped for good. Its rooms start again in the others, without their bans, and earlier tokens are refused."`
	Restore     cellRestoreCommand     `cmd:"" help:"Put a cell whose store was restored or emptied back into service, with the rooms of its backup. Earlier tokens are refused."`
}

type cellArgument struct {
	Cell string `arg:"" help:"Name of the cell, as in its nodes' --cell."`
}

type (
	cellListCommand        struct{}
	cellInitCommand        cellArgument
	cellRetireCommand      cellArgument
	cellRemoveCommand      cellArgument
	cellForceRemoveCommand cellArgument
)

type cellAddCommand struct {
	cellArgument
	PeerURL string `arg:"" name:"peer-url" help:"--advertise-peer-url of any of its nodes."`
	Weight  *int   `placeholder:"N" help:"Its share of the new rooms, from 0 to 100. Default: 10, as the first cell has."`
}

type cellRestoreCommand struct {
	cellArgument
	PeerURL string `arg:"" name:"peer-url" help:"--advertise-peer-url of any of its nodes."`
}

type cellSetWeightCommand struct {
	cellArgument
	Weight int `arg:"" help:"From 0 to 100."`
}

var cellView = view[admin.Cell]{
	headings: []string{"CELL", "WEIGHT", "NODES", "MAP VERSION", "SETTLED", "ERROR"},
	listCells: func(c admin.Cell) []any {
		return []any{c.Name, c.Weight, c.NodeCount, c.MapVersion, c.IsSettled, c.Error}
	},
}

// sendCall prints the cells in the response.
func (c *cellCommand) sendCall(ctx context.Context, method string, body any, path ...string) error {
	client, err := c.Flags.newClient()
	if err != nil {
		return err
	}
	page, err := admin.SendOrderedCall[admin.Page[admin.Cell]](ctx, client, admin.Call{Method: method, Path: append([]string{"cells"}, path...), Body: body})
	if err != nil {
		return err
	}
	if c.Flags.JSON {
		return printJSON(page.Items)
	}
	return cellView.printTable(page.Items...)
}

func (*cellListCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodGet, nil)
}

func (c *cellInitCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodPost, nil, c.Cell, "init")
}

func (c *cellAddCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodPut, admin.CellRequest{PeerURL: c.PeerURL, Weight: c.Weight}, c.Cell)
}

func (c *cellRestoreCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodPost, admin.RestoreCellRequest{PeerURL: c.PeerURL}, c.Cell, "restore")
}

func (c *cellSetWeightCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodPut, admin.CellRequest{Weight: &c.Weight}, c.Cell)
}

func (c *cellRetireCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodPut, admin.CellRequest{Weight: new(0)}, c.Cell)
}

func (c *cellRemoveCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodDelete, nil, c.Cell)
}

func (c *cellForceRemoveCommand) Run(ctx context.Context, parent *cellCommand) error {
	return parent.sendCall(ctx, http.MethodPost, nil, c.Cell, "force-remove")
}
