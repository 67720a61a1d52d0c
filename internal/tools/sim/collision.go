package sim

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

const collisionTimeout = 5 * time.Second

// collisionTimer measures a collision as docs/protocol.md defines it: from the client's crossing offer until
// the client is stable and does not offer again at once. Later collisions and a new transport do not restart it.
type collisionTimer struct {
	// connectedTime is a clock that stops only while the client is blocked, or has no owner and reaches no node
	// that can commit. It was last advanced at advancedAt.
	connectedTime, advancedAt time.Duration
	isClockRunning            bool
	// reconnectTime is the part of connectedTime that the current reconnect has taken. It is subtracted if a fault ends that reconnect.
	reconnectTime time.Duration
	// offeredAt and collidedAt are on that clock.
	offeredAt, collidedAt      time.Duration
	attachedAt, transitionedAt time.Duration
	// isRebuilding lasts from the discarding of a transport to the Welcome that creates the next.
	isRebuilding              bool
	offerPending, isUnsettled bool
}

// advanceCollisionTimer runs before each effect of the client, and periodically.
func (c *client) advanceCollisionTimer() {
	timer, now := &c.collisionTimer, c.simulation.now
	if timer.isClockRunning {
		timer.connectedTime, timer.reconnectTime = timer.connectedTime+now-timer.advancedAt, timer.reconnectTime+now-timer.advancedAt
	}
	timer.advancedAt = now
	isServedByOwner := c.state == clientstate.StateConnected && c.selection.SendID == c.selection.PrimaryID
	timer.isClockRunning = !c.dead && c.pauses == 0
	if isServedByOwner {
		timer.reconnectTime = 0
	} else if c.simulation.boundsReconnects || !c.canReachCommittingNode() {
		timer.discardReconnect()
	}
	if !timer.offerPending && !timer.isRebuilding && max(timer.attachedAt, timer.transitionedAt) < now {
		timer.isUnsettled = false
	}
	if duration := timer.connectedTime - timer.collidedAt; timer.isUnsettled && duration > collisionTimeout {
		failf("collision of %s has not settled in %s of connected time", c, duration)
	}
}

func (c *client) checkCollision(effect clientstate.Effect) {
	c.advanceCollisionTimer()
	switch effect := effect.(type) {
	case clientstate.Attached:
		c.attachedAt, c.isRebuilding = c.simulation.now, false
	case clientstate.Transitioned:
		if effect.Operation == negotiation.Rollback {
			c.simulation.counts["rollback"]++
		}
		c.recordTransition(c.simulation.now, effect.Transition)
	}
}

func (t *collisionTimer) recordTransition(now time.Duration, transition negotiation.Transition) {
	t.offerPending, t.transitionedAt = transition.To == negotiation.HaveLocalOffer, now
	t.isRebuilding = transition.To == "closed" && t.attachedAt < now
	if t.offerPending {
		t.offeredAt = t.connectedTime
	} else if transition.Operation == negotiation.Rollback && !t.isUnsettled {
		t.isUnsettled, t.collidedAt = true, t.offeredAt
	}
}

func (t *collisionTimer) discardReconnect() {
	t.connectedTime, t.reconnectTime, t.isClockRunning = t.connectedTime-t.reconnectTime, 0, false
	t.offeredAt, t.collidedAt = min(t.offeredAt, t.connectedTime), min(t.collidedAt, t.connectedTime)
}
