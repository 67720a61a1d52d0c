package sim

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

func (n *node) sendExchange(send cluster.SendExchange) {
	finished := false
	finish := func(reply cluster.ExchangeReply) {
		if !finished {
			finished = true
			n.sendToAgent(cluster.ExchangeResult{Request: send, Reply: reply})
		}
	}
	n.world.schedule(cluster.ProbeTimeout, func() {
		if !finished {
			n.recordSilentNode(send)
			finish(cluster.ExchangeReply{})
		}
	})
	exchange := send.Exchange
	exchange.Tag = finish
	n.callPeer(send.Target, exchange, func(outcome cluster.ProbeOutcome) {
		if outcome == cluster.ProbeCrashed && n.world.findHost(send.Target.PeerURL).node.dead {
			finish(cluster.ExchangeReply{})
		}
	})
}

func (n *node) recordSilentNode(send cluster.SendExchange) {
	for _, ownership := range send.Exchange.Ownerships {
		for _, running := range n.rooms {
			if running.id.Epoch == ownership.Epoch {
				running.silentNodes = append(running.silentNodes, send.Target)
			}
		}
	}
}

// checkPredecessors checks that no earlier owner bypasses a restriction that r has confirmed. It exempts
// a node that did not answer, and one that had lost the room before the node of r started.
func (r *runningRoom) checkPredecessors() {
	w := r.node.world
	for _, host := range w.hosts {
		if host.node.dead || slices.Contains(r.silentNodes, host.node.self) {
			continue
		}
		for _, earlier := range host.node.rooms {
			if earlier.id.Name != r.id.Name || earlier.id.Epoch >= r.id.Epoch || earlier.id.Epoch < r.node.firstEpochs[r.id.Name] {
				continue
			}
			w.counts["predecessor checked"]++
			for _, restriction := range w.oracle.getRoom(r.id.Name).restrictions {
				if restriction.Sequence <= r.confirmedSequence {
					restriction.checkTable(earlier)
				}
			}
		}
	}
}
