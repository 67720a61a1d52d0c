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
	// persistentLossRatio of its value through maxFutileCount reductions, while the delivery falls below reducedDeliveryRatio.
	// It is then tolerated for toleranceTime.
	persistentLossRatio  = 0.7
	maxFutileCount       = 2
	reducedDeliveryRatio = 0.85
	toleranceTime        = 30 * time.Second
	// From minPacketLimitedRate on, a link may end at a packet rate instead of a bitrate, as those of virtual machines do. A reduction
	// of the packet rate fits both, but sheds more than a small link needs.
	minPacketLimitedRate = 30_000
	// One reduction keeps at least minReductionFactor.
	minReductionFactor = 0.3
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
func (h *sendHistory) getReportedRate() rate { return computeMean(h[1:]) }

func computeMean(rates []rate) (sum rate) {
	for _, r := range rates {
		sum = rate{sum.packets + r.packets, sum.bits + r.bits}
	}
	return sum.scale(1 / float64(len(rates)))
}

// linkSample describes the time since the previous sample.
type linkSample struct {
	sent rate
	// repairRate is the part of sent.packets that repeats another node's or an earlier packet.
	repairRate float64
}

// linkGovernor keeps the output of a node within its network link. That link can end beyond the socket, so its only
// evidence is loss that most rooms share.
type linkGovernor struct {
	budget
	window    feedbackWindow
	usualLoss usualLoss
	// originals is sent without the repairs, and has no bitrate.
	sent, originals      sendHistory
	congestedWindowCount int
	// The last window with excessive loss ended at suspectedAt, and had suspectedLoss.
	suspectedAt   time.Time
	suspectedLoss float64

	// capacity is what the link delivered when it was last full, and audioWeight the weight of audio in the budget since then.
	capacity             rate
	audioWeight          float64
	reducedAt, limitedAt time.Time
	// futileCount reductions have not lowered the loss from reducedLoss.
	reducedLoss    float64
	futileCount    int
	toleratedUntil time.Time
	overfilledAt   time.Time
	probe          linkProbe
}

func (g *linkGovernor) update(now time.Time, sample linkSample, rooms demands, allocation Traffic) {
	g.sent.addRate(sample.sent)
	g.originals.addRate(rate{packets: sample.sent.packets - sample.repairRate})
	if g.isSettling(now) {
		g.window.restart(now)
	} else if shared, isComplete := g.window.takeMedians(now); isComplete {
		g.addWindow(now, shared, allocation)
	}
	if g.limit.IsActive && !g.isSettling(now) && g.congestedWindowCount == 0 {
		g.fillBudget(now, allocation)
		g.advanceProbe(now, rooms, allocation)
	}
	if g.updateLimit(rooms, g.audioWeight); g.limit.IsActive {
		g.limitedAt = now
		return
	}
	g.probe, g.futileCount = linkProbe{}, 0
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
	usual := g.usualLoss
	if now.Before(g.toleratedUntil) {
		usual.fraction = max(usual.fraction, g.reducedLoss)
	}
	isExcessive := usual.isExcessive(shared, g.limit.IsActive)
	if g.probe.addWindow(now, shared.queueDelay, isExcessive) {
		return
	}
	if !isExcessive {
		g.congestedWindowCount, g.futileCount = 0, 0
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
	switch {
	case g.futileCount == 0 || loss < persistentLossRatio*g.reducedLoss:
		g.capacity, g.reducedLoss, g.futileCount = delivered, loss, 0
	case g.futileCount >= maxFutileCount && delivered.packets < reducedDeliveryRatio*g.capacity.packets && delivered.bits < reducedDeliveryRatio*g.capacity.bits:
		g.budget, g.capacity, g.toleratedUntil = budget{}, rate{}, now.Add(toleranceTime)
		return
	}
	if g.futileCount++; g.isWithoutVideo() && g.limit.AudioCount <= minAudioCount {
		return // Nothing is left to shed.
	}
	cost := g.computeReducedCost(delivered, allocation)
	g.reduceCost(cost, g.audioWeight == packetAudioWeight || g.isWithoutVideo())
	g.reducedAt, g.probe = now, linkProbe{dueAt: now.Add(probeInterval), allowedCost: cost}
}

// computeReducedCost also chooses g.audioWeight.
func (g *linkGovernor) computeReducedCost(delivered rate, allocation Traffic) float64 {
	if !g.limit.IsActive || g.audioWeight != packetAudioWeight {
		if g.audioWeight = 1; delivered.packets >= minPacketLimitedRate {
			g.audioWeight = packetAudioWeight
		}
	}
	allocated, cost := allocation.computeCost(g.audioWeight), linkUsage*delivered.bits
	if g.audioWeight == packetAudioWeight {
		factor := linkUsage * delivered.packets / max(computeMean(g.originals[:2]).packets, 1)
		cost = max(factor, minReductionFactor) * allocated
	}
	if g.limit.IsActive {
		return min(cost, linkUsage*allocated)
	}
	return cost
}

func (g *linkGovernor) fillBudget(now time.Time, allocation Traffic) {
	allowed, allocated := g.probe.allowedCost, allocation.computeCost(g.audioWeight)
	switch {
	case allocated > maxFillRatio*allowed && g.cost > allowed:
		g.cost, g.overfilledAt = max(g.cost-(allocated-allowed)/2, allowed), now
	case allocated < minFillRatio*allowed && now.Sub(g.overfilledAt) >= fillBackoff && !g.mayShedProtectedAudio:
		g.cost += fillGain * (allowed - allocated)
	}
}

func (g *linkGovernor) advanceProbe(now time.Time, rooms demands, allocation Traffic) {
	allocated, demand := allocation.computeCost(g.audioWeight), rooms.predictCost(Limit{}, g.audioWeight)
	previous := g.probe.allowedCost
	if g.probe.advance(now, allocated, demand); g.probe.allowedCost > previous {
		g.cost += g.probe.allowedCost - previous
		g.capacity = g.capacity.scale(g.probe.allowedCost / max(previous, 1))
	}
}
