package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// recordInterval limits how often a node publishes its load, which every other node watches.
	recordInterval = time.Second
	// fallbackCount is how many other nodes a room's clients are told about.
	fallbackCount = 3
)

// estimateLoad returns the expected forwarding cost of a room: everyone receives everyone.
func estimateLoad(participantCount int) int64 {
	return int64(participantCount) * int64(participantCount)
}

func (a *Agent) buildRecord() store.NodeRecord {
	return store.NodeRecord{Node: a.self, Version: a.config.Version, Draining: a.draining, Load: a.load}
}

// publishRecord writes the node's record if the stored one is outdated, or was removed by a sweep
// while the node was paused.
func (a *Agent) publishRecord() {
	if record := a.buildRecord(); a.directory.nodes[a.self.Incarnation] != record && a.record.tryStart(a.uptime, recordInterval) {
		a.emit(PutNode{Record: record})
	}
}

func (a *Agent) canTakeRooms(incarnation string) bool {
	record, found := a.directory.nodes[incarnation]
	return found && !record.Draining && !a.leases.lapsedNodes[incarnation]
}

// rankNodes returns the nodes that can take rooms, in a pseudo-random order that depends only on
// room (rendezvous hashing). Nodes thus agree on it without coordination, and one node's rooms
// spread over all others.
func (a *Agent) rankNodes(room string) []store.NodeRecord {
	var nodes []store.NodeRecord
	if !a.draining {
		nodes = append(nodes, a.buildRecord())
	}
	for incarnation, record := range a.directory.nodes {
		if record.URL != a.self.URL && a.canTakeRooms(incarnation) {
			nodes = append(nodes, record)
		}
	}
	scores := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		digest := sha256.Sum256([]byte(node.Incarnation + room))
		scores[node.Incarnation] = binary.BigEndian.Uint64(digest[:])
	}
	slices.SortFunc(nodes, func(x, y store.NodeRecord) int { return cmp.Compare(scores[x.Incarnation], scores[y.Incarnation]) })
	return nodes
}

// placeRoom returns the node named preferredName or else the less loaded of the room's first two,
// leaving out the excluded incarnations.
func (a *Agent) placeRoom(room, preferredName string, excluded []string) (node store.Node, found bool) {
	nodes := slices.DeleteFunc(a.rankNodes(room), func(node store.NodeRecord) bool {
		return node.Node != a.self && slices.Contains(excluded, node.Incarnation)
	})
	if len(nodes) == 0 {
		return store.Node{}, false
	}
	if index := slices.IndexFunc(nodes, func(node store.NodeRecord) bool { return node.Name == preferredName }); index >= 0 {
		return nodes[index].Node, true
	}
	return slices.MinFunc(nodes[:min(len(nodes), 2)], func(x, y store.NodeRecord) int { return cmp.Compare(x.Load, y.Load) }).Node, true
}

// listFallbackURLs returns the nodes at which the clients of room resume if this one fails. They all
// try the same one first, so that it claims the room and nobody is redirected.
func (a *Agent) listFallbackURLs(room string) []string {
	var urls []string
	for _, node := range a.rankNodes(room) {
		if node.Node != a.self && len(urls) < fallbackCount && !slices.Contains(urls, node.URL) {
			urls = append(urls, node.URL)
		}
	}
	return urls
}
