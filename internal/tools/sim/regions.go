package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	regionCount = 3
	// regionLossStart is when every client has linked to its standby, at any round trip.
	regionLossStart = joinDuration + 9*time.Second
	// regionRestoreTimeout, plus regionRestoreRoundTrips, covers an election and a cold resume at the highest latency.
	// After a cut, the lost region's permits must end first.
	regionRestoreTimeout    = 4 * time.Second
	regionRestoreRoundTrips = 8
	cutDetectionTime        = 3 * time.Second
	regionLossDuration      = 12 * time.Second
	// regionReturnTimeout covers the time for which a region must have been healthy, and a repeated attempt.
	regionReturnTimeout = 50 * time.Second
)

var regionRoundTrips = []time.Duration{10 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond, 250 * time.Millisecond}

// regionLayout describes the regions of a run. The zero value has none.
type regionLayout struct {
	nodesPerRegion int
	roundTrip      time.Duration
	// leaderRegion has the store's leader.
	leaderRegion int
}

// RunRegions simulates seed in three regions. Half of the seeds lose one region, whose rooms must continue elsewhere. The
// others mix faults of regions with those of Run. In the end every room must run in its home region.
func RunRegions(seed uint64, trace io.Writer) Result {
	scheduleEvents := (*simulation).scheduleRegionLoss
	if seed%2 == 1 {
		scheduleEvents = (*simulation).scheduleRegionFaults
	}
	return runSeed(seed, trace, scheduleEvents, func(sim *simulation) {
		sim.regions = regionLayout{nodesPerRegion: 2, roundTrip: drawItem(sim, regionRoundTrips), leaderRegion: sim.random.IntN(regionCount)}
		if sim.blocksHeartbeats = seed%10 == 1; seed%2 == 1 {
			sim.regions.nodesPerRegion = 1 + sim.random.IntN(2)
		}
	})
}

func (sim *simulation) drawHostCount() int {
	if sim.regions.nodesPerRegion > 0 {
		return regionCount * sim.regions.nodesPerRegion
	}
	return 2 + sim.extraHostCount + sim.random.IntN(3)
}

// formatRegion returns "" in a run without regions.
func (l regionLayout) formatRegion(region int) string {
	if l.nodesPerRegion == 0 {
		return ""
	}
	return fmt.Sprint("region-", region)
}

// getDelay returns the one-way delay between two regions.
func (l regionLayout) getDelay(region, other int) time.Duration {
	if region == other {
		return 0
	}
	return l.roundTrip / 2
}

// getStoreDelay returns half of what the distance adds to a request from region: the way to the leader, and its commit.
func (l regionLayout) getStoreDelay(region int) time.Duration {
	return l.getDelay(region, l.leaderRegion) + l.roundTrip/2
}

// getRoomRegion returns the region of a room's clients, which their tokens name.
func getRoomRegion(roomName string) int {
	return int(roomName[len(roomName)-1]) % regionCount
}

func (sim *simulation) listRegionHosts(region int) []*host {
	return slices.DeleteFunc(slices.Clone(sim.hosts), func(h *host) bool { return h.region != region })
}

// failRegion applies a fault of a random kind to every host of the region of f.host, and returns that kind.
func (f fault) failRegion() (kind string) {
	kind = drawItem(f.simulation, []string{"crash", "pause", "cut"})
	f.logf("FAULT region %s (region-%d, %s)", kind, f.host.region, f.duration)
	f.counts["region fault: "+kind]++
	f.oracle.lastFaultEnd, f.oracle.mayChangePresence = max(f.oracle.lastFaultEnd, f.now+f.duration), true
	if f.host.region == f.regions.leaderRegion {
		f.counts["region fault with the leader"]++
		f.applyFault(&f.store.outages, min(f.drawDuration(500*time.Millisecond, time.Second)+2*f.regions.roundTrip, f.duration))
	}
	for _, h := range f.listRegionHosts(f.host.region) {
		switch kind {
		case "crash":
			h.restartsAt = f.now + f.duration
			h.node.exit()
		case "pause":
			h.node.pause(f.duration)
		default:
			f.cutOffHost(h)
		}
	}
	return kind
}

func (f fault) cutOffHost(h *host) {
	f.apply(&h.storePartitions)
	for _, other := range f.hosts {
		if other.region != h.region {
			f.apply(h.getPairPartitions(other))
		}
	}
}

func (sim *simulation) scheduleRegionFaults(phase time.Duration) time.Duration {
	sim.scheduleFaults(phase)
	for range 1 + sim.random.IntN(2) {
		sim.schedule(sim.drawDuration(joinDuration, phase), func() { sim.drawFault(phase).failRegion() })
	}
	if sim.hasBackend {
		sim.scheduleModeration()
	}
	return phase
}

// scheduleRegionLoss fails the region of the first room. Its streams must come back while that lasts.
func (sim *simulation) scheduleRegionLoss(time.Duration) time.Duration {
	sim.schedule(regionLossStart, func() {
		if err := sim.findDisplacedRoom(); err != nil {
			failf("before any fault: %v", err)
		}
		flows, region := sim.listDeliveredFlows(), getRoomRegion(sim.clients[0].claims.Room)
		timeout := regionRestoreTimeout + regionRestoreRoundTrips*sim.regions.roundTrip
		if kind := (fault{simulation: sim, host: sim.listRegionHosts(region)[0], duration: regionLossDuration}).failRegion(); kind == "cut" {
			timeout += cutDetectionTime
		}
		sim.schedule(timeout, func() { sim.checkRecoveredFlows(flows, timeout) })
	})
	return regionLossStart + regionLossDuration
}

// checkRecoveredFlows omits the tracks that have been muted or subscribed to since shortly before the loss.
func (sim *simulation) checkRecoveredFlows(expected []flow, timeout time.Duration) {
	delivered := sim.listDeliveredFlows()
	for _, key := range expected {
		isPublished := slices.ContainsFunc(sim.clients, func(c *client) bool { return slices.Contains(c.trackIDs, key.trackID) })
		if !isPublished || sim.oracle.getRoom(key.subscriber.claims.Room).trackChangedAt[key.trackID] > regionLossStart-time.Second {
			continue
		}
		if !slices.Contains(delivered, key) {
			failf("%s has not received %s for %s after the loss of a region", key.subscriber, key.trackID, timeout)
		}
		sim.counts["stream restored after the loss of a region"]++
	}
	for _, c := range sim.clients {
		if c.dead {
			failf("%s has ended with %q after the loss of a region", c, c.endReason)
		}
	}
}

// findDisplacedRoom returns nil once every room with a client runs in its home region. Only an operator changes that.
func (sim *simulation) findDisplacedRoom() error {
	for _, c := range sim.clients {
		ownership, _ := sim.store.GetOwnership(context.Background(), c.claims.Room)
		if c.dead || ownership.Epoch == 0 {
			continue
		}
		if ownership.HomeRegion != c.claims.Region && sim.counts["fault: move"] == 0 {
			return fmt.Errorf("%s has the home region %q, expected %q", c.claims.Room, ownership.HomeRegion, c.claims.Region)
		}
		if actual := sim.regions.formatRegion(sim.findHost(ownership.Owner.URL).region); actual != ownership.HomeRegion {
			return fmt.Errorf("%s runs in %s, expected %s", c.claims.Room, actual, ownership.HomeRegion)
		}
	}
	return nil
}
