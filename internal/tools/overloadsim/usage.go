package main

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
)

const (
	// packetsPerSubscription, a second, makes the two tracks per room load a node to about half of its capacity.
	packetsPerSubscription = 240
	packetBytes            = 400
	// mediaCores is the part of an 8-core node that the model leaves to media.
	mediaCores = 4
)

// usageMeter stands for the counters and the overload detection of a node's media engine.
type usageMeter struct {
	sample       cluster.UsageSample
	isOverloaded bool
	// cpuShare and linkShare are the parts of the node's media that its processor and its link can carry.
	cpuShare, linkShare float64
	// maxLinkLoad, unless it is 0, determines linkShare.
	maxLinkLoad float64
	// wasOverloaded tells that isOverloaded has ever been set.
	wasOverloaded bool
}

// sampleUsage counts the packets of the last capacity.SampleInterval, and reports them to the agent.
func (n *node) sampleUsage() {
	const interval = capacity.SampleInterval
	u := &n.usage
	load := float64(n.agent.machine.Status().Load)
	if u.maxLinkLoad > 0 {
		u.linkShare = u.maxLinkLoad / max(load, 1)
	}
	share := min(u.cpuShare, u.linkShare, 1)
	u.sample.Rooms = make(map[cluster.ReplicaID]capacity.Traffic, len(n.runningReplicas))
	for _, driver := range n.runningReplicas {
		if driver.isOwner && driver.isForwarding() {
			packetCount := float64(driver.subscriptionCount) * packetsPerSubscription * interval.Seconds() / n.simulation.roomScale
			for _, traffic := range [...]*capacity.Traffic{&driver.traffic, &u.sample.Node.Traffic} {
				traffic.PacketsOut += uint64(share * packetCount)
				traffic.BytesOut += uint64(share * packetCount * packetBytes)
				traffic.ShedPackets += uint64((1 - share) * packetCount)
			}
		}
		u.sample.Rooms[driver.id] = driver.traffic
	}
	mediaTime := load / capacity.LoadPerCore * share * float64(interval)
	u.sample.Uptime += interval
	u.sample.Node.CPUTime += time.Duration(mediaTime) + n.takeBusyTime()
	u.sample.Node.Cores, u.sample.Node.IsShedding = n.cores+mediaCores, share < 1
	u.sample.Node.IsLinkFull = u.linkShare < min(u.cpuShare, 1)
	n.agent.deliverInput(u.sample)
	if share < 1 {
		n.counts.events[overloadedSamples]++
		n.reachability.RecordOverload(n.simulation.readClock())
	}
	if u.isOverloaded != (share < 1) {
		u.isOverloaded, u.wasOverloaded = share < 1, true
		n.agent.deliverInput(cluster.MediaOverload{Overloaded: u.isOverloaded})
	}
}

// takeBusyTime returns how long the processor has worked for anything but media since the last call.
func (n *node) takeBusyTime() time.Duration {
	previous := n.sampledCost
	n.sampledCost = n.pastCost + n.counts.work.getCost()
	return time.Duration(float64(n.sampledCost-previous) * n.simulation.slowdown)
}
