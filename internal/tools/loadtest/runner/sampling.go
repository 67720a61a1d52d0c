package runner

import (
	"context"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// The sample interval grows with the duration, which bounds the report, and with the number of nodes,
// which bounds the cost of counting their descriptors.
const (
	minSampleInterval        = time.Second
	minSampleIntervalPerNode = 50 * time.Millisecond
	maxSampleCount           = 240
	offsetResolution         = 10 * time.Millisecond
)

// sampleClusterPeriodically takes the first sample at the start of the phase.
func (t *timeline) sampleClusterPeriodically() error {
	peers, err := peer.NewClient(t.cluster.Key, "load", "", nil)
	if err != nil {
		return err
	}
	interval := max(minSampleInterval, minSampleIntervalPerNode*time.Duration(len(t.cluster.nodes)), t.scenario.Duration/maxSampleCount)
	sampler := clusterSampler{timeline: t, peers: peers}
	for offset := time.Duration(0); offset < t.scenario.Duration && t.waitUntil(offset); offset = time.Since(t.start).Truncate(interval) + interval {
		sample, err := sampler.takeSample(offset)
		if err != nil {
			return err
		}
		t.series = append(t.series, sample)
	}
	return nil
}

// clusterSampler has what consecutive samples share.
type clusterSampler struct {
	*timeline
	peers  *peer.Client
	totals metricTotals
	// origin has the first values of the counters that are no metrics.
	origin map[string]float64
}

func (s *clusterSampler) takeSample(offset time.Duration) (report.ClusterSample, error) {
	nodes, members := s.cluster.Nodes, s.cluster.Members
	// A sample that is on time has its scheduled offset, so that it precedes an event with the same offset.
	sample := report.ClusterSample{Seconds: max(offset, time.Since(s.start).Truncate(offsetResolution)).Seconds(), Nodes: make([]report.NodeSample, len(nodes))}
	counters := map[string]float64{report.ClientDials: float64(s.workers.Shared.DialCount.Load())}
	scrapes := make([]*scrape, len(nodes)+len(members))
	var requests sync.WaitGroup
	for index, node := range nodes {
		sample.Nodes[index].ProcessSample = sampleProcess(node.Process)
		counters[report.NodeCPUSeconds] += sample.Nodes[index].CPUSeconds
		if node.IsActive() {
			requests.Go(func() { sample.Nodes[index].NodeStatus = fetchNodeStatus(s.recovery, s.peers, node) })
		}
		requests.Go(func() { scrapes[index] = fetchMetrics(s.recovery, node.AdminURL, node.GetPID()) })
	}
	for index, member := range members {
		requests.Go(func() {
			scrapes[len(nodes)+index] = fetchMetrics(s.recovery, "http://"+member.PeerAddress, member.GetPID())
		})
		databaseBytes, diskBytes := member.MeasureDisk()
		sample.StoreMembers = append(sample.StoreMembers, report.MemberSample{
			ProcessSample: sampleProcess(member.Process), DatabaseBytes: databaseBytes, DiskBytes: diskBytes,
		})
	}
	participantCounts, err := s.workers.CountParticipants(s.recovery)
	for node, count := range participantCounts.Present {
		sample.Disconnected += count - participantCounts.Connected[node]
	}
	requests.Wait()
	s.totals.addScrapes(scrapes, &sample)
	if s.origin == nil {
		s.origin = counters
	}
	for key, value := range counters {
		sample.Counters[key] = value - s.origin[key]
	}
	return sample, err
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
		sleep.For(t.phase, report.PacketCountInterval)
	}
}
