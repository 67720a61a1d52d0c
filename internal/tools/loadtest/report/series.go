package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// ClusterSample is the state of the processes at one instant of the measured phase.
type ClusterSample struct {
	// Seconds is the offset in that phase.
	Seconds      float64        `json:"seconds"`
	Nodes        []NodeSample   `json:"nodes"`
	StoreMembers []MemberSample `json:"store_members"`
	// Counters and MovesByReason are sums over the cluster since the first sample.
	Counters      map[string]float64 `json:"counters"`
	MovesByReason map[string]int     `json:"moves_by_reason"`
	// These two are as in Coordination, since the previous sample.
	LongestAgentStep  float64 `json:"longest_agent_step_ms"`
	LongestAgentQueue float64 `json:"longest_agent_queue"`
	// Disconnected is the number of participants that are joining or reconnecting.
	Disconnected int `json:"disconnected"`
}

// ProcessSample is what the system reports about a process. A dead one has no memory or descriptors.
type ProcessSample struct {
	// CPUSeconds is cumulative over all runs of the process.
	CPUSeconds  float64 `json:"cpu_seconds"`
	RSSBytes    int64   `json:"rss_bytes"`
	Descriptors int     `json:"descriptors"`
}

// NodeSample has no NodeStatus if the node did not answer.
type NodeSample struct {
	ProcessSample
	*NodeStatus
}

// NodeStatus is what a node reports about itself.
type NodeStatus struct {
	Goroutines   int `json:"goroutines"`
	Rooms        int `json:"rooms"`
	Participants int `json:"participants"`
	// Load is the expected forwarding cost by which rooms are placed.
	Load int `json:"load"`
	// PacketsOut counts from the node's last start.
	PacketsOut uint64 `json:"packets_out"`
}

// MemberSample describes a store member.
type MemberSample struct {
	ProcessSample
	// DatabaseBytes is the size of the database file. DiskBytes also includes the Raft log.
	DatabaseBytes int64 `json:"database_bytes"`
	DiskBytes     int64 `json:"disk_bytes"`
}

// computeImbalance returns the highest load divided by the mean load of the nodes that answered, or 0
// if they have none.
func (s ClusterSample) computeImbalance() float64 {
	nodeCount, totalLoad, maxLoad := 0, 0, 0
	for _, node := range s.Nodes {
		if node.NodeStatus != nil {
			nodeCount++
			totalLoad += node.Load
			maxLoad = max(maxLoad, node.Load)
		}
	}
	return float64(maxLoad*nodeCount) / float64(max(totalLoad, 1))
}

// maxPrintedNodes is the largest cluster for which a summary has a line per node.
const maxPrintedNodes = 10

func (r *Report) writeNodes(text *strings.Builder) {
	if len(r.Nodes) == 0 {
		return
	}
	nodes := r.Nodes
	text.WriteString("\n")
	if len(nodes) > maxPrintedNodes {
		fmt.Fprintf(text, "The least and the most CPU time among %d nodes:\n", len(nodes))
		compareCPU := func(a, b NodeUsage) int { return cmp.Compare(a.CPUSeconds, b.CPUSeconds) }
		nodes = []NodeUsage{slices.MinFunc(nodes, compareCPU), slices.MaxFunc(nodes, compareCPU)}
	}
	for _, node := range nodes {
		fmt.Fprintf(text, "%s: %.2f CPU-s, peak RSS %d MiB\n", node.Name, node.CPUSeconds, node.PeakRSSBytes/bytesPerMiB)
	}
	if r.LoadImbalance > 0 {
		fmt.Fprintf(text, "The busiest node ended with %.2f times the mean load\n", r.LoadImbalance)
	}
}
