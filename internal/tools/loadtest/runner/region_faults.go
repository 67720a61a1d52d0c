package runner

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// regionFault is the part of a region's fault that concerns one process. The history has one fault for each.
type regionFault struct {
	process *target
	history.Fault
}

// applyToRegion injects the event into every node and member of its region at once.
func (i *injection) applyToRegion() error {
	region := i.Region
	if region == scenario.LeaderMember {
		leader, err := i.cluster.FindStoreLeader(i.phase)
		if err != nil {
			i.warnf("%s at %s was skipped, because the store had no leader", i.Action, i.At)
			return nil
		}
		region = i.scenario.Cluster.Regions.GetMemberRegion(leader)
	}
	faults := i.listRegionFaults(region)
	i.countFault()
	i.progress.printf("> %s: %s with %d processes%s", i.Action, layout.FormatRegion(region), len(faults), i.describeLeader(region))
	switch i.Action {
	case scenario.KillRegion:
		return i.killRegion(faults)
	case scenario.PauseRegion:
		for _, fault := range faults {
			defer fault.process.pause(i.newRegionFaultStarter(fault, history.PauseNode, history.PauseStoreMember))()
		}
	default:
		for _, fault := range faults {
			if fault.Node != "" {
				fault.From = []string{string(scenario.SideStore), string(scenario.SidePeers)}
			}
			// For the rest of the store, a member that is cut off is like a paused one.
			defer i.newRegionFaultStarter(fault, history.PartitionNode, history.PauseStoreMember)()()
		}
		defer i.cluster.PartitionRegion(region)()
	}
	sleep.For(i.phase, i.For)
	i.progress.printf("< the fault of %s has ended", layout.FormatRegion(region))
	return nil
}

func (i *injection) describeLeader(region int) string {
	if leader, err := i.cluster.FindStoreLeader(i.phase); err == nil && i.scenario.Cluster.Regions.GetMemberRegion(leader) == region {
		return fmt.Sprintf(", and the store's leader %s", i.cluster.members[leader].name)
	}
	return ""
}

func (i *injection) listRegionFaults(region int) (faults []regionFault) {
	regions := i.scenario.Cluster.Regions
	for index, node := range i.cluster.nodes {
		if regions.GetNodeRegion(index, len(i.cluster.nodes)) == region {
			faults = append(faults, regionFault{node, history.Fault{Node: node.name}})
		}
	}
	for index, member := range i.cluster.members {
		if regions.GetMemberRegion(index) == region {
			faults = append(faults, regionFault{member, history.Fault{StoreMember: member.name}})
		}
	}
	return faults
}

func (i *injection) newRegionFaultStarter(fault regionFault, nodeAction, memberAction string) faultStarter {
	if fault.Action, fault.ScheduledAt = nodeAction, i.At; fault.Node == "" {
		fault.Action = memberAction
	}
	return func() func() { return i.recorder.StartFault(fault.Fault) }
}

// killRegion stops all processes before it kills the first, so that none of them reacts to the others' exits.
func (i *injection) killRegion(faults []regionFault) error {
	for _, fault := range faults {
		if fault.process.recordStop(i.newRegionFaultStarter(fault, history.KillNode, history.KillStoreMember)) {
			fault.process.Pause()
		}
	}
	var restarts errgroup.Group
	for _, fault := range faults {
		restarts.Go(func() error {
			fault.process.Kill()
			return i.restartAfterDelay(fault.process)
		})
	}
	return restarts.Wait()
}
