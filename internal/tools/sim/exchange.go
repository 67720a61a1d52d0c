package sim

import (
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (n *node) sendExchange(send cluster.SendExchange) {
	exchange := send.Exchange
	callForReply(n, send.Target, &exchange.Tag, func() cluster.Input { return exchange }, func(outcome cluster.ProbeOutcome, reply cluster.ExchangeReply) {
		n.sendToAgent(cluster.ExchangeResult{Request: send, Outcome: outcome, Reply: reply})
	})
}

func (n *node) sendFeed(send cluster.SendFeed) {
	feed := send.Feed
	callForReply(n, send.Target, &feed.Tag, func() cluster.Input { return feed }, func(outcome cluster.ProbeOutcome, reply cluster.FeedReply) {
		n.sendToAgent(cluster.FeedResult{Incarnation: send.Target.Incarnation, Outcome: outcome, Reply: reply})
	})
}

// callForReply sets tag, which is part of the result of getInput, and calls report once.
func callForReply[R any](n *node, target store.Node, tag *any, getInput func() cluster.Input, report func(cluster.ProbeOutcome, R)) {
	var noReply R
	finished := false
	finish := func(outcome cluster.ProbeOutcome, reply R) {
		if !finished {
			finished = true
			report(outcome, reply)
		}
	}
	n.simulation.schedule(cluster.ProbeTimeout, func() { finish(cluster.ProbeSilent, noReply) })
	*tag = func(reply R) { finish(cluster.ProbeAlive, reply) }
	n.callPeer(target, getInput(), func(outcome cluster.ProbeOutcome) {
		if outcome == cluster.ProbeCrashed {
			finish(outcome, noReply)
		}
	})
}

// mayForward reports whether the node's forwarding engine would send a packet of r now.
func (r *runningRoom) mayForward() bool {
	now := r.node.readClock()
	return !r.node.dead && now.Before(r.node.permitDeadline) && (r.deadline.IsZero() || now.Before(r.deadline))
}

// checkConfirmedRestrictions checks that no table that a node may forward by, under any epoch, bypasses a
// restriction that the admin API has confirmed.
func (sim *simulation) checkConfirmedRestrictions() {
	for _, host := range sim.hosts {
		host.node.checkConfirmedRestrictions()
	}
}

func (n *node) checkConfirmedRestrictions() {
	for _, running := range n.rooms {
		history := n.simulation.oracle.getRoom(running.id.Room)
		if !running.mayForward() {
			n.simulation.counts["stale transport without a permit"] += len(running.table.Transports)
			continue
		}
		if !running.report.IsOwner && len(running.table.Transports) > 0 {
			n.simulation.counts[map[bool]string{true: "standby checked", false: "retiring replica checked"}[running.deadline.IsZero()]]++
		}
		history.checkConfirmedGroups(running)
		for _, restriction := range history.restrictions {
			if restriction.Sequence <= history.confirmedSequence {
				restriction.checkTable(running)
			}
		}
	}
}
