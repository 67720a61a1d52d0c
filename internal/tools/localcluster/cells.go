package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// ListCellMembers returns the members of one cell's store. Without cells, those of cell 0 are all members.
func (c *Cluster) ListCellMembers(cellIndex int) []*Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m *Member) bool { return m.cellIndex != cellIndex })
}

// connectCells does what an operator does with `rsfu cell init` and `rsfu cell add`.
func (c *Cluster) connectCells(ctx context.Context) error {
	token, err := admin.DeriveToken(c.Key)
	if err != nil {
		return err
	}
	for index := range int(c.config.Cells) - c.config.SpareCellCount {
		name := layout.FormatCell(index)
		call := admin.Call{Method: http.MethodPut, Path: []string{"cells", name}, Body: admin.CellRequest{PeerURL: "http://" + c.Nodes[index].PeerAddress}}
		if index == 0 {
			call = admin.Call{Method: http.MethodPost, Path: []string{"cells", name, "init"}}
		}
		client := admin.Client{URL: c.Nodes[0].AdminURL, Token: token, HTTP: &http.Client{Transport: readinessClient.Transport}}
		if _, err := admin.SendOrderedCall[admin.Page[admin.Cell]](ctx, client, call); err != nil {
			return fmt.Errorf("connect %s: %w", name, err)
		}
	}
	return nil
}
