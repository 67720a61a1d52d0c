package main

import (
	"math/rand/v2"
	"time"
)

// tickDuration is the resolution of the virtual clock, and the least delay of a message between two actors.
const tickDuration = 10 * time.Millisecond

func toTicks(duration time.Duration) int { return int((duration + tickDuration - 1) / tickDuration) }
func toDuration(ticks int) time.Duration { return time.Duration(ticks) * tickDuration }

// actor is the store, a node or a shard of the clients. Only its own calls change its state, so the actors of one
// phase of a tick run in parallel, and the result does not depend on the number of goroutines.
type actor struct {
	simulation *simulation
	actorIndex int
	random     *rand.Rand
	counts     counts
	// pastCost is that of all work before counts.
	pastCost time.Duration
	// calls are indexed by tick. spareCalls are empty slices for reuse.
	calls      map[int]*[]func()
	spareCalls []*[]func()
	// outboxes are indexed by the parity of the tick of sending, and then by the receiver.
	outboxes [2][][]message
}

type message struct {
	dueTick int
	run     func()
}

func (sim *simulation) addActor() *actor {
	a := &actor{simulation: sim, actorIndex: len(sim.actors), random: sim.forkRandom(), calls: map[int]*[]func(){}}
	sim.actors = append(sim.actors, a)
	return a
}

// scheduleCall runs a function on this actor, in the next tick at the earliest.
func (a *actor) scheduleCall(delayTicks int, run func()) {
	a.addCall(a.simulation.tick+max(delayTicks, 1), run)
}

func (a *actor) addCall(tick int, run func()) {
	calls := a.calls[tick]
	if calls == nil {
		if last := len(a.spareCalls) - 1; last >= 0 {
			calls, a.spareCalls = a.spareCalls[last], a.spareCalls[:last]
		} else {
			calls = new([]func())
		}
		a.calls[tick] = calls
	}
	*calls = append(*calls, run)
}

// sendMessage runs a function on target, at dueTick or else in the next tick.
func (a *actor) sendMessage(target *actor, dueTick int, run func()) {
	outbox := &a.outboxes[a.simulation.tick%2][target.actorIndex]
	*outbox = append(*outbox, message{dueTick, run})
}

// runDueCalls collects the messages of the previous tick, and runs the calls and messages of this one.
func (a *actor) runDueCalls() {
	tick := a.simulation.tick
	for _, sender := range a.simulation.actors {
		outbox := &sender.outboxes[(tick+1)%2][a.actorIndex]
		for _, sent := range *outbox {
			a.addCall(max(sent.dueTick, tick), sent.run)
		}
		clear(*outbox)
		*outbox = (*outbox)[:0]
	}
	calls := a.calls[tick]
	if calls == nil {
		return
	}
	for _, run := range *calls {
		run()
	}
	clear(*calls)
	*calls = (*calls)[:0]
	delete(a.calls, tick)
	a.spareCalls = append(a.spareCalls, calls)
}

// rateLimit is a first-in, first-out queue in front of a resource with a fixed rate, such as a network link.
type rateLimit struct {
	unitsPerSecond float64
	idleAt         time.Duration
}

// reserve queues unitCount units at tick, and returns the tick in which the last one is served.
func (r *rateLimit) reserve(tick, unitCount int) int {
	r.idleAt = max(r.idleAt, toDuration(tick)) + time.Duration(float64(unitCount)/r.unitsPerSecond*float64(time.Second))
	return int(r.idleAt / tickDuration)
}
