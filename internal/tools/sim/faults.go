package sim

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

// faultCount is the number of overlapping faults of one kind that are in force.
type faultCount int

func (sim *simulation) applyFault(count *faultCount, duration time.Duration) {
	*count++
	sim.schedule(duration, func() { *count-- })
}

// fault has the random parameters of one injection. Each kind uses some of them.
type fault struct {
	*simulation
	host     *host
	client   *client
	duration time.Duration
}

type faultKind struct {
	name   string
	inject func(fault)
}

var faultKinds = []faultKind{
	{"crash", func(f fault) { f.scheduleBetweenActions(f.host.node.exit) }},
	{"pause", func(f fault) { n := f.host.node; f.scheduleBetweenActions(func() { n.pause(f.duration) }) }},
	{"drain", fault.drainNode},
	{"drain and undrain", fault.drainAndUndrain},
	{"move", fault.moveRoom},
	{"store partition", func(f fault) { f.apply(&f.host.storePartitions) }},
	{"peer partition", func(f fault) { f.apply(&f.host.peerPartitions) }},
	{"heartbeat partition", func(f fault) { f.apply(&f.host.heartbeatPartitions) }},
	{"false suspicion", fault.suspectNode},
	{"partition of two nodes", func(f fault) { f.apply(f.host.getPairPartitions(drawItem(f.simulation, f.hosts))) }},
	{"client partition", func(f fault) { f.apply(&f.host.clientPartitions) }},
	{"client and peer partition", func(f fault) { f.apply(&f.host.clientPartitions, &f.host.peerPartitions) }},
	{"full partition", func(f fault) { f.apply(&f.host.clientPartitions, &f.host.peerPartitions, &f.host.storePartitions) }},
	{"partition of one client", func(f fault) { f.apply(f.client.partitions[f.host]) }},
	{"watch stall", func(f fault) { f.apply(&f.host.watchStalls) }},
	{"store outage", func(f fault) { f.apply(&f.store.outages) }},
	{"flaky store", func(f fault) { f.apply(&f.store.flakyFaults) }},
	{"client outage", func(f fault) { f.apply(&f.client.outages) }},
	{"network switch", fault.switchNetwork},
	{"socket reset", fault.resetSockets},
	{"change burst", fault.startChangeBurst},
	{"blocked page", fault.blockPage},
	{"page reload", fault.reloadClient},
	{"client vanishes", fault.killClient},
	{"client leaves", func(f fault) { f.client.leaveRoom() }},
	{"canceled join", fault.cancelJoin},
	{"delayed join", fault.delayJoin},
	{"false network hint", func(f fault) { f.client.step(clientstate.NetworkChanged{}) }},
}

// harmlessFaultNames may cause only a wrong activation, which no participant may notice.
var harmlessFaultNames = []string{"false suspicion", "heartbeat partition"}

// ListFaultNames returns the keys of Result.Counts that count injected faults.
func ListFaultNames() []string {
	var names []string
	for _, kind := range faultKinds {
		names = append(names, "fault: "+kind.name)
	}
	return names
}

// scheduleFaults injects faults that all end within phase. Each run uses its own few kinds at its own
// rate, which reaches rare combinations sooner than drawing from all kinds does.
func (sim *simulation) scheduleFaults(phase time.Duration) {
	var kinds []faultKind
	for range 1 + sim.random.IntN(6) {
		kinds = append(kinds, drawItem(sim, faultKinds))
	}
	maxInterval := sim.drawDuration(500*time.Millisecond, 6*time.Second)
	for at := sim.drawDuration(0, 4*time.Second); at < phase; at += sim.drawDuration(0, maxInterval) {
		sim.schedule(at, func() { sim.injectFault(drawItem(sim, kinds), phase) })
	}
}

// injectFault sometimes adds a fault of any kind at the same instant or during the move that this one
// causes: the standby fails with the owner, or the target, the store or a client in mid-handover.
func (sim *simulation) injectFault(kind faultKind, phase time.Duration) {
	if len(sim.clients) == 0 || sim.now >= phase {
		return
	}
	f := sim.drawFault(phase)
	sim.logf("FAULT %s (%s, %s, %s)", kind.name, f.host.name, f.client, f.duration)
	sim.counts["fault: "+kind.name]++
	if slices.ContainsFunc(sim.clients, func(c *client) bool { return !c.dead && c.isMoving() }) {
		sim.counts["fault during a move"]++
	}
	sim.oracle.lastFaultEnd = max(sim.oracle.lastFaultEnd, sim.now+f.duration)
	sim.oracle.mayChangePresence = sim.oracle.mayChangePresence || !slices.Contains(harmlessFaultNames, kind.name)
	kind.inject(f)
	if sim.random.IntN(4) == 0 {
		delay := sim.drawDuration(0, drawItem(sim, []time.Duration{0, 200 * time.Millisecond, 2 * time.Second}))
		sim.schedule(delay, func() { sim.injectFault(drawItem(sim, faultKinds), phase) })
	}
}

func (sim *simulation) drawFault(phase time.Duration) fault {
	return fault{simulation: sim, host: drawItem(sim, sim.hosts), client: drawItem(sim, sim.clients), duration: min(sim.drawFaultDuration(), phase-sim.now)}
}

// drawFaultDuration spreads durations around each of the system's timeouts.
func (sim *simulation) drawFaultDuration() time.Duration {
	return sim.drawDuration(0, drawItem(sim, []time.Duration{
		100 * time.Millisecond, time.Second, time.Second, 4 * time.Second, 4 * time.Second, 12 * time.Second, 45 * time.Second,
	}))
}

func (f fault) apply(counts ...*faultCount) {
	for _, count := range counts {
		f.applyFault(count, f.duration)
	}
}

func (f fault) scheduleBetweenActions(pendingFault func()) {
	f.host.node.pendingFault, f.host.node.pendingFaultCountdown = pendingFault, 1+f.random.IntN(30)
}

func (f fault) switchNetwork() {
	f.client.blackholeSockets()
	f.apply(&f.client.outages)
	if f.random.IntN(2) == 0 {
		f.schedule(f.duration, func() { f.client.step(clientstate.NetworkChanged{}) })
	}
}

// resetSockets loses whatever is in flight, and tells both ends.
func (f fault) resetSockets() {
	connections := f.client.connections
	f.client.blackholeSockets()
	for _, conn := range connections {
		f.client.step(clientstate.Closed{Generation: conn.generation})
		if conn.node != nil && !conn.serverClosed {
			conn.node.execute(func() { conn.node.receiveClose(conn) })
		}
	}
}

func (f fault) startChangeBurst() {
	for _, client := range f.clients {
		if client.claims.Room == f.client.claims.Room {
			client.makeChanges(drawItem(f.simulation, []int{2, 5, 40}))
		}
	}
}

func (f fault) killClient() {
	f.client.dead = true
	f.client.blackholeSockets()
}

func (f fault) reloadClient() {
	if f.random.IntN(2) == 0 {
		f.killClient()
	}
	f.startClient(f.client.claims.Room, f.client.claims.Identity)
}
