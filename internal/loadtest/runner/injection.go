package runner

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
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
	switch i.Action {
	case scenario.KillNode:
		return i.killNode(i.selectNode())
	case scenario.RestartNode:
		return i.restartNode(i.selectNode())
	case scenario.RollingRestart:
		return i.restartAllNodes()
	case scenario.PauseNode:
		i.pauseNode(i.selectNode())
	case scenario.PartitionNode:
		i.partitionNode(i.selectNode())
	case scenario.KillStoreMember:
		return i.killMember()
	case scenario.PauseStoreMember:
		i.pauseMembers(i.selectMembers())
	case scenario.SwitchNetwork:
		i.interruptParticipants(i.Gap, func(p *participant.Participant) func() { return p.SwitchNetwork(i.Notify) })
	case scenario.DisconnectClients:
		i.interruptParticipants(i.For, (*participant.Participant).Disconnect)
	case scenario.ChangeBurst:
		i.scheduleParticipants(fmt.Sprintf("%d changes each", i.ChangeCount), func(p *participant.Participant) { p.ChangeTracks(i.ChangeCount) })
	default:
		return fmt.Errorf("action %q is unknown", i.Action)
	}
	return nil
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
	fault.Action = string(i.Action)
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
	sleepFor(i.phase, i.RestartAfter)
	if err := process.ensureRunning(i.recovery); err != nil {
		return err
	}
	i.progress.printf("< %s has restarted", process.name)
	return nil
}

func (i *injection) pauseProcess(process *target, startFault faultStarter) {
	resume := process.pause(startFault)
	sleepFor(i.phase, i.For)
	resume()
	i.progress.printf("< the pause of %s has ended", process.name)
}

func (i *injection) interruptParticipants(outage time.Duration, interrupt func(*participant.Participant) (end func())) {
	i.scheduleParticipants(fmt.Sprintf("offline for %s", outage), func(p *participant.Participant) {
		i.countFault()
		end := interrupt(p)
		sleepFor(i.phase, outage)
		end()
	})
}

// scheduleParticipants applies action to the selected participants, spread evenly over Event.Over.
func (i *injection) scheduleParticipants(description string, action func(*participant.Participant)) {
	selected := i.selectParticipants()
	i.progress.printf("> %s: %d participants, %s", i.Action, len(selected), description)
	for rank, p := range selected {
		i.startTask(func() {
			if i.waitUntil(i.At + i.Over/time.Duration(len(selected))*time.Duration(rank)) {
				action(p)
			}
		})
	}
}

func (i *injection) selectParticipants() []*participant.Participant {
	var candidates []*participant.Participant
	for _, index := range i.random.Perm(len(i.participants)) {
		if p := i.participants[index]; (i.Group == "" || i.Group == p.Plan.Group.Name) && p.GetStatus().IsPresent() {
			candidates = append(candidates, p)
		}
	}
	return candidates[:i.CountSelected(len(candidates))]
}
