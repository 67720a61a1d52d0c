package planner

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/budget"
)

// Takeover is a claim by this node of a room whose owner still runs, but stutters, is slow or has lost the store.
type Takeover struct {
	Room string
	// Load is the room's, or an estimate unless IsMeasured.
	Load       int64
	IsMeasured bool
	// Self has the load of the claims in flight.
	Self              Node
	IsOwnerOverloaded bool
	// IsLatenessCommon tells that the leases of many nodes are late.
	IsLatenessCommon bool
	// IsLastResort tells that a client has long waited here without media, so this node needs no spare capacity.
	IsLastResort bool
}

// Fits reports whether this node is healthy, and has spare capacity for the room.
func (t Takeover) Fits() bool {
	return t.Self.IsHealthy && t.Self.Load+t.Load <= t.Self.Capacity
}

// TryTakeover reports whether the room would be better off on this node and the budget allows its move, and charges it if so.
// A room that has overloaded its owner would do the same here, and so would a cause that many nodes share.
func (p *Planner) TryTakeover(now time.Duration, t Takeover) bool {
	mayBeCause := t.IsOwnerOverloaded && (!t.IsMeasured || float64(t.Load) > maxRoomShare*float64(t.Self.Capacity))
	return (t.Fits() || t.IsLastResort) && !mayBeCause && !t.IsLatenessCommon && p.budget.TryMove(now, budget.Move{Room: t.Room, Target: t.Self.ID})
}
