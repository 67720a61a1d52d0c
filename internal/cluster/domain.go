package cluster

// rankStandby is higher for a node that is more likely to take over when this one fails. A record
// without a host counts as another host, and one without a zone as the same zone. A node of another region ranks lower,
// because it would lengthen every client's path.
func (c *standbyChooser) rankStandby(node *nodeEntry) (rank int) {
	isOtherHost := node.Host == "" || node.Host != c.config.Host
	isOtherZone := node.Zone != "" && c.config.Zone != "" && node.Zone != c.config.Zone
	// Each condition outweighs all later ones.
	for _, holds := range [...]bool{c.host.acceptsFeeds(node), !node.Stalling || c.directory.isStallingCommon(), isOtherHost, c.regions.isLocal(node), isOtherZone} {
		if rank *= 2; holds {
			rank++
		}
	}
	return rank
}

// matchHighestRank returns a filter for the nodes whose rankStandby no element of nodes exceeds.
func (c *standbyChooser) matchHighestRank(nodes []*nodeEntry) func(*nodeEntry) bool {
	highestRank := 0
	for _, node := range nodes {
		highestRank = max(highestRank, c.rankStandby(node))
	}
	return func(node *nodeEntry) bool { return c.rankStandby(node) >= highestRank }
}
