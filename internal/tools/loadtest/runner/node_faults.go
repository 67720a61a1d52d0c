package runner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// handoverTail is how long after a node's exit the added gap of its streams is still measured.
const handoverTail = 2 * time.Second

// applyToNode resolves selector, which is as scenario.Event.Node, and runs action on that node.
func (i *injection) applyToNode(selector int, action func(index int, startFault faultStarter) error) error {
	participantCounts, err := i.workers.CountParticipants(i.recovery)
	if err != nil {
		return err
	}
	index, counts := selector, i.cluster.orderByNode(participantCounts.Present)
	switch selector {
	case scenario.BusiestNode:
		index = slices.Index(counts, slices.Max(counts))
	case scenario.OwnerNode, scenario.StandbyNode:
		if index, err = i.findReplicaNode(); err != nil || index < 0 {
			return err
		}
	}
	return action(index, i.newNodeFaultStarter(index, counts[index]))
}

// findReplicaNode returns the index of the owner or the standby of Event.Room, or -1 after a warning if it has none.
func (i *injection) findReplicaNode() (index int, err error) {
	location, err := i.workers.LocateRoom(i.recovery, i.scenario.RoomPrefix+i.Room)
	role, url := "owner", location.OwnerURL
	if i.Node == scenario.StandbyNode {
		role, url = "standby", location.StandbyURL
	}
	if index = slices.Index(i.cluster.URLs(), url); index < 0 && err == nil {
		i.warnf("%s at %s was skipped, because no participant of %s knew its %s", i.Action, i.At, i.Room, role)
	}
	return index, err
}

func (i *injection) newNodeFault(name string) history.Fault {
	fault := history.Fault{Node: name}
	for _, side := range i.From {
		if side == scenario.SideClients && i.Direction == scenario.Outgoing {
			side = history.FromClientsByUDP
		}
		fault.From = append(fault.From, string(side))
	}
	return fault
}

func (i *injection) newNodeFaultStarter(index, participantCount int) faultStarter {
	fault := i.newNodeFault(i.cluster.nodes[index].name)
	description := fmt.Sprintf("%s with %d participants", fault.Node, participantCount)
	if fault.From != nil {
		description += ", from " + strings.Join(fault.From, " and ")
	}
	if i.Direction != "" {
		description += ", " + string(i.Direction) + " only"
	}
	return i.newFaultStarter(fault, description)
}

func (i *injection) killNode(index int, startFault faultStarter) error {
	i.cluster.nodes[index].kill(startFault)
	return i.restartAfterDelay(i.cluster.nodes[index])
}

func (i *injection) restartNode(index int, startFault faultStarter) error {
	node := i.cluster.nodes[index]
	measurement, err := i.workers.StartGapMeasurement(i.recovery, node.name)
	if err != nil {
		return err
	}
	if i.options.UpgradeBinary != "" {
		i.replaceBinary(index)
	}
	if err := node.terminate(i.recovery, startFault); err != nil {
		return err
	}
	i.tasks.Go(func() error {
		sleep.For(i.recovery, handoverTail)
		gaps, err := i.workers.FinishGapMeasurement(i.recovery, measurement)
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.addedGaps = append(i.addedGaps, gaps...)
		return err
	})
	return i.restartAfterDelay(node)
}

func (i *injection) replaceBinary(index int) {
	binary := i.options.UpgradeBinary
	if i.IsRollback {
		binary = i.options.ServerBinary
	}
	i.cluster.Nodes[index].SetBinary(binary)
	i.progress.printf("  %s will run %s", i.cluster.nodes[index].name, binary)
}

func (i *injection) restartAllNodes() error {
	start := time.Now()
	nextStart := start
	for index := range i.cluster.nodes {
		if !sleep.For(i.phase, time.Until(nextStart)) {
			i.warnf("the measured phase ended when %s had restarted %d of %d nodes", i.Action, index, len(i.cluster.nodes))
			return nil
		}
		nextStart = time.Now().Add(i.Interval)
		if err := i.applyToNode(index, i.restartNode); err != nil {
			return err
		}
	}
	i.progress.printf("< all %d nodes have restarted in %.1f s", len(i.cluster.nodes), time.Since(start).Seconds())
	return nil
}

func (i *injection) pauseNode(index int, startFault faultStarter) error {
	i.pauseProcess(i.cluster.nodes[index], startFault)
	return nil
}

func (i *injection) partitionNode(index int, startFault faultStarter) error {
	endFault := startFault()
	unblock := i.cluster.router.blockTraffic(index, i.From, i.Direction)
	sleep.For(i.phase, i.For)
	unblock()
	endFault()
	i.progress.printf("< the partition of %s has ended", i.cluster.nodes[index].name)
	return nil
}
