package runner

import (
	"context"
	"errors"
	"slices"

	"github.com/wovenleaf/rsfu/internal/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/localcluster"
)

// cluster is the system under test, with the means to inject faults into it.
type cluster struct {
	*localcluster.Cluster
	nodes, members []*target
	router         *router
	logs           *logScanner
}

func startCluster(ctx context.Context, s *scenario.Scenario, binary, directory string) (*cluster, error) {
	router := newRouter(s.Cluster.NodeCount, s.ExpandEvents())
	processes, err := localcluster.Start(ctx, localcluster.Config{
		Binary: binary, Directory: directory, Router: router,
		NodeCount: s.Cluster.NodeCount, StoreMemberCount: s.Cluster.StoreMemberCount,
	})
	if err != nil {
		router.close()
		return nil, err
	}
	c := &cluster{Cluster: processes, router: router}
	var logPaths []string
	for _, node := range processes.Nodes {
		c.nodes = append(c.nodes, &target{process: node, name: node.Name, logPath: node.LogPath})
		logPaths = append(logPaths, node.LogPath)
	}
	for _, member := range processes.Members {
		c.members = append(c.members, &target{process: member, name: member.Name, logPath: member.LogPath})
	}
	c.logs = newLogScanner(logPaths)
	return c, nil
}

func (c *cluster) close() error {
	defer c.router.close()
	return c.Close()
}

func (c *cluster) listTargets() []*target {
	return slices.Concat(c.nodes, c.members)
}

func (c *cluster) listNodeNames() (names []string) {
	for _, node := range c.nodes {
		names = append(names, node.name)
	}
	return names
}

// checkExits returns an error if a process has exited without a fault that caused it.
func (c *cluster) checkExits() error {
	var exits []error
	for _, target := range c.listTargets() {
		exits = append(exits, target.UnexpectedExits()...)
	}
	return errors.Join(exits...)
}

// findClientGate is the netem.GateFinder for the nodes' signaling and media addresses.
func (c *cluster) findClientGate(network, address string) *netem.Gate {
	gates := c.router.gates[scenario.SideClients]
	if gates == nil {
		return nil
	}
	var index int
	if network == "tcp" {
		index = slices.Index(c.URLs(), "ws://"+address)
	} else {
		index = c.logs.findMediaNode(address)
	}
	if index < 0 {
		return nil
	}
	return &gates[index]
}
