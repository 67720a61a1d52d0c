package main

import "time"

// These describe the links of the shared hosts on which the peak has run, and how a node reacts to them.
const (
	// The mean load fills a link to between these shares.
	minLinkUtilization, maxLinkUtilization = 0.6, 0.75
	// Between two dips, a link has its full rate for minDipGap to maxDipGap. A dip leaves minDipShare to maxDipShare of it.
	minDipGap, maxDipGap           = 2 * time.Second, 20 * time.Second
	minDipDuration, maxDipDuration = 500 * time.Millisecond, 4 * time.Second
	minDipShare, maxDipShare       = 0.3, 0.7

	linkUpdateInterval = 250 * time.Millisecond
	// A node sheds from sheddingDelay after its link has filled until sheddingHold after it has ceased to be full. It
	// misjudges the rate by up to sheddingError.
	sheddingDelay = time.Second
	sheddingHold  = 2 * time.Second
	sheddingError = 0.15
	// maxLinkLossRate stands for the senders' backoff.
	maxLinkLossRate = 0.3
)

// noisyLink is a node's network link with a rate that varies. It changes only between ticks.
type noisyLink struct {
	node *node
	// fullLoad is the load that the link carries outside a dip, and share is the part of that which it carries now.
	fullLoad, share float64
	// fullTick is the last tick at which the link was full, and spareTick the last one at which it was not.
	fullTick, spareTick int
	isShedding          bool
}

// startNoisyLinks gives every node a link that its load nearly fills, and that has dips for duration.
func startNoisyLinks(sim *simulation, duration time.Duration) []*node {
	meanLoad, endTick := sim.computeMeanLoad(), sim.tick+toTicks(duration)
	for _, n := range sim.nodes {
		link := &noisyLink{node: n, fullLoad: meanLoad / sim.drawFraction(minLinkUtilization, maxLinkUtilization), share: 1, spareTick: sim.tick}
		link.updateShedding()
		sim.scheduleAction(sim.drawDuration(0, maxDipGap), func() { link.startDip(endTick) })
	}
	return sim.nodes
}

func (sim *simulation) drawFraction(minimum, maximum float64) float64 {
	return minimum + (maximum-minimum)*sim.random.Float64()
}

func (l *noisyLink) startDip(endTick int) {
	sim := l.node.simulation
	if sim.tick >= endTick {
		return
	}
	l.share = sim.drawFraction(minDipShare, maxDipShare)
	sim.scheduleAction(sim.drawDuration(minDipDuration, maxDipDuration), func() {
		l.share = 1
		sim.scheduleAction(sim.drawDuration(minDipGap, maxDipGap), func() { l.startDip(endTick) })
	})
}

// updateShedding sets what the node sends, and the loss of whatever exceeds the link's rate. It repeats itself.
func (l *noisyLink) updateShedding() {
	n, sim := l.node, l.node.simulation
	sim.scheduleAction(linkUpdateInterval, l.updateShedding)
	carriedShare := l.share * l.fullLoad / float64(max(n.agent.machine.Status().Load, 1))
	if carriedShare < 1 && n.state == nodeRunning {
		l.fullTick, l.isShedding = sim.tick, l.isShedding || sim.tick-l.spareTick >= toTicks(sheddingDelay)
	} else {
		l.spareTick, l.isShedding = sim.tick, l.isShedding && sim.tick-l.fullTick < toTicks(sheddingHold)
	}
	switch {
	case !l.isShedding:
		n.usage.linkShare = 1
	case carriedShare < 1:
		n.usage.linkShare = min(carriedShare*sim.drawFraction(1-sheddingError, 1+sheddingError), 1-sheddingError)
	}
	n.linkLossRate = min(max(1-carriedShare/n.usage.linkShare, 0), maxLinkLossRate)
}

func pauseZoneOnNoisyLinks(sim *simulation, duration time.Duration) []*node {
	startNoisyLinks(sim, duration)
	return pauseZone(sim, duration)
}
