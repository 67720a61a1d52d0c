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
func (a *Agent) delayFailedRoom(name string) {
	maps.DeleteFunc(a.failures, func(_ string, failure roomFailure) bool { return a.uptime-failure.failedAt > failureRetention })
	backoff := min(max(2*a.failures[name].backoff, minFailureBackoff), maxFailureBackoff)
	a.failures[name] = roomFailure{failedAt: a.uptime, backoff: backoff}
	a.getRoute(name).operation.nextAt = a.uptime + backoff
}

// forgetFailure makes the name of a deleted room usable at once.
func (a *Agent) forgetFailure(name string) {
	if _, hasFailed := a.failures[name]; hasFailed {
		delete(a.failures, name)
		a.getRoute(name).operation.nextAt = a.uptime
	}
}
