package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
)

// Options tell how to run the workers.
type Options struct {
	// Command is the path and the arguments of a program that calls Serve. It is required.
	Command []string
	// Count is the number of workers, and CoreCount the GOMAXPROCS of each. With 0, they follow from
	// the load and from this machine's cores.
	Count, CoreCount int
	// Shard limits the workers to some of the rooms.
	Shard Shard
	// CPUProfilePath, if set, receives a profile of the first worker.
	CPUProfilePath string
	// SettleTimeout, if set, replaces wait.SettleTimeout for the waits after the measured phase.
	SettleTimeout time.Duration
}

// GetSettleTimeout returns the limit of each wait after the measured phase.
func (o Options) GetSettleTimeout() time.Duration {
	return cmp.Or(o.SettleTimeout, wait.SettleTimeout)
}

// Pool is the workers of one run. Its methods are safe for concurrent use. Each applies to all
// workers and fails if one of them fails or ctx ends.
type Pool struct {
	// Shared is valid until Close.
	Shared *SharedState

	options         Options
	scenario        *scenario.Scenario
	sharedStatePath string
	shares          []share
	processes       []*process
	lastGapID       atomic.Uint64
}

// StartPool starts the processes and keeps a file in directory. The caller must Close the result.
func StartPool(s *scenario.Scenario, options Options, directory string) (*Pool, error) {
	if len(options.Command) == 0 {
		return nil, errors.New("worker command is empty")
	}
	machineCoreCount := runtime.GOMAXPROCS(0)
	shares, err := assignRooms(s.ExpandParticipants(), options, machineCoreCount)
	if err != nil {
		return nil, err
	}
	p := &Pool{options: options, scenario: s, sharedStatePath: filepath.Join(directory, "shared-state"), shares: shares}
	if p.Shared, err = mapSharedState(p.sharedStatePath); err != nil {
		return nil, err
	}
	coreCount := cmp.Or(options.CoreCount, min(max(machineCoreCount/len(shares), minCoreCount), maxCoreCount))
	for index := range shares {
		started, err := startProcess(options.Command, coreCount)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start worker %d: %w", index, err), p.Close())
		}
		p.processes = append(p.processes, started)
	}
	return p, nil
}

// DescribeLoad returns the numbers of participants, rooms and workers as text.
func (p *Pool) DescribeLoad() string {
	var total share
	for _, assigned := range p.shares {
		total.add(assigned)
	}
	return fmt.Sprintf("%d participants in %d rooms (worker processes: %d)", total.participantCount, len(total.rooms), len(p.processes))
}

// CheckExits returns an error if a worker has exited.
func (p *Pool) CheckExits() error {
	for index, worker := range p.processes {
		select {
		case <-worker.exited:
			return fmt.Errorf("worker %d exited unexpectedly: %v", index, worker.command.ProcessState)
		default:
		}
	}
	return nil
}

// Close ends the workers, whose participants vanish without leaving, and waits for their exit.
func (p *Pool) Close() error {
	var stops errgroup.Group
	for index, worker := range p.processes {
		stops.Go(func() error {
			if err := worker.stop(); err != nil {
				return fmt.Errorf("worker %d: %w", index, err)
			}
			return nil
		})
	}
	return errors.Join(stops.Wait(), p.Shared.unmap())
}

// callEach calls method on all workers at once, and returns their results by index.
func callEach[Result any](ctx context.Context, p *Pool, method string, getArgument func(index int) any) ([]Result, error) {
	results := make([]Result, len(p.processes))
	calls, ctx := errgroup.WithContext(ctx)
	for index, worker := range p.processes {
		calls.Go(func() error {
			if err := worker.call(ctx, method, getArgument(index), &results[index]); err != nil {
				return fmt.Errorf("worker %d: %w", index, err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err // an abandoned call may still write to results
	}
	return results, nil
}

// callAll is callEach with one argument for all.
func callAll[Result any](ctx context.Context, p *Pool, method string, argument any) ([]Result, error) {
	return callEach[Result](ctx, p, method, func(int) any { return argument })
}

// runAll is callAll for a method without a result.
func (p *Pool) runAll(ctx context.Context, method string, argument any) error {
	_, err := callAll[none](ctx, p, method, argument)
	return err
}
