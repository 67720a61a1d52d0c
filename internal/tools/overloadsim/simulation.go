package main

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// wallClockStart puts the rounds of rebalancing at 2.5 s and 6.5 s, so that none sees the loads during the joins.
var wallClockStart = time.Date(2030, time.January, 1, 0, 0, 1, 500_000_000, time.UTC)

// config describes the simulated cluster.
type config struct {
	nodeCount int
	// regionCount is 0 for a cluster without regions. regionRTT is the round trip between two.
	regionCount int
	regionRTT   time.Duration
	// roomScale is the fraction of 100 rooms and 750 clients per node.
	roomScale float64
	// seedURLCount is the number of nodes that a client is configured with, or 0 for all.
	seedURLCount int
	// slowdown is the time that work takes, as a multiple of its cost. It stands for media, garbage collection and a busy host.
	slowdown float64
	seed     uint64
	// calibration, if set, also receives the real CPU time of every step.
	calibration *calibration
}

// peakConfig is the cluster that rsfu is designed for: 60 nodes, 6,000 rooms and 45,000 clients.
var peakConfig = config{nodeCount: 60, regionRTT: 80 * time.Millisecond, roomScale: 1, slowdown: 3, seed: 1}

// simulation is one simulated cluster with its clients.
type simulation struct {
	config
	// faultTick is math.MaxInt until the fault starts.
	tick, faultTick int
	random          *rand.Rand
	// chargesWork is false during the warmup, whose joins are ten times as dense as real ones.
	chargesWork bool
	// actions run between two ticks, so they may change any actor. They are indexed by tick.
	actions map[int][]func()

	actors     []*actor
	store      *storeActor
	nodes      []*node
	nodesByURL map[string]*node
	shards     []*shard
}

func newSimulation(config config) *simulation {
	sim := &simulation{
		config: config, faultTick: math.MaxInt, random: rand.New(rand.NewPCG(config.seed, 0)), actions: map[int][]func(){},
		nodes: make([]*node, config.nodeCount), nodesByURL: map[string]*node{},
	}
	sim.store = newStoreActor(sim)
	for index := range config.nodeCount {
		startNode(sim.addActor(), index)
	}
	for _, home := range sim.nodes {
		sim.shards = append(sim.shards, newShard(sim, home))
	}
	for _, a := range sim.actors {
		a.outboxes = [2][][]message{make([][]message, len(sim.actors)), make([][]message, len(sim.actors))}
	}
	return sim
}

func (sim *simulation) forkRandom() *rand.Rand   { return rand.New(rand.NewPCG(sim.random.Uint64(), 0)) }
func (sim *simulation) getUptime() time.Duration { return toDuration(sim.tick) }
func (sim *simulation) readClock() time.Time     { return wallClockStart.Add(sim.getUptime()) }

// isDue reports whether a timer with the given interval and a phase of offset ticks fires in this tick.
func (sim *simulation) isDue(interval time.Duration, offset int) bool {
	return (sim.tick+offset)%toTicks(interval) == 0
}

func (sim *simulation) scheduleAction(delay time.Duration, run func()) {
	tick := sim.tick + toTicks(delay)
	sim.actions[tick] = append(sim.actions[tick], run)
}

// advanceClock runs the ticks of duration. Clients read the state of the nodes, so they run in a phase of their own.
func (sim *simulation) advanceClock(duration time.Duration) {
	for range toTicks(duration) {
		for index := 0; index < len(sim.actions[sim.tick]); index++ {
			sim.actions[sim.tick][index]()
		}
		delete(sim.actions, sim.tick)
		sim.store.runTick()
		runInParallel(sim.nodes, (*node).runTick)
		runInParallel(sim.shards, (*shard).runTick)
		sim.tick++
	}
}

func runInParallel[T any](items []T, run func(T)) {
	var takenCount atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(items)) {
		workers.Go(func() {
			for index := int(takenCount.Add(1)) - 1; index < len(items); index = int(takenCount.Add(1)) - 1 {
				run(items[index])
			}
		})
	}
	workers.Wait()
}
