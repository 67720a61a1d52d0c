package forward

import "github.com/wovenleaf/rsfu/internal/rtc/overload"

// A move sends more packets than a change to the second links does: the outage, and the advance packets. On a node without spare
// capacity they cause the loss that makes them repeat. journal/decisions/stream-state.md has the run that showed that.

// isOverloaded reports whether the node sheds media, or loses packets on its own link.
func isOverloaded(directive *overload.Directive) bool {
	return directive.IsActive || directive.IsLossShared || directive.SuspendsVideoRepairs
}

// isCapacityScarce is isOverloaded, and also holds while the node takes precautions.
func (r *router) isCapacityScarce() bool {
	directive := &r.shedding.directive
	return isOverloaded(directive) || directive.RationsRepairs || directive.VideoReduction > 0
}

// maySendTwice reports whether a move may duplicate packets against their loss. RationsRepairs does not prevent it, because
// lossy clients alone cause that, and they need the duplicates most.
func (r *router) maySendTwice() bool {
	return !isOverloaded(&r.shedding.directive) && r.shedding.directive.VideoReduction == 0
}
