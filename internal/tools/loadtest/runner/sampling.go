package runner

import (
	"context"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// The sample interval grows with the duration, which bounds the report, and with the number of nodes,
// which bounds the cost of counting their descriptors.
const (
	minSampleInterval        = time.Second
	minSampleIntervalPerNode = 50 * time.Millisecond
	maxSampleCount           = 240
)

// sampleClusterPeriodically takes the first sample at the start of the phase.
func (t *timeline) sampleClusterPeriodically() error {
	peers, err := peer.NewClient(t.cluster.Key, "load", "", nil)
	if err != nil {
		return err
	}
	interval := max(minSampleInterval, minSampleIntervalPerNode*time.Duration(len(t.cluster.nodes)), t.scenario.Duration/maxSampleCount)
	for offset := time.Duration(0); offset < t.scenario.Duration && t.waitUntil(offset); offset = time.Since(t.start).Truncate(interval) + interval {
		t.series = append(t.series, t.sampleCluster(peers))
	}
	return nil
}

func (t *timeline) sampleCluster(peers *peer.Client) report.ClusterSample {
	sample := report.ClusterSample{Seconds: time.Since(t.start).Round(time.Millisecond).Seconds(), Nodes: make([]report.NodeSample, len(t.cluster.Nodes))}
	var requests sync.WaitGroup
	for index, node := range t.cluster.Nodes {
		sample.Nodes[index].ProcessSample = sampleProcess(node.Process)
		if node.IsActive() {
			requests.Go(func() { sample.Nodes[index].NodeStatus = fetchNodeStatus(t.recovery, peers, node) })
		}
	}
	for _, member := range t.cluster.Members {
		databaseBytes, diskBytes := member.MeasureDisk()
		sample.StoreMembers = append(sample.StoreMembers, report.MemberSample{
			ProcessSample: sampleProcess(member.Process), DatabaseBytes: databaseBytes, DiskBytes: diskBytes,
		})
	}
	requests.Wait()
	return sample
}

func sampleProcess(process *localcluster.Process) report.ProcessSample {
	rssBytes, descriptorCount := process.ReadResources()
	return report.ProcessSample{CPUSeconds: process.CPUTime().Seconds(), RSSBytes: rssBytes, Descriptors: descriptorCount}
}

// fetchNodeStatus returns nil if the node does not answer, as during a fault.
func fetchNodeStatus(ctx context.Context, peers *peer.Client, node *localcluster.Node) *report.NodeStatus {
	var document struct {
		report.NodeStatus
		Media struct {
			PacketsOut uint64 `json:"packets_out"`
		} `json:"media"`
	}
	if peers.GetStatus(ctx, "http://"+node.PeerAddress, &document) != nil {
		return nil
	}
	document.PacketsOut = document.Media.PacketsOut
	return &document.NodeStatus
}

// samplePacketCounts waits a full interval after a late sample, so that no rate covers a shorter time.
func (t *timeline) samplePacketCounts() {
	for t.phase.Err() == nil && time.Since(t.start) < t.scenario.Duration {
		t.packetCounts = append(t.packetCounts, report.PacketCount{Time: t.recorder.Now(), Count: t.workers.Shared.CountPackets()})
		wait.For(t.phase, report.PacketCountInterval)
	}
}
