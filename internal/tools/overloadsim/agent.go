package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/storecall"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
)

const (
	resumeWindow = 30 * time.Second
	// nodeCapacity is the default for 8 cores.
	nodeCapacity = 24_000
	// stuckTimeout and watchdogInterval approximate package watchdog.
	stuckTimeout     = 1100 * time.Millisecond
	watchdogInterval = 200 * time.Millisecond
)

// agentDriver runs a cluster.Agent. The effects of a step wait until the processor has paid for it.
type agentDriver struct {
	node                    *node
	machine                 *cluster.Agent
	inbox                   cluster.Inbox
	isTickDue, hasDirectory bool
	step                    *pendingStep
}

type pendingStep struct {
	inputs  []cluster.Input
	effects []cluster.Effect
	// peerByteCounts is parallel to effects.
	peerByteCounts []int
	remainingCost  time.Duration
	elapsed        time.Duration
}

func newAgentDriver(n *node) *agentDriver {
	return &agentDriver{node: n, machine: cluster.New(cluster.Config{
		Node: n.self, Host: n.self.Name, Zone: fmt.Sprint("zone-", n.zone), Region: n.simulation.formatRegion(n.region), Capacity: nodeCapacity, ResumeWindow: resumeWindow,
		MediaAddresses: []netip.AddrPort{simenv.GetMediaAddress(n.index)},
	})}
}

func (d *agentDriver) deliverInput(input cluster.Input) {
	d.inbox.Put(input)
}

// countInputWork returns what inputs add to the cost of a step.
func countInputWork(inputs []cluster.Input) (total work) {
	total[agentInput] = len(inputs)
	for _, input := range inputs {
		switch input := input.(type) {
		case cluster.WatchResult:
			total[agentRecord] += len(input.Update.Ownerships) + len(input.Update.Nodes)
		case cluster.ListLeasesResult:
			total[agentRecord] += len(input.Leases)
		case cluster.Probe, cluster.WaitingReport, cluster.TakeReportsResult, cluster.Handover, cluster.Exchange, cluster.Feed, cluster.FeedResult:
			total[agentPeerByte] += countJSONBytes(input)
		}
	}
	return total
}

func (d *agentDriver) isStuck() bool {
	return d.step != nil && d.step.elapsed >= stuckTimeout
}

// runTick spends credit on steps, and returns the rest.
func (d *agentDriver) runTick(credit time.Duration) time.Duration {
	d.isTickDue = d.isTickDue || d.node.simulation.isDue(cluster.TickInterval, d.node.index)
	for d.step != nil || d.isTickDue || d.inbox.Len() > 0 {
		if d.step == nil {
			d.startStep()
		}
		if d.step.remainingCost > credit {
			d.step.remainingCost -= credit
			d.runWatchdog()
			return 0
		}
		credit -= d.step.remainingCost
		d.finishStep()
	}
	return credit
}

func (d *agentDriver) runWatchdog() {
	if d.step.elapsed += tickDuration; d.isStuck() && (d.step.elapsed-stuckTimeout)%watchdogInterval == 0 {
		d.deliverInput(cluster.WorkStuck{})
	}
	if d.step.elapsed == stuckTimeout {
		d.node.counts.events[stuckAgents]++
	}
}

func (d *agentDriver) startStep() {
	n, sim := d.node, d.node.simulation
	step := &pendingStep{inputs: d.inbox.Take()}
	d.step, d.isTickDue = step, false
	stepWork := countInputWork(step.inputs)
	cpuTime := sim.calibration.measureCPUTime(func() { step.effects = d.machine.Step(sim.readClock(), step.inputs...) })

	stepWork[agentStep], stepWork[agentEffect] = 1, len(step.effects)
	for _, effect := range step.effects {
		byteCount := countPeerBytes(effect)
		step.peerByteCounts = append(step.peerByteCounts, byteCount)
		stepWork[agentPeerByte] += byteCount
	}
	if sim.chargesWork {
		step.remainingCost = stepWork.getCost()
		// The first list of all rooms is loaded in one step, before the node serves anyone.
		if n.counts.work.add(&stepWork); d.hasDirectory {
			n.counts.longestStep = max(n.counts.longestStep, step.remainingCost)
		}
		sim.calibration.recordStep(&stepWork, cpuTime)
	}
	d.hasDirectory = d.hasDirectory || stepWork[agentRecord] > 0
}

func (d *agentDriver) finishStep() {
	step := d.step
	d.step = nil
	for index, effect := range step.effects {
		d.executeEffect(effect, step.peerByteCounts[index])
	}
	for _, input := range step.inputs {
		if stopped, isStopped := input.(cluster.ReplicaStopped); isStopped {
			d.node.removeReplica(stopped.Replica)
		}
	}
}

func (d *agentDriver) executeEffect(effect cluster.Effect, peerByteCount int) {
	switch n := d.node; effect := effect.(type) {
	case cluster.RoomClaimed, cluster.RegionsChanged:
	case cluster.HedgeAudio:
		if effect.Silence > 0 {
			n.counts.events[hedgedRooms] += len(effect.Rooms)
		}
	case cluster.StartReplica:
		n.startReplica(effect.Replica)
	case cluster.LimitForwarding:
		n.replicas[effect.Room].deadline = effect.Deadline
	case cluster.SendToRoom:
		n.replicas[effect.Room].deliverInput(effect.Input)
	case cluster.SendToClient:
		n.sendToClient(effect.Connection, effect.Message)
	case cluster.OpenTunnel:
		n.openTunnel(effect)
	case cluster.PermitForwarding:
		n.permitDeadline = effect.Deadline
	case cluster.MonitorNodes:
		n.detector.SetMembers(effect.Members)
	default:
		if peerByteCount > 0 {
			n.peers.executeEffect(effect, peerByteCount)
		} else {
			d.callStore(effect)
		}
	}
}

func (d *agentDriver) callStore(effect cluster.Effect) {
	d.node.callStore(effect, func(target store.Store) (reply any, deliver func()) {
		result, _ := storecall.Execute(context.Background(), target, effect)
		return result, func() {
			if result != nil {
				d.deliverInput(result)
			}
		}
	})
}
