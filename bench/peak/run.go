package main

import (
	"context"
	"fmt"
)

// runCommand runs one cluster with real media for everybody.
type runCommand struct {
	layout    `embed:""`
	workload  `embed:""`
	hostFlags `embed:""`
}

// Run is called by kong.
func (c *runCommand) Run(ctx context.Context) error {
	role, index, err := c.findHost(c.Host)
	if err != nil {
		return err
	}
	scenario, err := c.buildScenario(c.layout, index)
	if err != nil {
		return err
	}
	h := &host{hostFlags: c.hostFlags, timeline: peakTimeline, role: role}
	if err := h.prepareRun(ctx, c.Stores[0]); err != nil {
		return err
	}
	var servers []*server
	switch faults := listFaults(len(c.Nodes)); role {
	case storeRole:
		servers = append(servers, h.buildMember(c.Stores, index, faults))
	case nodeRole:
		servers = append(servers, h.buildNode(node{name: c.Host, host: c.Host, zone: fmt.Sprint("zone-", c.getZone(index)), index: index}, "", c.Stores, faults))
	case clientRole:
	}
	var generators []generator
	for _, shard := range shardsByRole[role] {
		generators = append(generators, generator{
			name: fmt.Sprint("generator-", shard), scenario: scenario, shardIndex: shard, shardCount: shardCount, workers: workers{1, 3},
			entryURLs: formatAll("wss://%s:7880", c.listEntryNodes(index)), nodeNames: c.Nodes,
		})
	}
	return h.runProcesses(ctx, servers, generators)
}
