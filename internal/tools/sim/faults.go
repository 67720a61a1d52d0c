package sim

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

// faultCount is the number of overlapping faults of one kind that are in force.
type faultCount int

func (w *world) applyFault(count *faultCount, duration time.Duration) {
	*count++
	w.schedule(duration, func() { *count-- })
}

// fault has the random parameters of one injection. Each kind uses some of them.
type fault struct {
	*world
	host     *host
	client   *client
	duration time.Duration
}

type faultKind struct {
	name   string
	inject func(fault)
}

var faultKinds = []faultKind{
	{"crash", func(f fault) { f.setTrap(f.host.node.exit) }},
	{"pause", func(f fault) { n := f.host.node; f.setTrap(func() { n.pause(f.duration) }) }},
	{"drain", fault.drainNode},
	{"drain and undrain", fault.drainAndUndrain},
	{"move", fault.moveRoom},
	{"store partition", func(f fault) { f.apply(&f.host.storePartitions) }},
	{"peer partition", func(f fault) { f.apply(&f.host.peerPartitions) }},
	{"heartbeat partition", func(f fault) { f.apply(&f.host.heartbeatPartitions) }},
	{"false suspicion", fault.suspectNode},
	{"partition of two nodes", func(f fault) { f.apply(f.host.getPairPartitions(drawItem(f.world, f.hosts))) }},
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
func (w *world) scheduleFaults(phase time.Duration) {
	var kinds []faultKind
	for range 1 + w.random.IntN(6) {
		kinds = append(kinds, drawItem(w, faultKinds))
	}
	maxInterval := w.drawDuration(500*time.Millisecond, 6*time.Second)
	for at := w.drawDuration(0, 4*time.Second); at < phase; at += w.drawDuration(0, maxInterval) {
		w.schedule(at, func() { w.injectFault(drawItem(w, kinds), phase) })
	}
}

// injectFault sometimes adds a fault of any kind at the same instant or during the move that this one
// causes: the standby fails with the owner, or the target, the store or a client in mid-handover.
func (w *world) injectFault(kind faultKind, phase time.Duration) {
	if len(w.clients) == 0 || w.now >= phase {
		return
	}
	f := w.drawFault(phase)
	w.logf("FAULT %s (%s, %s, %s)", kind.name, f.host.name, f.client, f.duration)
	w.counts["fault: "+kind.name]++
	if slices.ContainsFunc(w.clients, func(c *client) bool { return !c.dead && c.isMoving() }) {
		w.counts["fault during a move"]++
	}
	w.oracle.lastFaultEnd = max(w.oracle.lastFaultEnd, w.now+f.duration)
	w.oracle.mayChangePresence = w.oracle.mayChangePresence || !slices.Contains(harmlessFaultNames, kind.name)
	kind.inject(f)
	if w.random.IntN(4) == 0 {
		delay := w.drawDuration(0, drawItem(w, []time.Duration{0, 200 * time.Millisecond, 2 * time.Second}))
		w.schedule(delay, func() { w.injectFault(drawItem(w, faultKinds), phase) })
	}
}

func (w *world) drawFault(phase time.Duration) fault {
	return fault{world: w, host: drawItem(w, w.hosts), client: drawItem(w, w.clients), duration: min(w.drawFaultDuration(), phase-w.now)}
}

// drawFaultDuration spreads durations around each of the system's timeouts.
func (w *world) drawFaultDuration() time.Duration {
	return w.drawDuration(0, drawItem(w, []time.Duration{
		100 * time.Millisecond, time.Second, time.Second, 4 * time.Second, 4 * time.Second, 12 * time.Second, 45 * time.Second,
	}))
}

func (f fault) apply(counts ...*faultCount) {
	for _, count := range counts {
		f.applyFault(count, f.duration)
	}
}

func (f fault) setTrap(trap func()) {
	f.host.node.trap, f.host.node.trapCountdown = trap, 1+f.random.IntN(30)
}

func (f fault) switchNetwork() {
	f.client.severSockets()
	f.apply(&f.client.outages)
	if f.random.IntN(2) == 0 {
		f.schedule(f.duration, func() { f.client.step(clientstate.NetworkChanged{}) })
	}
}

// resetSockets loses whatever is in flight, and tells both ends.
func (f fault) resetSockets() {
	connections := f.client.connections
	f.client.severSockets()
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
			client.makeChanges(drawItem(f.world, []int{2, 5, 40}))
		}
	}
}

func (f fault) killClient() {
	f.client.dead = true
	f.client.severSockets()
}

func (f fault) reloadClient() {
	if f.random.IntN(2) == 0 {
		f.killClient()
	}
	f.startClient(f.client.claims.Room, f.client.claims.Identity)
}
