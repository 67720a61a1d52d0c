package capacity

import (
	"maps"
	"time"

	"golang.org/x/time/rate"
)

const (
	// joinCost is the seconds of CPU time for a join's handshakes, its commit, and the offers to the room's other clients.
	joinCost = 8e-3
	// A burst is a second's joins, within these bounds. The upper one lets the largest class join without a wait.
	minJoinBurst, maxJoinBurst = 10, 100
	// These are joins a second. A node without spare capacity still lets a latecomer into a running class, and one with a
	// light load is late for another reason than its joins.
	saturatedJoinRatePerCore = 1
	lightLoadJoinRate        = 50
	// MaxJoinDelay is the longest wait of a join at a node.
	MaxJoinDelay    = 3 * time.Second
	maxNewRoomDelay = time.Second
)

// JoinLimit is a token bucket's size, and its rate per second.
type JoinLimit struct {
	Rate  float64
	Burst int
}

// JoinPacer admits joins in order, at the rate that the node's spare CPU time allows.
type JoinPacer struct {
	limiter *rate.Limiter
	// waiting has the admission times that were in the future at their reservation.
	waiting map[Joiner]time.Time
}

// Joiner is a participant of a room.
type Joiner struct{ Room, Identity string }

// NewJoinPacer returns a JoinPacer that delays nothing before the first SetLimit.
func NewJoinPacer() JoinPacer {
	return JoinPacer{rate.NewLimiter(rate.Inf, maxJoinBurst), map[Joiner]time.Time{}}
}

// SetLimit takes the result of Meter.GetJoinLimit.
func (p JoinPacer) SetLimit(now time.Time, limit JoinLimit) {
	p.limiter.SetLimitAt(now, rate.Limit(limit.Rate))
	p.limiter.SetBurstAt(now, limit.Burst)
	maps.DeleteFunc(p.waiting, func(_ Joiner, admissionTime time.Time) bool { return !admissionTime.After(now) })
}

// ReserveJoin returns the time at which a join that has arrived now may proceed. It fails if that is over MaxJoinDelay away.
// The waiting joins of one joiner share a token, so that it cannot fill the queue. The room limits their rate.
func (p JoinPacer) ReserveJoin(now time.Time, joiner Joiner) (admissionTime time.Time, isReserved bool) {
	if admissionTime = p.waiting[joiner]; admissionTime.After(now) {
		return admissionTime, true
	}
	reservation := p.limiter.ReserveN(now, 1)
	if delay := reservation.DelayFrom(now); delay <= MaxJoinDelay {
		if delay > 0 {
			p.waiting[joiner] = now.Add(delay)
		}
		return now.Add(delay), true
	}
	reservation.CancelAt(now)
	return time.Time{}, false
}

// IsBacklogged reports whether joins wait for long enough that a new room must not compete with them.
func (p JoinPacer) IsBacklogged(now time.Time) bool {
	return -p.limiter.TokensAt(now) > float64(p.limiter.Limit())*maxNewRoomDelay.Seconds()
}
