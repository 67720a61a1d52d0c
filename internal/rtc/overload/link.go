package overload

import "time"

const (
	// One window with excessive loss may be a burst.
	minCongestedWindowCount = 2
	// linkUsage is the fraction of the link's capacity that the streams get. The rest carries keyframes, repairs and reports.
	linkUsage = 0.85
	// settleTime is the time from a reduction until the feedback describes its effect.
	settleTime = 500 * time.Millisecond
	// drainTime is the part of it in which the link is still full. Repairs are suspended then, and from minOverflowLoss on.
	drainTime       = 2 * UpdateInterval
	minOverflowLoss = 0.1
	// suspicionTime outlasts the window that follows one with excessive loss.
	suspicionTime = minLossWindow + UpdateInterval
	// A bottleneck delivers as much as before if it is offered less. Loss is therefore the subscribers' own if it stays above
	// persistentLossRatio of its value while the delivery falls below reducedDeliveryRatio.
	persistentLossRatio  = 0.7
	reducedDeliveryRatio = 0.9
	// Streams are indivisible, so they leave a part of a limit unused. The budget gains fillGain of that in each update
	// while they use less than minFillRatio of it. Once they have exceeded it, it gains nothing for fillBackoff.
	fillGain     = 0.1
	minFillRatio = 0.9
	maxFillRatio = 1.05
	fillBackoff  = 4 * time.Second
	// capacityLifetime is how long Status has a capacity after the last shedding for it.
	capacityLifetime = 5 * time.Minute
)

// rate is what crosses the node's link per second.
type rate struct{ packets, bits float64 }

func (r rate) scale(factor float64) rate { return rate{factor * r.packets, factor * r.bits} }

// sendHistory has the rates of the last updates, the newest first.
type sendHistory [5]rate

func (h *sendHistory) addRate(sent rate) {
	copy(h[1:], h[:])
	h[0] = sent
}

// getReportedRate returns the mean of the updates that the current feedback describes.
func (h *sendHistory) getReportedRate() (sum rate) {
	reported := h[1:]
	for _, sent := range reported {
		sum = rate{sum.packets + sent.packets, sum.bits + sent.bits}
	}
	return sum.scale(1 / float64(len(reported)))
}

// linkGovernor keeps the output of a node within its network link. That link can end beyond the socket, so its only
// evidence is loss that most rooms share.
type linkGovernor struct {
	budget
	window               feedbackWindow
	usualLoss            usualLoss
	sent                 sendHistory
	congestedWindowCount int
	// The last window with excessive loss ended at suspectedAt, and had suspectedLoss.
	suspectedAt   time.Time
	suspectedLoss float64

	// capacity is what the link last delivered when it was full. The last reduction was at reducedAt, for reducedLoss.
	capacity             rate
	reducedAt, limitedAt time.Time
	reducedLoss          float64
	// isReductionUntested lasts until the first window without excessive loss.
	isReductionUntested bool
	overfilledAt        time.Time
	probe               linkProbe
}

func (g *linkGovernor) update(now time.Time, sent rate, rooms demands, allocation Traffic) {
	g.sent.addRate(sent)
	if g.isSettling(now) {
		g.window.restart(now)
	} else if shared, isComplete := g.window.takeMedians(now); isComplete {
		g.addWindow(now, shared, allocation)
	}
	if g.limit.IsActive && !g.isSettling(now) && g.congestedWindowCount == 0 {
		g.fillBudget(now, allocation)
		g.advanceProbe(now, rooms, allocation)
	}
	if g.updateLimit(rooms, 1); g.limit.IsActive {
		g.limitedAt = now
		return
	}
	g.probe, g.isReductionUntested = linkProbe{}, false
	if reported := g.sent.getReportedRate(); now.Sub(g.limitedAt) >= capacityLifetime ||
		!g.isLossShared(now) && min(reported.packets-g.capacity.packets/linkUsage, reported.bits-g.capacity.bits/linkUsage) > 0 {
		g.capacity = rate{}
	}
}

