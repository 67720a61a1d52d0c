package node

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/cpushare"
	"github.com/wovenleaf/rsfu/internal/rtc/overload"
)

// sampleUsage sends the agent what the node and its rooms use, until the incarnation ends.
func (n *node) sampleUsage() {
	ticker := time.NewTicker(capacity.SampleInterval)
	defer ticker.Stop()
	var cpu cpushare.Monitor
	startTime, startCPUTime := time.Now(), cpushare.ReadProcessTime()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
		status := n.engine.GetOverload()
		sample := cluster.UsageSample{Rooms: map[cluster.ReplicaID]capacity.Traffic{}, Node: capacity.NodeSample{
			Cores: cpu.ReadCores(), CPUTime: cpushare.ReadProcessTime() - startCPUTime,
			Traffic: convertUsage(n.engine.GetUsage()), IsShedding: status.Cause != overload.None,
		}}
		if status.Cause == overload.Link {
			sample.Node.IsLinkFull, sample.Node.DeliveredPacketRate = true, status.LinkPacketRate
		}
		for _, value := range n.roomDrivers.Range {
			driver := value.(*roomDriver)
			sample.Rooms[driver.id] = convertUsage(driver.media.GetUsage())
		}
		sample.Uptime = time.Since(startTime)
		n.sendToAgent(sample)
	}
}

func convertUsage(usage forward.Usage) capacity.Traffic {
	return capacity.Traffic{
		PacketsIn: usage.PacketsIn, PacketsOut: usage.PacketsOut, BytesIn: usage.BytesIn, BytesOut: usage.BytesOut, ShedPackets: usage.ShedPackets,
	}
}
