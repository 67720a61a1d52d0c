package runner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
)

// handoverTail is how long after a node's exit the added gap of its streams is still measured.
const handoverTail = 2 * time.Second

func (i *injection) selectNode() int {
	if i.Node != scenario.BusiestNode {
		return i.Node
	}
	counts := make([]int, len(i.cluster.nodes))
	for index := range counts {
		counts[index] = len(i.listParticipantsOfNode(index))
	}
	return slices.Index(counts, slices.Max(counts))
}

func (r *run) listParticipantsOfNode(index int) (attached []*participant.Participant) {
	for _, p := range r.participants {
		if status := p.GetStatus(); status.IsPresent() && status.Node == r.cluster.nodes[index].name {
			attached = append(attached, p)
		}
	}
	return attached
}

func (i *injection) newNodeFaultStarter(index int) faultStarter {
	fault := history.Fault{Node: i.cluster.nodes[index].name}
	description := fmt.Sprintf("%s with %d participants", fault.Node, len(i.listParticipantsOfNode(index)))
	for _, side := range i.From {
		fault.From = append(fault.From, string(side))
	}
	if fault.From != nil {
		description += ", from " + strings.Join(fault.From, " and ")
	}
	return i.newFaultStarter(fault, description)
}

func (i *injection) killNode(index int) error {
	i.cluster.nodes[index].kill(i.newNodeFaultStarter(index))
	return i.restartAfterDelay(i.cluster.nodes[index])
}

func (i *injection) restartNode(index int) error {
	var finishers []func() []time.Duration
	for _, p := range i.listParticipantsOfNode(index) {
		finishers = append(finishers, p.Meter.MeasureAddedGaps())
	}
	if err := i.cluster.nodes[index].terminate(i.recovery, i.newNodeFaultStarter(index)); err != nil {
		return err
	}
	i.startTask(func() {
		sleepFor(i.recovery, handoverTail)
		i.mutex.Lock()
		defer i.mutex.Unlock()
		for _, finish := range finishers {
			i.addedGaps = append(i.addedGaps, finish()...)
		}
	})
	return i.restartAfterDelay(i.cluster.nodes[index])
}

func (i *injection) restartAllNodes() error {
	nextStart := time.Now()
	for index := range i.cluster.nodes {
		if !sleepFor(i.phase, time.Until(nextStart)) {
			return nil
		}
		nextStart = time.Now().Add(i.Interval)
		if err := i.restartNode(index); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) pauseNode(index int) {
	i.pauseProcess(i.cluster.nodes[index], i.newNodeFaultStarter(index))
}

func (i *injection) partitionNode(index int) {
	endFault := i.newNodeFaultStarter(index)()
	for _, side := range i.From {
		i.cluster.router.gates[side][index].Block()
	}
	sleepFor(i.phase, i.For)
	for _, side := range i.From {
		i.cluster.router.gates[side][index].Unblock()
	}
	endFault()
	i.progress.printf("< the partition of %s has ended", i.cluster.nodes[index].name)
}
