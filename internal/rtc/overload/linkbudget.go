package overload

import "time"

const (
	// linkUsage is the fraction of the link's capacity that the streams get. The rest carries keyframes, repairs and reports.
	linkUsage = 0.85
	// Streams are indivisible, so they leave a part of a limit unused. The budget gains fillGain of that in each update
	// while they use less than minFillRatio of it. Once they have exceeded it, it gains nothing for fillBackoff.
	fillGain     = 0.1
	minFillRatio = 0.9
	maxFillRatio = 1.05
	fillBackoff  = 4 * time.Second
	// A budget of which the streams use minProbedRatio is probed together with the one that limits them.
	minProbedRatio = 0.75
)

// linkBudget is one of the two ends that a link can have: a bitrate or, as on virtual machines, a packet rate.
type linkBudget struct {
	budget
	// audioWeight is 1 for the bitrate and packetAudioWeight for the packet rate.
	audioWeight float64
	// allowedCost is what the streams may use. budget.cost adds what they leave unused.
	allowedCost  float64
	overfilledAt time.Time
	// probedCost is that of the streams and the padding in the last probe, or 0 if that was for the other budget only.
	probedCost float64
}

// reduceAllowedCost also lowers a budget whose previous reduction has seemed sufficient.
func (b *linkBudget) reduceAllowedCost(cost float64, allocation Traffic, mayShedAudio bool) {
	if b.limit.IsActive {
		cost = min(cost, linkUsage*allocation.computeCost(b.audioWeight))
	}
	b.allowedCost, b.overfilledAt = cost, time.Time{}
	b.reduceCost(cost, mayShedAudio)
}

// fillBudget requires that b limits the streams.
func (b *linkBudget) fillBudget(now time.Time, allocation Traffic) {
	switch allocated := allocation.computeCost(b.audioWeight); {
	case allocated > maxFillRatio*b.allowedCost && b.cost > b.allowedCost:
		b.cost, b.overfilledAt = max(b.cost-(allocated-b.allowedCost)/2, b.allowedCost), now
	case allocated < minFillRatio*b.allowedCost && now.Sub(b.overfilledAt) >= fillBackoff && !b.mayShedProtectedAudio:
		b.cost += fillGain * (b.allowedCost - allocated)
	}
}

// planProbe returns the cost of the padding that tests gain times the capacity, or 0 if b is far from limiting the streams.
func (b *linkBudget) planProbe(gain float64, isLimiting bool, allocation, demand Traffic) (paddingCost float64) {
	allocated, demanded := allocation.computeCost(b.audioWeight), demand.computeCost(b.audioWeight)
	if b.probedCost = 0; !b.limit.IsActive || !isLimiting && allocated < minProbedRatio*b.allowedCost {
		return 0
	}
	// The last probe exceeds the demand, so that its success ends the limit although the demand fluctuates.
	b.probedCost = min(gain*max(b.allowedCost, minDemandShare*demanded), maxFillRatio*demanded) / linkUsage
	return max(b.probedCost-allocated, 0)
}

// acceptProbe follows a successful probe, and returns the factor by which that has raised the known capacity.
func (b *linkBudget) acceptProbe() (factor float64) {
	previous := b.allowedCost
	if b.limit.IsActive {
		b.raiseAllowedCost(linkUsage * b.probedCost)
	}
	return max(b.allowedCost, 1) / max(previous, 1)
}

func (b *linkBudget) raiseAllowedCost(cost float64) {
	increase := max(cost-b.allowedCost, 0)
	b.allowedCost, b.cost = b.allowedCost+increase, b.cost+increase
}

// discountAllowedCost follows a first probe that has overflowed the link's queue, which shows that the capacity is lower than
// was measured. It gives up only what the streams do not use.
func (b *linkBudget) discountAllowedCost(allocation Traffic) {
	if b.probedCost > 0 {
		b.allowedCost = min(b.allowedCost, allocation.computeCost(b.audioWeight))
	}
}
