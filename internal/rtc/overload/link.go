package overload

import "time"

const (
	// settleTime is the time from a reduction until the feedback describes its effect.
	settleTime = 500 * time.Millisecond
	// drainTime is the part of it in which the link is still full.
	drainTime = 2 * UpdateInterval
	// A subscriber's feedback can show the node's link reductionLead earlier than the node reduces its output.
	reductionLead = 2 * time.Second
	// A bottleneck delivers as much as before if it is offered less. Loss is therefore the subscribers' own if it stays above
	// persistentLossRatio of its value through maxIneffectiveCount reductions, while the delivery falls below reducedDeliveryRatio.
	// It is then tolerated for toleranceTime. That does not apply to loss that began with a rise of the output.
	persistentLossRatio  = 0.7
	maxIneffectiveCount  = 2
	reducedDeliveryRatio = 0.85
	toleranceTime        = 20 * time.Second
	// From minPacketLimitedRate on, or if a reduction of the bitrate was not enough, the packet rate is reduced too. No smaller
	// link is likely to end at one.
	minPacketLimitedRate = 30_000
	// After a rise of the output, protected audio is shed together with the video if more than a fifth of it does not fit.
	minProtectedRatio = 0.8
	// Otherwise it follows once the video has at most negligibleVideoRatio of the audio's bitrate.
	negligibleVideoRatio = 0.1
	// One reduction keeps at least minReductionFactor.
	minReductionFactor = 0.4
	// Status has a limit once it has lasted confirmationTime, which exceeds the time in which probes end a needless one.
	// It keeps the capacity for capacityLifetime after the streams have come to fit.
	confirmationTime = 5 * time.Second
	capacityLifetime = 30 * time.Second
)

// linkGovernor keeps the output of a node within its network link.
type linkGovernor struct {
	// limit is the lower one of the two budgets.
	limit         Limit
	bits, packets linkBudget
	detector      linkDetector

	// capacity is what the link delivered when it was last full.
	capacity rate
	// The limit has lasted from startedAt until limitedAt. followsRise tells that a rise of the output has caused it.
	startedAt, reducedAt, limitedAt time.Time
	followsRise                     bool
	// ineffectiveCount reductions have not lowered the loss from reducedLoss.
	reducedLoss      float64
	ineffectiveCount int
	probe            linkProbe
}

// update takes the directive under which the rooms have reported their demands and allocation. It starts a limit only once reduction is
// exhausted and the loss no longer falls, or for a surge that reduction has not anticipated.
func (g *linkGovernor) update(now time.Time, sample linkSample, rooms demands, allocation Traffic, directive Directive, reduction *reductionGovernor) {
	g.bits.audioWeight, g.packets.audioWeight = 1, packetAudioWeight
	if g.detector.addSample(sample); g.isSettling(now) {
		g.detector.window.restart(now)
	} else if shared, isComplete := g.detector.takeWindow(now); isComplete {
		if excess := g.addWindow(now, shared, reduction); excess > 0 {
			g.handleCongestion(now, excess, rooms, allocation)
		}
	}
	if g.limit.IsActive && g.limit == directive.Limit && !g.isSettling(now) && !g.detector.hasEvidence() {
		g.getLimitingBudget().fillBudget(now, allocation)
		g.advanceProbe(now, rooms.sumTraffic(), allocation)
	} else {
		g.probe.cancel()
	}
	g.bits.updateLimit(rooms, g.bits.audioWeight)
	g.packets.updateLimit(rooms, g.packets.audioWeight)
	if g.limit = g.bits.limit.intersect(g.packets.limit); g.limit.IsActive {
		g.limitedAt = now
		return
	}
	if isDisproved := g.probe.successCount > 0; isDisproved || !g.isConfirmed() || now.Sub(g.limitedAt) >= capacityLifetime {
		g.capacity = rate{}
	}
	g.probe, g.ineffectiveCount, g.followsRise = linkProbe{}, 0, false
}

// isConfirmed describes the current limit, or else the last one.
func (g *linkGovernor) isConfirmed() bool { return g.limitedAt.Sub(g.startedAt) >= confirmationTime }

func (g *linkGovernor) isSettling(now time.Time) bool { return now.Sub(g.reducedAt) < settleTime }

// isOverflowing reports whether a repair is likely to be lost, or to displace another packet.
func (g *linkGovernor) isOverflowing(now time.Time) bool {
	return g.limit.IsActive && now.Sub(g.reducedAt) < drainTime || g.detector.hasHeavyLoss(now)
}

func (g *linkGovernor) getPressure(now time.Time) pressure {
	switch {
	case g.limit.IsActive:
		return limitPressure
	case !g.detector.hasLastingEvidence(now):
		return noPressure
	case g.detector.hasHeavyLoss(now):
		return heavyPressure
	default:
		return mildPressure
	}
}

func (g *linkGovernor) isLossShared(now time.Time) bool {
	awaitsEffect := g.ineffectiveCount > 0 && now.Sub(g.reducedAt) < settleTime+maxLossWindow
	return g.isSettling(now) || awaitsEffect || g.detector.isSuspicious(now) || g.probe.isInEffect(now)
}

// getRevocationStart returns the time from which the subscribers' limits have reacted to the node's link, or the zero time.
func (g *linkGovernor) getRevocationStart(now time.Time) time.Time {
	if g.limit.IsActive && g.isSettling(now) {
		return g.reducedAt.Add(-reductionLead)
	}
	return g.detector.getEvidenceStart(now)
}