func (g *linkGovernor) isSettling(now time.Time) bool { return now.Sub(g.reducedAt) < settleTime }

// isOverflowing reports whether a repair is likely to be lost, or to displace another packet.
func (g *linkGovernor) isOverflowing(now time.Time) bool {
	return g.limit.IsActive && now.Sub(g.reducedAt) < drainTime || now.Sub(g.suspectedAt) < suspicionTime && g.suspectedLoss >= minOverflowLoss
}

func (g *linkGovernor) isLossShared(now time.Time) bool {
	return g.isSettling(now) || now.Sub(g.suspectedAt) < suspicionTime || g.probe.isInEffect(now)
}

func (g *linkGovernor) addWindow(now time.Time, shared sharedFeedback, allocation Traffic) {
	isExcessive := g.usualLoss.isExcessive(shared, g.limit.IsActive)
	if g.probe.addWindow(now, shared.queueDelay, isExcessive) {
		return
	}
	if !isExcessive {
		g.congestedWindowCount, g.isReductionUntested = 0, false
		g.usualLoss.addWindow(shared.loss)
		return
	}
	g.suspectedAt, g.suspectedLoss = now, shared.loss
	if g.congestedWindowCount++; g.congestedWindowCount >= minCongestedWindowCount {
		g.congestedWindowCount = 0
		g.handleCongestion(now, shared.loss, allocation)
	}
}

func (g *linkGovernor) handleCongestion(now time.Time, loss float64, allocation Traffic) {
	delivered := g.sent.getReportedRate().scale((1 - loss) / (1 - g.usualLoss.fraction))
	hasDeliveryFallen := delivered.bits < reducedDeliveryRatio*g.capacity.bits && delivered.packets < reducedDeliveryRatio*g.capacity.packets
	if g.isReductionUntested && hasDeliveryFallen && loss >= persistentLossRatio*g.reducedLoss {
		g.budget, g.capacity, g.usualLoss.fraction = budget{}, rate{}, min(loss, g.reducedLoss)
		return
	}
	if g.isWithoutVideo() && g.limit.AudioCount <= minAudioCount {
		return // Nothing is left to shed.
	}
	cost := linkUsage * delivered.bits
	if g.limit.IsActive {
		cost = min(cost, linkUsage*allocation.computeCost(1))
	}
	if !g.isReductionUntested {
		g.reducedLoss = loss
	}
	// The first delivery stays the reference until a reduction has had an effect, because each one may be small.
	if !g.isReductionUntested || loss < persistentLossRatio*g.reducedLoss {
		g.capacity, g.reducedLoss = delivered, loss
	}
	g.reduceCost(cost, true)
	g.reducedAt, g.isReductionUntested, g.probe = now, true, linkProbe{dueAt: now.Add(probeInterval), allowedBitrate: cost}
}

func (g *linkGovernor) fillBudget(now time.Time, allocation Traffic) {
	allowed, allocated := g.probe.allowedBitrate, allocation.computeCost(1)
	switch {
	case allocated > maxFillRatio*allowed && g.cost > allowed:
		g.cost, g.overfilledAt = max(g.cost-(allocated-allowed)/2, allowed), now
	case allocated < minFillRatio*allowed && now.Sub(g.overfilledAt) >= fillBackoff && !g.mayShedProtectedAudio:
		g.cost += fillGain * (allowed - allocated)
	}
}

func (g *linkGovernor) advanceProbe(now time.Time, rooms demands, allocation Traffic) {
	allocated, demand := allocation.computeCost(1), rooms.predictCost(Limit{}, 1)
	previous := g.probe.allowedBitrate
	if g.probe.advance(now, allocated, demand); g.probe.allowedBitrate > previous {
		g.cost += g.probe.allowedBitrate - previous
		g.capacity = g.capacity.scale(max(g.probe.allowedBitrate/linkUsage/max(g.capacity.bits, 1), 1))
	}
}
