package sim

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

const (
	collisionTimeout = 5 * time.Second
	// maxMessageInterval is the silence of the owner beyond which a client counts as disconnected.
	maxMessageInterval = 500 * time.Millisecond
)

// collisionTimer measures a collision as docs/protocol.md defines it: from the client's crossing offer until
// the client is stable and does not offer again at once. Later collisions and a new transport do not restart it.
type collisionTimer struct {
	// connectedTime is a clock that runs only while the client receives its owner's messages.
	connectedTime, receivedAt time.Duration
	primaryGeneration         uint64
	// offeredAt and collidedAt are on that clock.
	offeredAt, collidedAt      time.Duration
	attachedAt, transitionedAt time.Duration
	// isRebuilding lasts from the discarding of a transport to the Welcome that creates the next.
	isRebuilding              bool
	offerPending, isUnsettled bool
}

func (c *client) checkCollision(effect clientstate.Effect) {
	timer, now := &c.collisionTimer, c.world.now
	if !timer.offerPending && !timer.isRebuilding && max(timer.attachedAt, timer.transitionedAt) < now {
		timer.isUnsettled = false
	}
	switch effect := effect.(type) {
	case clientstate.Attached:
		timer.primaryGeneration, timer.attachedAt, timer.isRebuilding = effect.Generation, now, false
	case clientstate.Received:
		if effect.Generation == timer.primaryGeneration {
			timer.connectedTime += min(now-timer.receivedAt, maxMessageInterval)
			timer.receivedAt = now
		}
	case clientstate.Transitioned:
		if effect.Operation == negotiation.Rollback {
			c.world.counts["rollback"]++
		}
		timer.recordTransition(now, effect.Transition)
	}
	if duration := timer.connectedTime - timer.collidedAt; timer.isUnsettled && duration > collisionTimeout {
		failf("collision of %s has not settled in %s of connected time", c, duration)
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