// addWindow returns the result of linkDetector.addWindow.
func (g *linkGovernor) addWindow(now time.Time, shared sharedFeedback, reduction *reductionGovernor) (excess float64) {
	isExcessive := g.detector.isExcessive(now, shared, g.limit.IsActive)
	if g.probe.addWindow(now, shared.queueDelay, isExcessive) {
		return 0
	}
	isSurge := g.detector.isSurge(shared.loss) && !reduction.followsTakeover(now)
	requiredCount := g.detector.getRequiredWindowCount(g.ineffectiveCount > 0 || isSurge)
	isReceding := g.detector.lossyWindowCount > 0 && shared.loss < persistentLossRatio*g.detector.lastLoss
	mayShed := g.limit.IsActive || isSurge || reduction.isExhausted(now) && !isReceding
	if excess = g.detector.addWindow(now, shared, isExcessive, requiredCount, mayShed); excess == 0 && !isExcessive {
		g.ineffectiveCount = 0
	}
	return excess
}

func (g *linkGovernor) handleCongestion(now time.Time, loss float64, rooms demands, allocation Traffic) {
	delivered := g.detector.computeDeliveredRate(loss)
	if !g.limit.IsActive {
		g.startedAt, g.limitedAt = now, now
	}
	if g.ineffectiveCount == 0 && g.detector.hasOutputRisen() {
		// The burst of a takeover also delays and overflows the subscribers' hosts, so less arrives than the link can carry.
		delivered, g.followsRise = delivered.raiseTo(g.detector.proven.getRate().scale(1/linkUsage)), true
	}
	switch {
	case g.ineffectiveCount == 0 || loss < persistentLossRatio*g.reducedLoss:
		g.capacity, g.reducedLoss, g.ineffectiveCount = delivered, loss, 0
	case g.ineffectiveCount >= maxIneffectiveCount && !g.followsRise &&
		delivered.packets < reducedDeliveryRatio*g.capacity.packets && delivered.bits < reducedDeliveryRatio*g.capacity.bits:
		g.bits.budget, g.packets.budget, g.capacity = budget{}, budget{}, rate{}
		g.detector.tolerateLoss(now.Add(toleranceTime), g.reducedLoss)
		return
	}
	isWithoutVideo := g.limit.IsActive && allocation.Video <= negligibleVideoRatio*allocation.Audio
	if g.ineffectiveCount++; g.limit.IsActive && g.limit.AudioCount <= minAudioCount {
		return // Nothing is left to shed.
	}
	if delivered.packets >= minPacketLimitedRate || g.packets.limit.IsActive || g.ineffectiveCount > 1 {
		factor := linkUsage * delivered.packets / max(computeMean(g.detector.originals[:2]).packets, 1)
		cost := max(factor, minReductionFactor) * allocation.computeCost(packetAudioWeight)
		lacksAudio := g.followsRise && cost < minProtectedRatio*rooms.predictProtectedCost(packetAudioWeight)
		g.packets.reduceAllowedCost(cost, allocation, isWithoutVideo || lacksAudio)
	}
	g.bits.reduceAllowedCost(linkUsage*delivered.bits, allocation, isWithoutVideo)
	if g.followsRise && g.packets.limit.IsActive {
		g.bits.raiseAllowedCost(g.detector.proven.getRate().bits) // Fewer packets are fewer bits, which tells nothing about the bitrate.
	}
	g.reducedAt, g.probe = now, linkProbe{dueAt: now.Add(firstProbeDelay)}
}

func (g *linkGovernor) getLimitingBudget() *linkBudget {
	if g.limit == g.packets.limit {
		return &g.packets
	}
	return &g.bits
}

// advanceProbe uses large padding for the bitrate, and small padding for what that leaves of the packet rate.
func (g *linkGovernor) advanceProbe(now time.Time, demand, allocation Traffic) {
	if g.probe.takeSuccess(now) {
		g.capacity = rate{g.capacity.packets * g.packets.acceptProbe(), g.capacity.bits * g.bits.acceptProbe()}
		return // The next update shows which budget limits the streams now.
	}
	if g.probe.takeOverflow() {
		g.bits.discountAllowedCost(allocation)
		g.packets.discountAllowedCost(allocation)
	}
	withheldBitrate := demand.computeCost(1) - allocation.computeCost(1)
	if !g.probe.isDue(now) || withheldBitrate <= 0 {
		return
	}
	g.detector.window.restart(now)
	gain, limiting := g.probe.start(now), g.getLimitingBudget()
	if proven := g.detector.proven.getRate(); g.probe.successCount > 0 && !g.followsRise {
		// The link has probably been slow only for a moment, so the second probe tests the earlier output.
		gain = max(gain, maxFillRatio/linkUsage*max(proven.packets/max(g.capacity.packets, 1), proven.bits/max(g.capacity.bits, 1)))
	}
	largeBitrate := g.bits.planProbe(gain, limiting == &g.bits, allocation, demand)
	smallBitrate := max(g.packets.planProbe(gain, limiting == &g.packets, allocation, demand)-largeBitrate, 0) / packetAudioWeight
	g.probe.paddingShares = Traffic{min(smallBitrate/withheldBitrate, maxPaddingShare), min(largeBitrate/withheldBitrate, maxPaddingShare)}
}
