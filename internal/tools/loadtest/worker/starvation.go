package worker

import (
	"context"
	"sync"
	"syscall"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/cpulimit"
)

// StarveGroup limits the workers of a scenario.Participant.IsStarved group to cores in all, until ctx ends.
func (p *Pool) StarveGroup(ctx context.Context, groupName string, cores float64) {
	var workers []*process
	for index, assigned := range p.shares {
		if assigned.starvedGroup == groupName {
			workers = append(workers, p.processes[index])
		}
	}
	var limits sync.WaitGroup
	for _, worker := range workers {
		limits.Go(func() {
			cpulimit.Apply(ctx, cpulimit.Process{GetPID: worker.getPID, Pause: worker.pause}, cores/float64(len(workers)))
		})
	}
	limits.Wait()
}

func (p *process) getPID() int { return p.command.Process.Pid }

// pause stops the worker until every overlapping pause has called its resume. A signal fails only after the exit.
func (p *process) pause() (resume func()) {
	addPauses := func(count int) {
		p.pauseMutex.Lock()
		defer p.pauseMutex.Unlock()
		signal := syscall.SIGSTOP
		if p.pauseCount += count; p.pauseCount == 0 {
			signal = syscall.SIGCONT
		}
		_ = p.command.Process.Signal(signal)
	}
	addPauses(1)
	return func() { addPauses(-1) }
}
