package cluster

// rankStandby is higher for a node that is more likely to take over when this one fails. A record
// without a host counts as another host, and one without a zone as the same zone.
func (a *Agent) rankStandby(node *nodeEntry) (rank int) {
	isOtherHost := node.Host == "" || node.Host != a.config.Host
	isOtherZone := node.Zone != "" && a.config.Zone != "" && node.Zone != a.config.Zone
	// Each condition outweighs all later ones.
	for _, holds := range [...]bool{a.acceptsFeeds(node), !node.Stalling || a.directory.isStallingCommon(), isOtherHost, isOtherZone} {
		if rank *= 2; holds {
			rank++
		}
	}
	return rank
}

// matchHighestRank returns a filter for the nodes whose rankStandby no element of nodes exceeds.
func (a *Agent) matchHighestRank(nodes []*nodeEntry) func(*nodeEntry) bool {
	highestRank := 0
	for _, node := range nodes {
		highestRank = max(highestRank, a.rankStandby(node))
	}
	return func(node *nodeEntry) bool { return a.rankStandby(node) >= highestRank }
}

// failureDomain is a set of nodes that may fail together.
type failureDomain struct{ kind, name string }

// findLargestDomain returns the kind and the usable capacity of the largest node, host or zone among nodes.
// One that contains all nodes does not count, because no reserve would survive it.
func findLargestDomain(nodes []*nodeEntry) (kind string, capacity int64) {
	capacities, nodeCounts := map[failureDomain]int64{}, map[failureDomain]int{}
	for _, node := range nodes {
		for _, domain := range node.listDomains() {
			capacities[domain] += node.getUsableCapacity()
			nodeCounts[domain]++
		}
	}
	kind = "node"
	for _, node := range nodes {
		for _, domain := range node.listDomains() {
			if domain.name != "" && nodeCounts[domain] < len(nodes) && capacities[domain] > capacity {
				kind, capacity = domain.kind, capacities[domain]
			}
		}
	}
	return kind, capacity
}

func (n *nodeEntry) listDomains() [3]failureDomain {
	return [...]failureDomain{{"node", n.Incarnation}, {"host", n.Host}, {"zone", n.Zone}}
}

// getUsableCapacity counts an overloaded node as full. It ignores a link's learned limit, which is an estimate and costs video first.
func (n *nodeEntry) getUsableCapacity() int64 {
	switch {
	case n.LinkLimited:
		return n.getConfiguredCapacity()
	case n.Overloaded:
		return min(n.Capacity, n.Load)
	default:
		return n.Capacity
	}
}
