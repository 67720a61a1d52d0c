package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// The faults of an overlap run start from regionLossStart on, at most maxOverlapGap apart, and most end at overlapEnd.
	maxOverlapGap = 3 * time.Second
	overlapEnd    = regionLossStart + 3*maxOverlapGap + serviceTimeout + time.Second
)

// overlap is the state of a run with overlapping faults.
type overlap struct {
	*simulation
	faultyHosts []*host
	// history names the faults, and lastChangeAt is when the last one started, or a client's outage ended.
	history      []string
	lastChangeAt time.Duration
	// ownerGaps has the times without an owner, and mediaGaps those without media.
	ownerGaps, mediaGaps serviceGaps
}

// serviceGaps measures the times in which clients lack one kind of service.
type serviceGaps struct {
	service  string
	servedAt map[*client]time.Duration
	// longest is the longest gap so far, which longestClient has had.
	longest       time.Duration
	longestClient *client
}

func newServiceGaps(service string) serviceGaps {
	return serviceGaps{service: service, servedAt: map[*client]time.Duration{}}
}

// recordSample counts a gap only from notBefore on.
func (g *serviceGaps) recordSample(c *client, isServed bool, notBefore time.Duration) {
	if now := c.simulation.now; isServed {
		g.servedAt[c] = now
	} else if gap := now - max(g.servedAt[c], notBefore); gap > g.longest {
		g.longest, g.longestClient = gap, c
	}
}

// RunOverlappingFaults simulates seed with two to four faults in quick succession, most of them on the nodes that a room
// needs next. One node stays healthy. Every client must have an owner and media within serviceTimeout of the last fault.
// Result.Counts has the longest times without them.
func RunOverlappingFaults(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, (*simulation).scheduleOverlappingFaults, func(sim *simulation) {
		if sim.extraHostCount, sim.blocksHeartbeats, sim.boundsReconnects = 1+sim.random.IntN(2), false, true; seed%4 == 0 {
			sim.regions = regionLayout{nodesPerRegion: 2, roundTrip: 80 * time.Millisecond, leaderRegion: sim.random.IntN(regionCount)}
		}
		if seed%3 == 0 {
			sim.moving = &movingSettings{moveCounts: map[string]uint32{}}
		}
	})
}

func (sim *simulation) scheduleOverlappingFaults(time.Duration) time.Duration {
	o := &overlap{simulation: sim, ownerGaps: newServiceGaps("an owner"), mediaGaps: newServiceGaps("media")}
	sim.schedule(regionLossStart-3*time.Second, func() {
		for _, c := range sim.clients {
			c.publishPermanentTrack()
		}
	})
	at := regionLossStart
	o.lastChangeAt = at
	sim.schedule(at, o.observeService)
	for range 2 + sim.random.IntN(3) {
		sim.schedule(at, o.injectFault)
		at += sim.drawDuration(0, drawItem(sim, []time.Duration{maxOverlapGap / 10, maxOverlapGap}))
	}
	sim.schedule(overlapEnd-reachabilityInterval, o.checkService)
	return overlapEnd
}

func (o *overlap) recordFault(description string) {
	o.logf("FAULT %s", description)
	o.history, o.lastChangeAt = append(o.history, description), max(o.lastChangeAt, o.now)
	o.oracle.lastFaultEnd, o.oracle.mayChangePresence = overlapEnd, true
}

func (o *overlap) injectFault() {
	c := o.clients[0]
	ownership, _ := o.store.GetOwnership(context.Background(), c.claims.Room)
	owner := o.findHost(ownership.Owner.URL)
	switch role := drawItem(o.simulation, []string{"owner", "owner", "owner", "standby", "standby", "claimer", "node", "client", "region"}); role {
	case "client":
		duration := o.drawDuration(0, 2*maxOverlapGap)
		o.recordFault("client outage")
		o.lastChangeAt = max(o.lastChangeAt, o.now+duration)
		fault{simulation: o.simulation, client: c, duration: duration}.switchNetwork()
	case "claimer":
		o.failNextClaimer(c.claims.Room)
	case "region":
		if o.regions.nodesPerRegion > 0 && len(o.faultyHosts) < len(o.hosts)-o.regions.nodesPerRegion {
			kind := fault{simulation: o.simulation, host: owner, duration: overlapEnd - o.now}.failRegion()
			o.recordFault("region " + kind)
			o.faultyHosts = append(o.faultyHosts, o.listRegionHosts(owner.region)...)
		}
	case "owner":
		o.failHost(role, owner)
	case "standby":
		if index := slices.IndexFunc(c.paths, func(path *mediaPath) bool { return path.Node.URL != owner.url }); index >= 0 {
			o.failHost(role, o.findHost(c.paths[index].Node.URL))
		}
	default:
		o.failHost(role, drawItem(o.simulation, o.hosts))
	}
}

