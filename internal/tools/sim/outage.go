package sim

import (
	"context"
	"slices"
	"time"
)

const (
	// An outage run starts its store outage at outageStart, when every client has linked to its standby.
	outageStart    = joinDuration + 6*time.Second
	outageDuration = 8 * time.Second
	// outageRestoreTimeout covers the cold resume, at the highest latency, of a client without a second link.
	outageRestoreTimeout = 4 * time.Second
)

// scheduleFailureInOutage kills or pauses an owner while the store is down. Every stream must come back before
// the store does, and each room must then go to the replica that carries it. It returns the duration of the run.
func (sim *simulation) scheduleFailureInOutage() time.Duration {
	sim.schedule(outageStart, func() {
		sim.oracle.lastFaultEnd, sim.oracle.mayChangePresence = sim.now+outageDuration, true
		sim.applyFault(&sim.store.outages, outageDuration)
	})
	sim.schedule(outageStart+sim.drawDuration(time.Second, 2*time.Second), func() {
		flows, failed := sim.listDeliveredFlows(), sim.findHost(sim.clients[0].selection.URL).node
		if !sim.canDetectSilence() || sim.random.IntN(2) == 0 {
			failed.exit()
		} else {
			failed.pause(2 * outageDuration)
		}
		sim.schedule(outageRestoreTimeout, func() { sim.checkRestoredFlows(flows) })
	})
	return outageStart + 3*outageDuration
}

// listDeliveredFlows omits the tracks that are being unpublished.
func (sim *simulation) listDeliveredFlows() (flows []flow) {
	for _, subscriber := range sim.clients {
		for _, publisher := range sim.clients {
			for _, trackID := range publisher.trackIDs {
				if key := (flow{subscriber, trackID}); publisher.isDelivered(key) {
					flows = append(flows, key)
				}
			}
		}
	}
	return flows
}

// requireFlows checks those of expected whose tracks are still published.
func (sim *simulation) requireFlows(expected []flow) {
	delivered := sim.listDeliveredFlows()
	for _, key := range expected {
		isPublished := slices.ContainsFunc(sim.clients, func(c *client) bool { return slices.Contains(c.trackIDs, key.trackID) })
		if isPublished && !slices.Contains(delivered, key) {
			failf("%s has not received %s for %s in a store outage", key.subscriber, key.trackID, outageRestoreTimeout)
		}
		sim.counts["stream restored in a store outage"]++
	}
}

func (sim *simulation) checkRestoredFlows(expected []flow) {
	sim.requireFlows(expected)
	c := sim.clients[0]
	activeURL := c.selection.URL
	sim.schedule(outageStart+outageDuration+2*time.Second-sim.now, func() {
		if ownership, _ := sim.store.GetOwnership(context.Background(), c.claims.Room); ownership.Owner.URL != activeURL {
			failf("%s went to %s after the outage, expected %s", c.claims.Room, ownership.Owner.URL, activeURL)
		}
	})
}

// canDetectSilence reports whether every room has a second observer of its owner's silence: a third node, or a linked client.
func (sim *simulation) canDetectSilence() bool {
	return len(sim.hosts) > 2 && !sim.blocksHeartbeats || !slices.ContainsFunc(sim.clients, func(c *client) bool {
		return !slices.ContainsFunc(sim.clients, func(other *client) bool { return other.claims.Room == c.claims.Room && !other.hasNoStandby })
	})
}
