package runner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
)

// handoverTail is how long after a node's exit the added gap of its streams is still measured.
const handoverTail = 2 * time.Second

// applyToNode resolves selector, an index or scenario.BusiestNode, and runs action on that node.
func (i *injection) applyToNode(selector int, action func(index int, startFault faultStarter) error) error {
	census, err := i.workers.CountParticipants(i.recovery)
	if err != nil {
		return err
	}
	index, counts := selector, i.cluster.orderByNode(census.Present)
	if selector == scenario.BusiestNode {
		index = slices.Index(counts, slices.Max(counts))
	}
	return action(index, i.newNodeFaultStarter(index, counts[index]))
}

func (i *injection) newNodeFault(name string) history.Fault {
	fault := history.Fault{Node: name}
	for _, side := range i.From {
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
		wait.For(i.recovery, handoverTail)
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
		if !wait.For(i.phase, time.Until(nextStart)) {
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
	for _, side := range i.From {
		i.cluster.router.gates[side][index].Block()
	}
	wait.For(i.phase, i.For)
	for _, side := range i.From {
		i.cluster.router.gates[side][index].Unblock()
	}
	endFault()
	i.progress.printf("< the partition of %s has ended", i.cluster.nodes[index].name)
	return nil
}
