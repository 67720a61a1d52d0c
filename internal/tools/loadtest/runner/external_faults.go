package runner

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// assumedRestartTime stands for the drain and the start of a process that the run cannot observe.
const assumedRestartTime = 2500 * time.Millisecond

// recordExternalFault records a node or store event that another program injects on the same schedule.
func (i *injection) recordExternalFault() {
	duration := i.For
	if duration == 0 {
		duration = i.RestartAfter + assumedRestartTime
	}
	for rank, fault := range i.listExternalTargets() {
		i.startTask(func() {
			// A run that started late omits the faults that had ended by then.
			if offset := i.At + time.Duration(rank)*i.Interval; offset+duration > i.lateness && i.waitUntil(offset) {
				defer i.newFaultStarter(fault, cmp.Or(fault.Node, fault.StoreMember)+" (injected externally)")()()
				i.waitUntil(offset + duration)
			}
		})
	}
}

func (i *injection) listExternalTargets() (faults []history.Fault) {
	nodeNames := i.options.Remote.NodeNames
	switch {
	case i.Action == scenario.RollingRestart:
		for _, name := range nodeNames {
			faults = append(faults, history.Fault{Node: name})
		}
	case i.Action != scenario.KillStoreMember && i.Action != scenario.PauseStoreMember:
		faults = append(faults, i.newNodeFault(nodeNames[i.Node]))
	case i.Member == scenario.LeaderMember:
		faults = append(faults, history.Fault{StoreMember: "leader"})
	default:
		for index := range i.scenario.Cluster.StoreMemberCount {
			if i.Member == index || i.Member == scenario.AllMembers {
				faults = append(faults, history.Fault{StoreMember: fmt.Sprintf("store-%d", index)})
			}
		}
	}
	return faults
}
