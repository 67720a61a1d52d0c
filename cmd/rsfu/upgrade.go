package main

import (
	"context"
	"net/http"
	"strings"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

type upgradeCommand struct {
	Flags adminFlags `embed:""`

	Show     upgradeShowCommand     `cmd:"" help:"Show whether the upgrade is finalized, and the nodes that run the previous release."`
	Finalize upgradeFinalizeCommand `cmd:"" help:"Enable stored format 3. This ends rollback to the previous release."`
}

type (
	upgradeShowCommand     struct{}
	upgradeFinalizeCommand struct{}
)

var upgradeView = view[admin.Upgrade]{
	headings: []string{"FINALIZED", "OLD NODES"},
	listCells: func(upgrade admin.Upgrade) []any {
		return []any{upgrade.Finalized, strings.Join(upgrade.OldNodes, ",")}
	},
}

func (*upgradeShowCommand) Run(ctx context.Context, parent *upgradeCommand) error {
	return upgradeView.printResponse(ctx, &parent.Flags, admin.Call{Method: http.MethodGet, Path: []string{"upgrade"}})
}

func (*upgradeFinalizeCommand) Run(ctx context.Context, parent *upgradeCommand) error {
	return upgradeView.printResponse(ctx, &parent.Flags, admin.Call{Method: http.MethodPost, Path: []string{"upgrade", "finalize"}})
}
