package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
)

// unrationedRepairPeriod covers the resend of an outage and one repair of it, on a path with a round trip of 200 ms.
const unrationedRepairPeriod = 600 * time.Millisecond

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

// maySendTwice reports whether a move may duplicate packets against their loss. The precautions do not prevent it, because the
// hedged audio of any large takeover causes them. A node that has taken them before does not move transports.
func (r *router) maySendTwice() bool { return !isOverloaded(&r.shedding.directive) }

// allowsRepair reports whether d may retransmit a packet. The node's rationing does not apply to a takeover's outage, where
// each refusal delays a picture by a round trip.
func (d *downlink) allowsRepair() bool {
	p, o := d.peer, d.track.source.outage
	return p.shedding.repairs.AllowsRepair(&p.router.shedding.directive, d.Stream().IsVideo()) ||
		o != nil && p.router.now.Sub(o.inheritedAt) < unrationedRepairPeriod && p.router.maySendTwice()
}
