package main

import (
	"fmt"
	"slices"
)

const (
	zoneCount = 3
	// shardCount generators run the people of one node. The first is on the node's host.
	shardCount = 3
)

type role string

const (
	storeRole  role = "store"
	nodeRole   role = "node"
	clientRole role = "client"
)

var shardsByRole = map[role][]int{nodeRole: {0}, clientRole: {1, 2}}

// layout names the hosts of a run.
type layout struct {
	Stores  []string `required:"" placeholder:"HOST" help:"Hosts of the store's members."`
	Nodes   []string `required:"" placeholder:"HOST" help:"Hosts of the nodes. Each third of the list is a zone."`
	Clients []string `required:"" placeholder:"HOST" help:"For each node, a host that runs two thirds of its people."`
}

// findHost returns the role of host, and its index in that role's list.
func (l layout) findHost(host string) (role, int, error) {
	if len(l.Nodes)%zoneCount != 0 || len(l.Clients) != len(l.Nodes) {
		return "", 0, fmt.Errorf("--nodes has %d hosts and --clients has %d, expected the same multiple of %d", len(l.Nodes), len(l.Clients), zoneCount)
	}
	hosts := slices.Sorted(slices.Values(slices.Concat(l.Stores, l.Nodes, l.Clients)))
	if uniqueCount := len(slices.Compact(slices.Clone(hosts))); uniqueCount != len(hosts) {
		return "", 0, fmt.Errorf("--stores, --nodes and --clients have %d entries but %d hosts, expected each host once", len(hosts), uniqueCount)
	}
	for role, hosts := range map[role][]string{storeRole: l.Stores, nodeRole: l.Nodes, clientRole: l.Clients} {
		if index := slices.Index(hosts, host); index >= 0 {
			return role, index, nil
		}
	}
	return "", 0, fmt.Errorf("--host is %q, expected an entry of --stores, --nodes or --clients", host)
}

func (l layout) getZone(nodeIndex int) int { return nodeIndex * zoneCount / len(l.Nodes) }

// listEntryNodes returns a node of each zone, as the URLs that the people of nodeIndex are given.
func (l layout) listEntryNodes(nodeIndex int) []string {
	count, zoneSize := len(l.Nodes), len(l.Nodes)/zoneCount
	return []string{l.Nodes[nodeIndex], l.Nodes[(nodeIndex+zoneSize)%count], l.Nodes[(nodeIndex+2*zoneSize)%count]}
}

func formatAll(format string, hosts []string) []string {
	texts := make([]string, len(hosts))
	for index, host := range hosts {
		texts[index] = fmt.Sprintf(format, host)
	}
	return texts
}
