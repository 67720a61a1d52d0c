package cluster

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/store"
)

// FormerNodes is the Input with the other nodes of a lost store. One that cannot reach the new store does not learn
// of the loss, and forwards its rooms for as long as enough others vote for its permit.
type FormerNodes []store.NodeRecord

func (input FormerNodes) applyTo(a *Agent) { a.confirmer.addFormerNodes(input) }

func (c *confirmer) addFormerNodes(records FormerNodes) {
	for _, record := range records {
		c.former = formerCluster{nodes: append(c.former.nodes, newNodeEntry(record, c.uptime))}
	}
}

func (c *confirmer) getFormerNodes() []*nodeEntry { return c.former.nodes }

// formerCluster has the FormerNodes that may still forward.
type formerCluster struct {
	nodes        []*nodeEntry
	confirmation confirmation
}

// ListFormerNodes returns the input for the Agent that follows this one after a loss of the store.
func (a *Agent) ListFormerNodes() (records FormerNodes) {
	for _, node := range append(a.directory.listKnownNodes(), a.confirmer.getFormerNodes()...) {
		if !a.isSelf(node) {
			records = append(records, node.NodeRecord)
		}
	}
	return records
}

// advanceFormerNodes forgets a node whose URL has a lease in the new store, and all of them once none can have a permit.
func (c *confirmer) advanceFormerNodes() {
	c.former.nodes = slices.DeleteFunc(c.former.nodes, func(former *nodeEntry) bool {
		isSuccessor := func(node *nodeEntry) bool {
			return node.URL == former.URL && !node.renewedAt.IsZero()
		}
		return c.uptime > addClockDrift(permit.MaxStorelessDuration) || slices.ContainsFunc(c.directory.listKnownNodes(), isSuccessor)
	})
	if c.former.confirmation.advance(c.uptime, c.former.nodes); c.former.confirmation.isComplete {
		c.former.nodes = nil
	}
}

// describeFormerNodes names the nodes of a lost store that may still forward, and a registered node that knows them.
// The sweep of that node's record ends the wait, so that a restart is the remedy for nodes that have stopped for good.
func (c *confirmer) describeFormerNodes() (names []string, survivor string) {
	for _, node := range c.former.nodes {
		names = append(names, node.Name)
	}
	if len(names) > 0 {
		return names, c.self.Name
	}
	for _, node := range c.directory.nodes {
		if node.HasFormerNodes && !c.isSelf(node) {
			names, survivor = append(names, "former peers of "+node.Name), max(survivor, node.Name)
		}
	}
	return names, survivor
}