// failNextClaimer fails the node whose claim of the room name commits next, within maxOverlapGap. Its reply may be lost.
func (o *overlap) failNextClaimer(name string) {
	deadline := o.now + maxOverlapGap
	o.store.losesClaimReply = func(claim store.Claim) bool {
		if claim.Room != name || o.now >= deadline {
			return false
		}
		deadline = 0
		o.schedule(o.drawDuration(0, 2*clusterLatency), func() { o.failHost("claimer", o.findHost(claim.Owner.URL)) })
		return o.random.IntN(2) == 0
	}
}

func (o *overlap) failHost(role string, h *host) {
	if !slices.Contains(o.faultyHosts, h) {
		if len(o.faultyHosts) >= len(o.hosts)-1 {
			return
		}
		o.faultyHosts = append(o.faultyHosts, h)
	}
	f := fault{simulation: o.simulation, host: h, duration: overlapEnd - o.now}
	if o.random.IntN(3) == 0 {
		f.duration = o.drawDuration(0, 2*maxOverlapGap)
	}
	kind := drawItem(o.simulation, []string{"crash", "pause", "store", "clients", "signaling", "peers", "store and peers", "all"})
	o.recordFault(fmt.Sprintf("%s %s (%s, %s)", role, kind, h.name, f.duration.Round(time.Millisecond)))
	switch kind {
	case "crash":
		h.restartsAt = o.now + f.duration
		h.node.exit()
	case "pause":
		h.node.pause(f.duration)
	case "store":
		f.apply(&h.storePartitions)
	case "clients":
		f.apply(&h.clientPartitions)
	case "signaling":
		f.apply(&h.signalingPartitions)
	case "peers":
		f.apply(&h.peerPartitions)
	case "store and peers":
		f.apply(&h.storePartitions, &h.peerPartitions)
	default:
		f.apply(&h.storePartitions, &h.peerPartitions, &h.clientPartitions)
	}
}

func (o *overlap) observeService() {
	for _, c := range o.clients {
		active, _ := c.findServerEnd(c.findPath(c.selection.SendID))
		o.ownerGaps.recordSample(c, c.hasCommittingOwner(), o.lastChangeAt)
		o.mediaGaps.recordSample(c, active != nil && active.mayForward(), o.lastChangeAt)
	}
	if o.now < overlapEnd {
		o.schedule(reachabilityInterval, o.observeService)
	}
}

// hasCommittingOwner reports whether a request of the client would be saved and answered now.
func (c *client) hasCommittingOwner() bool {
	sim := c.simulation
	ownership, _ := sim.store.GetOwnership(context.Background(), c.claims.Room)
	owner := sim.findHost(ownership.Owner.URL)
	if c.state != clientstate.StateConnected || c.attachedEpoch != ownership.Epoch || !owner.isRunning() || sim.store.isUnreachable(owner.node) {
		return false
	}
	isOpen := func(conn *connection) bool {
		return conn.node != nil && conn.node.host.isRunning() && !conn.serverClosed && !conn.up.isBlackholed && !conn.up.isBlocked()
	}
	return slices.ContainsFunc(c.connections, func(conn *connection) bool {
		if conn.far != nil && isOpen(conn) {
			conn = conn.far
		}
		return isOpen(conn) && conn.node == owner.node && conn.room != nil
	})
}

func (o *overlap) checkService() {
	for _, gaps := range []*serviceGaps{&o.ownerGaps, &o.mediaGaps} {
		if gaps.longest > serviceTimeout {
			failf("%s has lacked %s for %s after the faults: %s", gaps.longestClient, gaps.service, gaps.longest, strings.Join(o.history, ", "))
		}
		o.counts["milliseconds without "+gaps.service] = int(gaps.longest.Milliseconds())
	}
}
