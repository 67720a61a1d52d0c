package sim

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// persistentFaultStart is when every client has linked to its standby.
	persistentFaultStart    = joinDuration + 3*time.Second
	persistentFaultDuration = 30 * time.Second
	// serviceTimeout covers the worst combination: a move to a node that one client reaches by signaling only, the
	// detection of that, and an attempt with each other node.
	serviceTimeout = 25 * time.Second
	// activationTimeout is how long after a claim a client may still send to the previous owner.
	activationTimeout = 300 * time.Millisecond
	// maxCommandDuration is how long a request or a moderation may be pending in a room that is served.
	maxCommandDuration = 3 * time.Second
)

// RunPersistentFaults simulates seed with faults that leave one node fully reachable. Every room must be served
// while those faults last.
func RunPersistentFaults(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, (*simulation).schedulePersistentFaults)
}

func (sim *simulation) schedulePersistentFaults(time.Duration) time.Duration {
	sim.schedule(persistentFaultStart, func() {
		sim.oracle.lastFaultEnd, sim.oracle.mayChangePresence = sim.now+persistentFaultDuration, true
		if sim.random.IntN(2) == 0 {
			sim.startClient(sim.clients[0].claims.Room, "joiner")
		}
		for _, c := range sim.clients {
			c.publishPermanentTrack()
		}
		healthy := drawItem(sim, sim.hosts)
		for _, faulty := range sim.hosts {
			if faulty != healthy {
				fault{simulation: sim, host: faulty, duration: persistentFaultDuration}.impairHost()
			}
		}
	})
	sim.schedule(persistentFaultStart+serviceTimeout-maxCommandDuration, func() {
		sim.startModeration(sim.clients[0].claims.Room, room.Moderation{Action: room.ModerationRemove, Identity: "absent"})
	})
	sim.schedule(persistentFaultStart+serviceTimeout, sim.checkService)
	return persistentFaultStart + persistentFaultDuration
}

// publishPermanentTrack gives the client a stream for the whole run, so that it always needs a media path.
func (c *client) publishPermanentTrack() {
	c.minTrackCount = 1
	if len(c.trackIDs) == 0 {
		c.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: new(c.createTrack())}})
	}
}

func (f fault) impairHost() {
	clients := f.clients
	if f.random.IntN(2) == 0 {
		clients = []*client{drawItem(f.simulation, clients)}
	}
	kind := drawItem(f.simulation, []string{"store partition", "slow store link", "client partition", "media partition", "drain", "none"})
	f.logf("FAULT %s (%s, %v)", kind, f.host.name, clients)
	f.counts["persistent fault: "+kind]++
	switch kind {
	case "store partition":
		f.apply(&f.host.storePartitions)
	case "slow store link":
		f.apply(&f.host.storeReplyLosses)
	case "drain":
		f.drainAndUndrain()
	case "client partition":
		for _, c := range clients {
			f.apply(c.partitions[f.host])
		}
	case "media partition":
		for _, c := range clients {
			c.mediaPartitions = append(c.mediaPartitions, f.host)
			f.schedule(f.duration, func() { c.mediaPartitions = nil })
		}
	}
}

func (sim *simulation) checkService() {
	if err := sim.findModerationDivergence(); err != nil {
		failf("%s after the faults began: %v", serviceTimeout, err)
	}
	for _, c := range sim.clients {
		c.checkService()
		sim.schedule(persistentFaultDuration-serviceTimeout-2*activationTimeout, c.checkService)
	}
}

func (c *client) checkService() {
	if c.state != clientstate.StateConnected || !c.hasWorkingPaths() {
		failf("%s is %s, and has working paths: %t, although a node can serve the room", c, c.state, c.hasWorkingPaths())
	}
	if !c.hasMediaAtOwner() {
		c.simulation.schedule(activationTimeout, func() {
			if !c.hasMediaAtOwner() {
				failf("%s has not sent to its owner for %s", c, activationTimeout)
			}
		})
	}
	for id := range uint64(len(c.requests)) {
		if request := c.requests[id+1]; !request.completed && c.simulation.now-request.requestedAt > maxCommandDuration {
			failf("request %d of %s has no outcome, although a node can serve the room", id+1, c)
		}
	}
	c.simulation.counts["client served during a fault"]++
}

// hasWorkingPaths checks the path on which the client sends, and the one to the owner. They differ just after a claim.
func (c *client) hasWorkingPaths() bool {
	ownership, _ := c.simulation.store.GetOwnership(context.Background(), c.claims.Room)
	active, _ := c.findServerEnd(c.findPath(c.selection.SendID))
	return active != nil && active.mayForward() && slices.ContainsFunc(c.paths, func(path *mediaPath) bool {
		running, _ := c.findServerEnd(path)
		return running != nil && running.node.self == ownership.Owner
	})
}
