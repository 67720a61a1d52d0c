package replica

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// DefaultChangeRate allows an identity 5 publications, 25 mutes or 50 subscriptions a second.
const DefaultChangeRate = 50

const (
	// changeBurst is how far ahead of its rate an identity may be before its changes are delayed.
	changeBurst = 10 * time.Second
	// publishBurst is how far ahead it may be before its publishes are rejected. Delaying those instead would keep
	// its mutes waiting behind them.
	publishBurst = 8 * time.Second
)

var (
	errTooManyRefusals = protocol.Errorf(protocol.CodeRetry, "identity has exceeded its rate of refused joins")
	errRateLimited     = protocol.Errorf(protocol.CodeRateLimited, "identity is %s ahead of its change rate", publishBurst)
)

// The cost of a change, in units of Config.ChangeRate, follows the work that it causes for the other
// participants. A join, a publication or a change of group makes all of them renegotiate.
const (
	joinCost        = 25
	publicationCost = 10
	presenceCost    = 5
	muteCost        = 2
	minimumCost     = 1
)

func getRequestCost(action protocol.Action, outcome protocol.Outcome) int {
	if outcome.Error != nil {
		return minimumCost
	}
	switch action {
	case protocol.ActionPublish, protocol.ActionUnpublish, protocol.ActionEnterGroup:
		return publicationCost
	case protocol.ActionMute, protocol.ActionUnmute:
		return muteCost
	default:
		return minimumCost
	}
}

// changeLimiter has one token bucket per identity, so that joining again does not refill it.
type changeLimiter struct {
	// rate is in units a second. 0 disables the limit.
	rate int
	// fullAt is the uptime at which each bucket will be full again.
	fullAt map[string]time.Duration
}

func newChangeLimiter(rate int) changeLimiter {
	return changeLimiter{rate: rate, fullAt: map[string]time.Duration{}}
}

// isExhausted reports whether the identity's next change has to wait.
func (l changeLimiter) isExhausted(identity string, uptime time.Duration) bool {
	return l.fullAt[identity]-uptime >= changeBurst
}

func (l changeLimiter) rejectsPublish(identity string, uptime time.Duration) bool {
	return l.fullAt[identity]-uptime >= publishBurst
}

func (l changeLimiter) chargeCost(identity string, cost int, uptime time.Duration) {
	if l.rate == 0 {
		return
	}
	maps.DeleteFunc(l.fullAt, func(_ string, fullAt time.Duration) bool { return fullAt <= uptime })
	l.fullAt[identity] = max(l.fullAt[identity], uptime) + time.Duration(cost)*time.Second/time.Duration(l.rate)
}
