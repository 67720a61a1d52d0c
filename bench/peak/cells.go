package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	names "github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// adminRetryDelay is the time between two attempts of an admin command, while the nodes start.
const adminRetryDelay = 500 * time.Millisecond

// runCellsCommand runs several cells in three regions, with real media only on the nodes that fail alone or with their zone.
type runCellsCommand struct {
	Layout       string `required:"" type:"existingfile" help:"YAML file with the hosts of each cell and region."`
	cellWorkload `embed:""`
	hostFlags    `embed:""`
}

// Run is called by kong.
func (c *runCellsCommand) Run(ctx context.Context) error {
	l, err := readCellLayout(c.Layout)
	if err != nil {
		return err
	}
	at, err := l.findHost(c.Host)
	if err != nil {
		return err
	}
	var generators []generator
	if at.role == clientRole {
		if generators, err = c.buildCellGenerators(l, at); err != nil {
			return err
		}
	}
	h := &host{hostFlags: c.hostFlags, timeline: cellsTimeline, role: at.role, cell: names.FormatCell(at.cellIndex)}
	if err := h.prepareRun(ctx, l.Cells[0][0].Store); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if c.Host == l.Cells[0][0].Nodes[0] {
		tasks.Go(func() error { return h.connectCells(ctx, l) })
	}
	tasks.Go(func() error {
		return h.runProcesses(ctx, h.buildCellServers(l, at, c.listCellFaults(l, at.cellIndex)), generators)
	})
	return tasks.Wait()
}

func (h *host) buildCellServers(l cellLayout, at position, faults []fault) (servers []*server) {
	storeHosts := l.listStoreHosts(at.cellIndex)
	if at.role == storeRole {
		return []*server{h.buildMember(storeHosts, at.cellIndex*regionCount+at.regionIndex, faults)}
	}
	for _, n := range l.listNodes(at.cellIndex, at.regionIndex) {
		if n.host == h.Host {
			servers = append(servers, h.buildNode(n, n.name, storeHosts, faults, "--cell", h.cell, "--region", names.FormatRegion(at.regionIndex)))
		}
	}
	return servers
}

// connectCells sends the operator's commands to the first node, which is on this host. It repeats each until it succeeds or the measured phase starts.
func (h *host) connectCells(ctx context.Context, l cellLayout) error {
	ctx, cancel := context.WithDeadline(ctx, h.start)
	defer cancel()
	for cellIndex := range l.Cells {
		arguments := []string{"cell", "add", names.FormatCell(cellIndex), l.listNodes(cellIndex, 0)[0].getPeerURL()}
		if cellIndex == 0 {
			arguments = []string{"cell", "init", names.FormatCell(cellIndex)}
		}
		arguments = append(arguments, "--admin-url", "http://"+l.listNodes(0, 0)[0].getAdminAddress(), "--admin-token-file", filepath.Join(h.Secrets, "shared", "admin.token"))
		for {
			output, err := exec.CommandContext(ctx, h.Binary, arguments...).CombinedOutput()
			if err == nil {
				break
			}
			if !h.waitUntil(ctx, time.Since(h.start)+adminRetryDelay) {
				return errors.Join(fmt.Errorf("connect %s: %s", names.FormatCell(cellIndex), output), err)
			}
		}
	}
	fmt.Printf("the cells were connected at %v\n", time.Since(h.start).Round(time.Second))
	return nil
}
