package sim

import "github.com/wovenleaf/rsfu/internal/cluster"

func (n *node) sendExchange(send cluster.SendExchange) {
	finished := false
	finish := func(outcome cluster.ProbeOutcome, reply cluster.ExchangeReply) {
		if !finished {
			finished = true
			n.sendToAgent(cluster.ExchangeResult{Request: send, Outcome: outcome, Reply: reply})
		}
	}
	n.world.schedule(cluster.ProbeTimeout, func() { finish(cluster.ProbeSilent, cluster.ExchangeReply{}) })
	exchange := send.Exchange
	exchange.Tag = func(reply cluster.ExchangeReply) { finish(cluster.ProbeAlive, reply) }
	n.callPeer(send.Target, exchange, func(outcome cluster.ProbeOutcome) {
		if outcome == cluster.ProbeCrashed {
			finish(outcome, cluster.ExchangeReply{})
		}
	})
}

// hasPermit reports whether the node's forwarding engine would send a packet now.
func (n *node) hasPermit() bool {
	return !n.dead && n.readClock().Before(n.permitDeadline)
}

// checkConfirmedRestrictions checks that no table that a node may forward by, under any epoch, bypasses a
// restriction that the admin API has confirmed.
func (w *world) checkConfirmedRestrictions() {
	for _, host := range w.hosts {
		host.node.checkConfirmedRestrictions()
	}
}

func (n *node) checkConfirmedRestrictions() {
	for _, running := range n.rooms {
		history := n.world.oracle.getRoom(running.id.Name)
		if running.id.Epoch >= history.confirmedEpoch {
			continue // oracle.checkTable covers it.
		}
		if !n.hasPermit() {
			n.world.counts["stale transport without a permit"] += len(running.table.Transports)
			continue
		}
		n.world.counts["predecessor checked"]++
		for _, restriction := range history.restrictions {
			if restriction.Sequence <= history.confirmedSequence {
				restriction.checkTable(running)
			}
		}
	}
}
