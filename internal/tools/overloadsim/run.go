package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	// warmupDuration covers the joins and the links to the standbys.
	warmupDuration = 7 * time.Second
	// baselineSeconds spans a refresh of every feed.
	baselineSeconds = 2
	// recoverySeconds is the time after the end of a trigger in which the cluster must return to its steady cost.
	recoverySeconds = 10
)

// result is what happened in one run.
type result struct {
	fault       fault
	nodeCount   int
	clientCount int
	// faultyNodes are those that the fault hit.
	faultyNodes         []*node
	affectedClientCount int
	// baseline has the seconds before the fault, and seconds those from its start on.
	baseline, seconds []second
	// regions is nil for a cluster without regions.
	regions *regionOutcome
}

// second is what happened in one second of a run.
type second struct {
	counts
	claims []claim
	// recordByteCount is the size of all node records at its end.
	recordByteCount int
	stallingCount   int
	// imbalance is the highest load of a running node at its end, as a multiple of their mean.
	imbalance float64
}

// runFault warms a new cluster up, injects f, and runs until afterSeconds after its end. It passes each second from
// the baseline on to reportSecond, with its end relative to the start of the fault.
func runFault(config config, f fault, afterSeconds int, reportSecond func(endSeconds int, s *second)) *result {
	if f.hasRegions {
		config.regionCount = cmp.Or(config.regionCount, defaultRegionCount)
	}
	sim := newSimulation(config)
	sim.advanceClock(warmupDuration)
	sim.chargesWork = true
	sim.takeSecond()
	runSeconds := func(first, end int) (seconds []second) {
		for index := first; index < end; index++ {
			sim.advanceClock(time.Second)
			seconds = append(seconds, sim.takeSecond())
			reportSecond(index+1, &seconds[len(seconds)-1])
		}
		return seconds
	}
	r := &result{fault: f, nodeCount: config.nodeCount, baseline: runSeconds(-baselineSeconds, 0)}
	sim.faultTick = sim.tick
	r.faultyNodes = f.inject(sim, f.duration)
	for _, c := range sim.listClients() {
		r.clientCount++
		isFaulty := func(conn *connection) bool { return slices.Contains(r.faultyNodes, conn.node) }
		if c.isAffected = c.isAffected || slices.ContainsFunc(c.connections, isFaulty); c.isAffected {
			r.affectedClientCount++
		}
	}
	r.seconds = runSeconds(0, f.getSeconds()+f.extraSeconds+afterSeconds)
	if config.regionCount > 0 {
		r.regions = new(sim.describeRegions())
	}
	return r
}

// getSeconds returns the duration of f, rounded up.
func (f fault) getSeconds() int {
	return int((f.duration + time.Second - 1) / time.Second)
}

// takeSecond returns what has happened since the last call.
func (sim *simulation) takeSecond() second {
	s := second{counts: sim.takeCounts(), claims: sim.store.claims, imbalance: sim.computeImbalance()}
	sim.store.claims = nil
	for _, record := range sim.store.records.ListRecords().Nodes {
		if s.recordByteCount += countJSONBytes(record); record.Stalling {
			s.stallingCount++
		}
	}
	return s
}

func (sim *simulation) computeImbalance() float64 {
	var highest, total, count int64
	for _, n := range sim.nodes {
		if load := n.agent.machine.Status().Load; n.state == nodeRunning {
			highest, total, count = max(highest, load), total+load, count+1
		}
	}
	return float64(highest*count) / float64(max(total, 1))
}

// sumSeconds returns the total of seconds, with the largest of their sizes.
func sumSeconds(seconds []second) (sum second) {
	for _, s := range seconds {
		sum.add(&s.counts)
		sum.imbalance = max(sum.imbalance, s.imbalance)
		sum.claims = append(sum.claims, s.claims...)
		sum.recordByteCount, sum.stallingCount = max(sum.recordByteCount, s.recordByteCount), max(sum.stallingCount, s.stallingCount)
	}
	return sum
}
