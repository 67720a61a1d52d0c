package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// injection is one event in progress.
type injection struct {
	*timeline
	scenario.Event
	random    *rand.Rand
	countOnce sync.Once
}

// execute returns when the event is undone, or has left that to tasks of its own.
func (i *injection) execute() error {
	if i.options.Remote != nil && !i.Action.IsClientAction() {
		i.recordExternalFault()
		return nil
	}
	switch i.Action {
	case scenario.KillNode:
		return i.applyToNode(i.Node, i.killNode)
	case scenario.RestartNode:
		return i.applyToNode(i.Node, i.restartNode)
	case scenario.RollingRestart:
		return i.restartAllNodes()
	case scenario.PauseNode:
		return i.applyToNode(i.Node, i.pauseNode)
	case scenario.PartitionNode:
		return i.applyToNode(i.Node, i.partitionNode)
	case scenario.StarveNode:
		return i.applyToNode(i.Node, i.starveNode)
	case scenario.LimitNodeLink:
		return i.applyToNode(i.Node, i.limitNodeLink)
	case scenario.StarveClients:
		return i.starveClients()
	case scenario.KillStoreMember:
		return i.killMember()
	case scenario.PauseStoreMember:
		i.pauseMembers(i.selectMembers())
		return nil
	case scenario.KillRegion, scenario.PauseRegion, scenario.PartitionRegion:
		return i.applyToRegion()
	case scenario.SwitchNetwork, scenario.DisconnectClients:
		return i.applyToParticipants(fmt.Sprintf("offline for %s", max(i.Gap, i.For)))
	case scenario.BlockNode:
		return i.applyToParticipants(fmt.Sprintf("without node %d for %s", i.Node, i.For))
	case scenario.ChangeBurst:
		return i.applyToParticipants(fmt.Sprintf("%d changes each", i.ChangeCount))
	case scenario.LimitBandwidth:
		return i.applyToParticipants(fmt.Sprintf("%.0f kbps for %s", i.DownKbps, i.For))
	default:
		return fmt.Errorf("action %q is unknown", i.Action)
	}
}

// countFault counts the event once, however many targets it has.
func (i *injection) countFault() {
	i.countOnce.Do(func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.faultsByAction[string(i.Action)]++
	})
}

// newFaultStarter returns the starter of a process fault. description names its target.
func (i *injection) newFaultStarter(fault history.Fault, description string) faultStarter {
	fault.Action, fault.ScheduledAt = string(i.Action), i.At
	if i.For > 0 {
		description += fmt.Sprintf(", for %s", i.For)
	}
	return func() func() {
		i.countFault()
		i.progress.printf("> %s: %s", i.Action, description)
		return i.recorder.StartFault(fault)
	}
}

func (i *injection) restartAfterDelay(process *target) error {
	sleep.For(i.phase, i.RestartAfter)
	if err := process.ensureRunning(i.recovery); err != nil {
		return err
	}
	i.progress.printf("< %s has restarted", process.name)
	return nil
}

func (i *injection) pauseProcess(process *target, startFault faultStarter) {
	resume := process.pause(startFault)
	ctx, cancel := context.WithTimeout(i.phase, i.For)
	defer cancel()
	for i.Cycle.Stop > 0 && sleep.For(ctx, i.Cycle.Stop) {
		process.interruptPause(func() { sleep.For(ctx, i.Cycle.Run) })
	}
	<-ctx.Done()
	resume()
	i.progress.printf("< the pause of %s has ended", process.name)
}

// applyToParticipants selects the participants and spreads their start times evenly over Event.Over.
func (i *injection) applyToParticipants(description string) error {
	selected, err := i.selectParticipants()
	if err != nil {
		return err
	}
	event := worker.ClientEvent{Event: i.Event, Offsets: map[int]time.Duration{}}
	for rank, index := range selected {
		event.Offsets[index] = i.At + i.Over/time.Duration(len(selected))*time.Duration(rank)
	}
	i.progress.printf("> %s: %d participants, %s", i.Action, len(selected), description)
	isApplied, err := i.workers.ApplyClientEvent(i.recovery, event)
	if isApplied && i.Action != scenario.ChangeBurst {
		i.countFault()
	}
	return err
}

// selectParticipants returns indexes into Scenario.ExpandParticipants.
func (i *injection) selectParticipants() ([]int, error) {
	if i.Action == scenario.LimitBandwidth {
		return i.SelectRateLimited(i.scenario.ExpandParticipants()), nil
	}
	candidates, err := i.workers.ListPresent(i.recovery, i.Group)
	i.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return candidates[:i.CountSelected(len(candidates))], err
}
