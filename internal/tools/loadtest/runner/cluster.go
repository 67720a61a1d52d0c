package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/nodelog"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// cluster is the system under test, with the means to inject faults into it. That of a Remote has no
// processes, and neither Cluster nor router.
type cluster struct {
	*localcluster.Cluster
	nodes, members []*target
	router         *router
	logs           *nodelog.Scanner
}

func startCluster(ctx context.Context, s *scenario.Scenario, options *Options, directory string, shared *worker.SharedState) (*cluster, error) {
	router := newRouter(s.Cluster.NodeCount, s.ExpandEvents(), shared.ClientGates[:])
	config := localcluster.Config{
		Binary: options.ServerBinary, Directory: directory, Router: router, Regions: s.Cluster.Regions, Cells: s.Cluster.Cells,
		NodeCount: s.Cluster.NodeCount, StoreMemberCount: s.Cluster.StoreMemberCount, NodeCoreCount: s.Cluster.NodeCoreCount, ZoneCount: s.Cluster.ZoneCount,
	}
	if capacity := s.Cluster.NodeCapacity; capacity != 0 {
		config.NodeArguments = []string{"--capacity", strconv.Itoa(capacity)}
	}
	if s.Cluster.MovesTransports {
		config.NodeArguments = append(config.NodeArguments, "--moving-transport")
	}
	config.NodeArguments = append(config.NodeArguments, options.NodeArguments...)
	if delay := s.Cluster.FsyncDelay; delay.Duration > 0 {
		config.MemberWrapper = buildFsyncWrapper(delay)
	}
	processes, err := localcluster.Start(ctx, config)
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
	c.logs = nodelog.NewScanner(logPaths)
	return c, nil
}

// buildFsyncWrapper returns a strace command. With --daemonize the member keeps the process id, and with
// --seccomp-bpf no other system call stops it.
func buildFsyncWrapper(delay scenario.FsyncDelay) []string {
	return []string{
		"strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=" + os.DevNull, "--signal=none", "--trace=fdatasync",
		fmt.Sprintf("--inject=fdatasync:delay_enter=%dus:when=%d+%[2]d", delay.Duration.Microseconds(), delay.CallInterval),
	}
}

func (c *cluster) close() error {
	defer c.router.close()
	return c.Close()
}

func (c *cluster) listTargets() []*target {
	return slices.Concat(c.nodes, c.members)
}

func (c *cluster) describeTarget() worker.Target {
	description := worker.Target{URLs: c.URLs(), KeyPath: c.KeyPath, StoreEndpoints: c.StoreEndpoints(), MembersPerStore: len(c.ListCellMembers(0))}
	for _, node := range c.nodes {
		description.NodeNames = append(description.NodeNames, node.name)
		if c.router.gates[scenario.SideClients] != nil || c.Nodes[0].Region != "" {
			description.NodeLogPaths = append(description.NodeLogPaths, node.logPath)
		}
	}
	return description
}

// orderByNode converts counts by node name to counts by node index.
func (c *cluster) orderByNode(countsByName map[string]int) (counts []int) {
	for _, node := range c.nodes {
		counts = append(counts, countsByName[node.name])
	}
	return counts
}

// checkExits returns an error if a process has exited without a fault that caused it.
func (c *cluster) checkExits() error {
	var exits []error
	for _, target := range c.listTargets() {
		exits = append(exits, target.UnexpectedExits()...)
	}
	return errors.Join(exits...)
}
