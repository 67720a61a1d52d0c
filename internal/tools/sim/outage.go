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
func (w *world) scheduleFailureInOutage() time.Duration {
	w.schedule(outageStart, func() {
		w.oracle.lastFaultEnd, w.oracle.mayChangePresence = w.now+outageDuration, true
		w.applyFault(&w.store.outages, outageDuration)
	})
	w.schedule(outageStart+w.drawDuration(time.Second, 2*time.Second), func() {
		flows, failed := w.listDeliveredFlows(), w.findHost(w.clients[0].selection.URL).node
		if !w.canDetectSilence() || w.random.IntN(2) == 0 {
			failed.exit()
		} else {
			failed.pause(2 * outageDuration)
		}
		w.schedule(outageRestoreTimeout, func() { w.checkRestoredFlows(flows) })
	})
	return outageStart + 3*outageDuration
}

// listDeliveredFlows omits the tracks that are being unpublished.
func (w *world) listDeliveredFlows() (flows []flow) {
	for _, subscriber := range w.clients {
		for _, publisher := range w.clients {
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
func (w *world) requireFlows(expected []flow) {
	delivered := w.listDeliveredFlows()
	for _, key := range expected {
		isPublished := slices.ContainsFunc(w.clients, func(c *client) bool { return slices.Contains(c.trackIDs, key.trackID) })
		if isPublished && !slices.Contains(delivered, key) {
			failf("%s has not received %s for %s in a store outage", key.subscriber, key.trackID, outageRestoreTimeout)
		}
		w.counts["stream restored in a store outage"]++
	}
}

func (w *world) checkRestoredFlows(expected []flow) {
	w.requireFlows(expected)
	c := w.clients[0]
	activeURL := c.selection.URL
	w.schedule(outageStart+outageDuration+2*time.Second-w.now, func() {
		if ownership, _ := w.store.GetOwnership(context.Background(), c.claims.Room); ownership.Owner.URL != activeURL {
			failf("%s went to %s after the outage, expected %s", c.claims.Room, ownership.Owner.URL, activeURL)
		}
	})
}

// canDetectSilence reports whether every room has a witness of its owner's silence: a third node, or a linked client.
func (w *world) canDetectSilence() bool {
	return len(w.hosts) > 2 && !w.blocksHeartbeats || !slices.ContainsFunc(w.clients, func(c *client) bool {
		return !slices.ContainsFunc(w.clients, func(other *client) bool { return other.claims.Room == c.claims.Room && !other.hasNoStandby })
	})
}
