package congestion

import "time"

// StartWithLimit limits a path of which nothing is known. No congestion has caused that limit, so the first probe follows early.
func (e *Estimator) StartWithLimit(now time.Time, limit float64) {
	e.AdoptLimit(now, limit)
	e.probeAt = now.Add(firstProbeTimeout)
}
