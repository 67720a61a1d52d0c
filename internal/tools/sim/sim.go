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

// world is one run.
type world struct {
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
	return runSeed(seed, trace, (*world).scheduleEvents)
}

// eventScheduler schedules what happens in phase, and returns phase or a longer duration.
type eventScheduler func(w *world, phase time.Duration) time.Duration

func runSeed(seed uint64, trace io.Writer, scheduleEvents eventScheduler, options ...func(*world)) (result Result) {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: map[string]int{}, hasBackend: seed%3 == 0, blocksHeartbeats: seed%4 == 0}
	w.store = &simulatedStore{world: w, Store: memstore.New()}
	w.oracle = &oracle{world: w, rooms: map[string]*roomHistory{}, webhooks: map[int64][]replica.Delivery{}}
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			result.Violation = fmt.Errorf("at %s: %s", w.now, value)
		default:
			result.Violation = fmt.Errorf("at %s: panic: %v\n%s", w.now, value, debug.Stack())
		}
		digest := fnv.New64()
		_, _ = fmt.Fprint(digest, w.now, w.lastOrder, w.random.Uint64(), w.counts)
		result.Counts, result.Digest = w.counts, digest.Sum64()
	}()
	for _, applyOption := range options {
		applyOption(w)
	}
	w.runPhases(scheduleEvents)
	return result
}

func (w *world) runPhases(scheduleEvents eventScheduler) {
	// One run in eight is long enough for sessions to expire and rooms to be deleted.
	isLong := w.random.IntN(8) == 0
	faultPhase := w.drawDuration(5*time.Second, 15*time.Second)
	if isLong {
		faultPhase += resumeWindow
	}
	for index := range w.drawHostCount() {
		w.hosts = append(w.hosts, newHost(w, index))
		w.hosts[index].startNode()
	}
	for roomIndex := range 1 + w.random.IntN(2) {
		for clientIndex := range 2 + w.random.IntN(3) {
			w.schedule(w.drawDuration(0, joinDuration), func() {
				w.startClient(fmt.Sprint("room-", roomIndex), fmt.Sprint("student-", clientIndex))
			})
		}
	}
	w.runFor(scheduleEvents(w, faultPhase))

	w.quiet, w.restartsImmediately = true, true
	w.logf("quiet period starts")
	for _, host := range w.hosts {
		host.node.trapCountdown = 0
		host.startNode()
	}
	w.runUntil("converge", convergenceTimeout, w.oracle.findDivergence)
	if w.regions.nodesPerRegion > 0 {
		w.runUntil("return to the home regions", regionReturnTimeout, w.findDisplacedRoom)
	}
	if isLong {
		for _, client := range w.clients {
			client.leaveRoom()
		}
		w.closeModeratedRooms()
		timeout := tokenLifetime + convergenceTimeout
		if w.messages != nil {
			timeout += replica.IdleTimeout // A ban or a history keeps a room until it is released.
		}
		w.runUntil("clean up", timeout, w.oracle.findLeakedRecord)
	}
}

// scheduleEvents chooses between faults and a planned run, and returns phase or a longer duration.
func (w *world) scheduleEvents(phase time.Duration) time.Duration {
	switch w.random.IntN(20) {
	case 0, 1:
		w.scheduleRollingRestart(phase)
	case 2, 3:
		w.scheduleOperatorMoves(phase)
	case 4:
		w.scheduleScaleOut()
		phase = max(phase, scaleOutDuration)
	case 5:
		return w.scheduleFailureInOutage()
	default:
		w.scheduleFaults(phase)
		if w.hasBackend {
			w.scheduleModeration()
		}
		return phase
	}
	w.oracle.samplePackets(map[flow]bool{})
	return phase
}

// runUntil runs until findProblem returns nil.
func (w *world) runUntil(goal string, timeout time.Duration, findProblem func() error) {
	for deadline := w.now + timeout; ; {
		w.runFor(time.Second)
		problem := findProblem()
		if problem == nil {
			return
		}
		if w.now >= deadline {
			failf("did not %s within %s: %v", goal, timeout, problem)
		}
	}
}

// violation is the panic value that ends a run.
type violation string

func failf(format string, args ...any) {
	panic(violation(fmt.Sprintf(format, args...)))
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) drawDuration(lowest, highest time.Duration) time.Duration {
	return lowest + time.Duration(w.random.Int64N(int64(highest-lowest)+1))
}

func drawItem[T any](w *world, items []T) T {
	return items[w.random.IntN(len(items))]
}

func (w *world) forkRandom() *rand.Rand {
	return rand.New(rand.NewPCG(w.random.Uint64(), 0))
}
