package cluster

import (
	"maps"
	"time"
)

const (
	// The delay after a room has failed to load, run or commit doubles from minFailureBackoff to maxFailureBackoff.
	minFailureBackoff = time.Second
	maxFailureBackoff = time.Minute
	// failureRetention is the time without a failure after which the delay starts at the minimum again.
	failureRetention = 2 * maxFailureBackoff
)

// roomFailure is the last failure of a room on this node.
type roomFailure struct {
	failedAt, backoff time.Duration
}

// delayFailedRoom postpones the room's next read or claim, which would probably fail in the same way.
func (r *router) delayFailedRoom(name string) {
	maps.DeleteFunc(r.failures, func(_ string, failure roomFailure) bool { return r.uptime-failure.failedAt > failureRetention })
	backoff := min(max(2*r.failures[name].backoff, minFailureBackoff), maxFailureBackoff)
	r.failures[name] = roomFailure{failedAt: r.uptime, backoff: backoff}
	r.getRoute(name).operation.nextAt = r.uptime + backoff
}

// forgetFailure makes the name of a deleted room usable at once.
func (r *router) forgetFailure(name string) {
	if _, hasFailed := r.failures[name]; hasFailed {
		delete(r.failures, name)
		r.getRoute(name).operation.nextAt = r.uptime
	}
}
