package cluster

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/store"
)

// FormerNodes is the Input with the other nodes of a lost store. One that cannot reach the new store does not learn
// of the loss, and forwards its rooms for as long as enough others vote for its permit.
type FormerNodes []store.NodeRecord

func (input FormerNodes) applyTo(a *Agent) {
	for _, record := range input {
		a.former = formerCluster{nodes: append(a.former.nodes, newNodeEntry(record, a.uptime))}
	}
}

// formerCluster has the FormerNodes that may still forward.
type formerCluster struct {
	nodes        []*nodeEntry
	confirmation confirmation
}

// ListFormerNodes returns the input for the Agent that follows this one after a loss of the store.
func (a *Agent) ListFormerNodes() (records FormerNodes) {
	for _, node := range append(a.directory.listKnownNodes(), a.former.nodes...) {
		if !a.isSelf(node) {
			records = append(records, node.NodeRecord)
		}
	}
	return records
}

// advanceFormerNodes forgets a node whose URL has a lease in the new store, and all of them once none can have a permit.
func (a *Agent) advanceFormerNodes() {
	a.former.nodes = slices.DeleteFunc(a.former.nodes, func(former *nodeEntry) bool {
		isSuccessor := func(node *nodeEntry) bool {
			return node.URL == former.URL && !node.renewedAt.IsZero()
		}
		return a.uptime > addClockDrift(permit.MaxStorelessDuration) || slices.ContainsFunc(a.directory.listKnownNodes(), isSuccessor)
	})
	if a.former.confirmation.advance(a.uptime, a.former.nodes); a.former.confirmation.isComplete {
		a.former.nodes = nil
	}
}

// describeFormerNodes names the nodes of a lost store that may still forward, and a registered node that knows them.
// The sweep of that node's record ends the wait, so that a restart is the remedy for nodes that have stopped for good.
func (a *Agent) describeFormerNodes() (names []string, survivor string) {
	for _, node := range a.former.nodes {
		names = append(names, node.Name)
	}
	if len(names) > 0 {
		return names, a.self.Name
	}
	for _, node := range a.directory.nodes {
		if node.HasFormerNodes && !a.isSelf(node) {
			names, survivor = append(names, "former peers of "+node.Name), max(survivor, node.Name)
		}
	}
	return names, survivor
}
