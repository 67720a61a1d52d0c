// Package sim runs a whole cluster and its clients in one goroutine, on a virtual clock. The nodes and
// clients are the real state machines; only sockets, the store's latency and media are modeled. Every
// choice comes from one seed, so a failure replays exactly.
package sim

import (
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
)

const (
	joinDuration = 3 * time.Second
	resumeWindow = 30 * time.Second
	// convergenceTimeout covers the expiry of a session that vanished as the faults ended, under an
	// owner that a sweep had to replace.
	convergenceTimeout = 50 * time.Second
	// tokenLifetime is short, so that closed rooms are deleted within a run.
	tokenLifetime = 70 * time.Second
)

// Result describes one run.
type Result struct {
	// Violation is the first broken promise, or nil.
	Violation error
	// Counts tells how often each fault, claim case and other notable event occurred.
	Counts map[string]int
	// Digest summarizes the time and order of everything that happened.
	Digest uint64
}

// simulation is one run.
type simulation struct {
	scheduler
	random *rand.Rand
	trace  io.Writer
	counts map[string]int

	store   *simulatedStore
	hosts   []*host
	clients []*client
	oracle  *oracle
	// quiet is set when faults and changes have ended.
	quiet               bool
	restartsImmediately bool
	// hasBackend adds a moderator and a webhook receiver.
	hasBackend bool
	// blocksHeartbeats leaves every failure to the clients and the leases, as a firewall for UDP does.
	blocksHeartbeats bool
	moderationCalls  []*moderationCall
	// messages is nil in a run without messages.
	messages *messageOracle
	// moving is nil in a run without the moving transport.
	moving  *movingSettings
	regions regionLayout
	// extraHostCount is added to the drawn number of hosts in a run without regions.
	extraHostCount int
	// boundsReconnects tells that the run has its own limit for reconnects, which then do not count toward a collision's.
	boundsReconnects bool
}

// Run simulates seed. If trace is not nil, it receives a line for every fault and message.
func Run(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, (*simulation).scheduleEvents)
}

// eventScheduler schedules what happens in phase, and returns phase or a longer duration.
type eventScheduler func(sim *simulation, phase time.Duration) time.Duration

func runSeed(seed uint64, trace io.Writer, scheduleEvents eventScheduler, options ...func(*simulation)) (result Result) {
	sim := &simulation{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: map[string]int{}, hasBackend: seed%3 == 0, blocksHeartbeats: seed%4 == 0}
	sim.store = &simulatedStore{simulation: sim, Store: memstore.New()}
	sim.oracle = &oracle{simulation: sim, rooms: map[string]*roomHistory{}, webhooks: map[int64][]replica.Delivery{}}
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			result.Violation = fmt.Errorf("at %s: %s", sim.now, value)
		default:
			result.Violation = fmt.Errorf("at %s: panic: %v\n%s", sim.now, value, debug.Stack())
		}
		digest := fnv.New64()
		_, _ = fmt.Fprint(digest, sim.now, sim.lastOrder, sim.random.Uint64(), sim.counts)
		result.Counts, result.Digest = sim.counts, digest.Sum64()
	}()
	for _, applyOption := range options {
		applyOption(sim)
	}
	sim.runPhases(scheduleEvents)
	return result
}

func (sim *simulation) runPhases(scheduleEvents eventScheduler) {
	// One run in eight is long enough for sessions to expire and rooms to be deleted.
	isLong := sim.random.IntN(8) == 0
	faultPhase := sim.drawDuration(5*time.Second, 15*time.Second)
	if isLong {
		faultPhase += resumeWindow
	}
	for index := range sim.drawHostCount() {
		sim.hosts = append(sim.hosts, newHost(sim, index))
		sim.hosts[index].startNode()
	}
	for roomIndex := range 1 + sim.random.IntN(2) {
		for clientIndex := range 2 + sim.random.IntN(3) {
			sim.schedule(sim.drawDuration(0, joinDuration), func() {
				sim.startClient(fmt.Sprint("room-", roomIndex), fmt.Sprint("student-", clientIndex))
			})
		}
	}
	sim.runFor(scheduleEvents(sim, faultPhase))

	sim.quiet, sim.restartsImmediately = true, true
	sim.logf("quiet period starts")
	for _, host := range sim.hosts {
		host.node.pendingFaultCountdown = 0
		host.startNode()
	}
	sim.runUntil("converge", convergenceTimeout, sim.oracle.findDivergence)
	if sim.regions.nodesPerRegion > 0 {
		sim.runUntil("return to the home regions", regionReturnTimeout, sim.findDisplacedRoom)
	}
	if isLong {
		for _, client := range sim.clients {
			client.leaveRoom()
		}
		sim.closeModeratedRooms()
		timeout := tokenLifetime + convergenceTimeout
		if sim.messages != nil {
			timeout += replica.IdleTimeout // A ban or a history keeps a room until it is released.
		}
		sim.runUntil("clean up", timeout, sim.oracle.findLeakedRecord)
	}
}

// scheduleEvents chooses between faults and a planned run, and returns phase or a longer duration.
func (sim *simulation) scheduleEvents(phase time.Duration) time.Duration {
	switch sim.random.IntN(20) {
	case 0, 1:
		sim.scheduleRollingRestart(phase)
	case 2, 3:
		sim.scheduleOperatorMoves(phase)
	case 4:
		sim.scheduleScaleOut()
		phase = max(phase, scaleOutDuration)
	case 5:
		return sim.scheduleFailureInOutage()
	default:
		sim.scheduleFaults(phase)
		if sim.hasBackend {
			sim.scheduleModeration()
		}
		return phase
	}
	sim.oracle.samplePackets(map[flow]bool{})
	return phase
}

// runUntil runs until findProblem returns nil.
func (sim *simulation) runUntil(goal string, timeout time.Duration, findProblem func() error) {
	for deadline := sim.now + timeout; ; {
		sim.runFor(time.Second)
		problem := findProblem()
		if problem == nil {
			return
		}
		if sim.now >= deadline {
			failf("did not %s within %s: %v", goal, timeout, problem)
		}
	}
}

// violation is the panic value that ends a run.
type violation string

func failf(format string, args ...any) {
	panic(violation(fmt.Sprintf(format, args...)))
}

func (sim *simulation) logf(format string, args ...any) {
	if sim.trace != nil {
		_, _ = fmt.Fprintf(sim.trace, "%9.4f %s\n", sim.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (sim *simulation) drawDuration(lowest, highest time.Duration) time.Duration {
	return lowest + time.Duration(sim.random.Int64N(int64(highest-lowest)+1))
}

func drawItem[T any](sim *simulation, items []T) T {
	return items[sim.random.IntN(len(items))]
}

func (sim *simulation) forkRandom() *rand.Rand {
	return rand.New(rand.NewPCG(sim.random.Uint64(), 0))
}
