package capacity

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// joinCost is the seconds of CPU time for a join's handshakes, its commit, and the offers to the room's other clients.
	joinCost = 8e-3
	// joinBurst lets the largest class join without a wait.
	joinBurst = 100
	// These are joins a second. A node without spare CPU time still lets a latecomer into a running class.
	saturatedJoinRate = 10
	minJoinRate       = 50
	// MaxJoinDelay is the longest wait of a join at a node.
	MaxJoinDelay = 3 * time.Second
)

// JoinPacer admits joins in order, at the rate that the node's spare CPU time allows.
type JoinPacer struct{ limiter *rate.Limiter }

// NewJoinPacer returns a JoinPacer that delays nothing before the first SetSpareCores.
func NewJoinPacer() JoinPacer {
	return JoinPacer{rate.NewLimiter(rate.Inf, joinBurst)}
}

// SetSpareCores takes the result of Meter.GetSpareCores.
func (p JoinPacer) SetSpareCores(now time.Time, spareCores float64) {
	if spareCores > 0 {
		p.limiter.SetLimitAt(now, rate.Limit(max(spareCores/joinCost, minJoinRate)))
	} else {
		p.limiter.SetLimitAt(now, saturatedJoinRate)
	}
}

// ReserveJoin returns the time at which a join that has arrived now may proceed. It fails if that is over MaxJoinDelay away.
func (p JoinPacer) ReserveJoin(now time.Time) (admissionTime time.Time, isReserved bool) {
	reservation := p.limiter.ReserveN(now, 1)
	if delay := reservation.DelayFrom(now); delay <= MaxJoinDelay {
		return now.Add(delay), true
	}
	reservation.CancelAt(now)
	return time.Time{}, false
}
