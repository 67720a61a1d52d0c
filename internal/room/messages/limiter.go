package messages

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/protocol"
)

// Rates are the costs that may be spent in a second. One sender cannot use up its room's.
type Rates struct {
	Sender, Room int
	// Burst is the time for which an unused rate accumulates.
	Burst time.Duration
}

// The cost of a message is its protocol.MessageContent.GetCost, and that of a page of the history 1.
var (
	DurableRates = Rates{Sender: 200, Room: 1000, Burst: 5 * time.Second}
	// LossyRates has twice the burst that an SDK allows, because a network delays messages unevenly.
	LossyRates   = Rates{Sender: protocol.LossyRate, Room: 3000, Burst: 2 * time.Second}
	HistoryRates = Rates{Sender: 5, Room: 40, Burst: 10 * time.Second}
)

// Limiter is a mutable token bucket for a room and one for each identity, so that joining again refills nothing.
type Limiter struct {
	rates   Rates
	room    *rate.Limiter
	senders map[string]*rate.Limiter
}

// NewLimiter returns a limiter whose buckets are full.
func NewLimiter(rates Rates) Limiter {
	return Limiter{rates: rates, room: rates.newBucket(rates.Room), senders: map[string]*rate.Limiter{}}
}

func (r Rates) newBucket(costPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(costPerSecond), costPerSecond*int(r.Burst/time.Second))
}

// Spend takes cost from the buckets of identity and of the room, or takes nothing and returns the rejection.
func (l Limiter) Spend(identity string, cost int, now time.Time) *protocol.Error {
	sender := l.senders[identity]
	if sender == nil {
		maps.DeleteFunc(l.senders, func(_ string, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
		sender = l.rates.newBucket(l.rates.Sender)
		l.senders[identity] = sender
	}
	if sender.TokensAt(now) < float64(cost) {
		return protocol.Errorf(protocol.CodeRateLimited, "sender has exceeded its limit of %d cost units a second", l.rates.Sender)
	}
	if !l.room.AllowN(now, cost) {
		return protocol.Errorf(protocol.CodeRateLimited, "room has exceeded its limit of %d cost units a second", l.rates.Room)
	}
	sender.AllowN(now, cost)
	return nil
}
