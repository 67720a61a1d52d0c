package cluster

import "time"

// poll paces an operation of which at most one is in flight.
type poll struct {
	inFlight bool
	nextAt   time.Duration
}

// tryStart reports whether the operation may start now. If so, the next may start interval later,
// once this one has finished.
func (p *poll) tryStart(now, interval time.Duration) bool {
	if p.inFlight || now < p.nextAt {
		return false
	}
	p.inFlight, p.nextAt = true, now+interval
	return true
}

func (p *poll) finish() {
	p.inFlight = false
}
