package sim

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

// lostClaimOutageDuration exceeds every timeout of a link and of a standby.
const lostClaimOutageDuration = 15 * time.Second

// RunLostClaimReply simulates seed with a store outage that starts between the commit of a claim and its reply.
// The room's media must flow during the outage.
func RunLostClaimReply(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, (*simulation).scheduleLostClaimReply)
}

func (sim *simulation) scheduleLostClaimReply(time.Duration) time.Duration {
	sim.schedule(outageStart, func() {
		name := sim.clients[0].claims.Room
		flows := slices.DeleteFunc(sim.listDeliveredFlows(), func(key flow) bool { return key.subscriber.claims.Room != name })
		sim.oracle.lastFaultEnd, sim.oracle.mayChangePresence = sim.now+2*lostClaimOutageDuration, true
		sim.store.losesClaimReply = func(claim store.Claim) bool {
			if claim.Room == name && sim.counts["claim reply lost"] == 0 {
				sim.counts["claim reply lost"]++
				// A mute or an unsubscribe may have committed before the claim, and have reached the forwarding table after flows was listed.
				flows = slices.DeleteFunc(flows, func(key flow) bool {
					return sim.oracle.getRoom(name).trackChangedAt[key.trackID] >= outageStart-4*clusterLatency
				})
				// The watch delivers the claim to some of the nodes.
				sim.schedule(sim.drawDuration(0, clusterLatency), func() { sim.applyFault(&sim.store.outages, lostClaimOutageDuration) })
				sim.schedule(outageRestoreTimeout+time.Second, func() { sim.requireFlows(flows) })
				sim.schedule(lostClaimOutageDuration-time.Second, func() { sim.requireFlows(flows) })
			}
			return claim.Room == name && sim.now < outageStart+lostClaimOutageDuration
		}
		sim.causeClaim(name)
	})
	return outageStart + 2*lostClaimOutageDuration
}

// causeClaim makes the owner of the room name crash, hand the room over or claim it again.
func (sim *simulation) causeClaim(name string) {
	ownership, _ := sim.store.GetOwnership(context.Background(), name)
	switch owner := sim.findHost(ownership.Owner.URL).node; sim.random.IntN(3) {
	case 0:
		owner.exit()
	case 1:
		owner.pendingMoveCount++
		owner.sendToAgent(sim.buildMove(name, ""))
	default:
		owner.sendToAgent(cluster.ReverseActivation{Room: name})
	}
}
