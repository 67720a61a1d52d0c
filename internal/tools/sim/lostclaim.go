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
	return runSeed(seed, trace, (*world).scheduleLostClaimReply)
}

func (w *world) scheduleLostClaimReply(time.Duration) time.Duration {
	w.schedule(outageStart, func() {
		name := w.clients[0].claims.Room
		flows := slices.DeleteFunc(w.listDeliveredFlows(), func(key flow) bool { return key.subscriber.claims.Room != name })
		w.oracle.lastFaultEnd, w.oracle.mayChangePresence = w.now+2*lostClaimOutageDuration, true
		w.store.losesClaimReply = func(claim store.Claim) bool {
			if claim.Room == name && w.counts["claim reply lost"] == 0 {
				w.counts["claim reply lost"]++
				// A mute or an unsubscribe may have committed before the claim.
				flows = slices.DeleteFunc(flows, func(key flow) bool { return w.oracle.getRoom(name).trackChangedAt[key.trackID] >= outageStart })
				// The watch delivers the claim to some of the nodes.
				w.schedule(w.drawDuration(0, clusterLatency), func() { w.applyFault(&w.store.outages, lostClaimOutageDuration) })
				w.schedule(outageRestoreTimeout+time.Second, func() { w.requireFlows(flows) })
				w.schedule(lostClaimOutageDuration-time.Second, func() { w.requireFlows(flows) })
			}
			return claim.Room == name && w.now < outageStart+lostClaimOutageDuration
		}
		w.causeClaim(name)
	})
	return outageStart + 2*lostClaimOutageDuration
}

// causeClaim makes the owner of the room name crash, hand the room over or claim it again.
func (w *world) causeClaim(name string) {
	ownership, _ := w.store.GetOwnership(context.Background(), name)
	switch owner := w.findHost(ownership.Owner.URL).node; w.random.IntN(3) {
	case 0:
		owner.exit()
	case 1:
		owner.pendingMoveCount++
		owner.sendToAgent(w.buildMove(name, ""))
	default:
		owner.sendToAgent(cluster.ReverseActivation{Room: name})
	}
}
