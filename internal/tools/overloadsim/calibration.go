package main

import (
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// fitRoundCount is enough for coordinate descent to converge on a dozen variables.
const fitRoundCount = 10_000

// calibration compares the counted cost of the agents' and replicas' steps with their real CPU time. The measured time never
// affects the run. A nil calibration measures nothing.
type calibration struct {
	mutex sync.Mutex
	// products and moments are the normal equations of the fit, in which a step is weighted by the inverse of its cost.
	products [workUnitCount][workUnitCount]float64
	moments  [workUnitCount]float64
	// The remaining fields are totals, for the agents and for the replicas.
	machines [2]struct{ cost, cpuTime, longestCost, longestCPUTime time.Duration }
}

// measureCPUTime calls run, and returns the CPU time of its thread meanwhile.
func (c *calibration) measureCPUTime(run func()) time.Duration {
	if c == nil {
		run()
		return 0
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The first interval is the cost of reading the clock.
	first, start := readThreadCPUTime(), readThreadCPUTime()
	run()
	return readThreadCPUTime() - start - (start - first)
}

func readThreadCPUTime() time.Duration {
	var value unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value); err != nil {
		panic(err)
	}
	return time.Duration(value.Nano())
}

func (c *calibration) recordStep(stepWork *work, cpuTime time.Duration) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cost, machine := stepWork.getCost(), &c.machines[stepWork[replicaStep]]
	machine.cost, machine.cpuTime = machine.cost+cost, machine.cpuTime+cpuTime
	machine.longestCost, machine.longestCPUTime = max(machine.longestCost, cost), max(machine.longestCPUTime, cpuTime)
	for row, count := range stepWork {
		if count == 0 {
			continue
		}
		weightedCount := float64(count) / float64(cost)
		c.moments[row] += weightedCount * float64(cpuTime)
		for column, otherCount := range stepWork {
			c.products[row][column] += weightedCount * float64(otherCount)
		}
	}
}

// fitCosts returns the non-negative least-squares estimate of each unit's nanoseconds.
func (c *calibration) fitCosts() (costs [workUnitCount]float64) {
	for range fitRoundCount {
		for row := range costs {
			residual := c.moments[row]
			for column, cost := range costs {
				residual -= c.products[row][column] * cost
			}
			if c.products[row][row] > 0 {
				costs[row] = max(costs[row]+residual/c.products[row][row], 0)
			}
		}
	}
	return costs
}

func (c *calibration) writeTable(output io.Writer) {
	fmt.Fprintf(output, "\n%-30s %10s %10s\n", "nanoseconds per unit", "charged", "fitted")
	for unit, fitted := range c.fitCosts() {
		if c.products[unit][unit] > 0 {
			fmt.Fprintf(output, "%-30s %10.1f %10.1f\n", unitCosts[unit].name, unitCosts[unit].nanoseconds, fitted)
		}
	}
	for index, name := range []string{"agents", "replicas"} {
		machine := c.machines[index]
		fmt.Fprintf(output, "%s: charged %.2f s, measured %.2f s; longest step charged %v, measured %v\n",
			name, machine.cost.Seconds(), machine.cpuTime.Seconds(), machine.longestCost.Round(time.Microsecond), machine.longestCPUTime.Round(time.Microsecond))
	}
}
