package command

import (
	"slices"
	"time"
)

// An attempt in transit cannot be told from an abandoned one, so a conflicting command always supersedes it. Frequent
// commands would therefore starve a distant sender. Once two attempts of a request are refused, the owner refuses the
// conflicting commands instead, until the third arrives. Safety does not depend on this.

// deletionKey stands for the idempotency key of every forced deletion. It is no valid key.
const deletionKey = "\xff"

// maxContenderCount is the number of other refused requests about one identity up to which a request gets a reservation.
// Reservations admit one request per round trip, so those of a burst would delay every other command for seconds.
const maxContenderCount = 2

// reservation is the last refused attempt of the request with the idempotency key.
type reservation struct {
	key       string
	attempt   attempt
	refusedAt time.Duration
	// blocksUntil is 0 after every other refusal, so that a request that never succeeds does not starve the others.
	blocksUntil time.Duration
}

type reservations []reservation

func (r *reservations) blocksAttempt(uptime time.Duration, key string, current attempt) bool {
	return slices.ContainsFunc(*r, func(other reservation) bool {
		return uptime < other.blocksUntil && other.key != key && other.attempt.canUndo(current) &&
			(current.isAttributeChange || !other.attempt.isAttributeChange)
	})
}

// recordRefusal waits for the next attempt twice as long as this one took. A deletion in a busy room takes seconds more.
func (r *reservations) recordRefusal(uptime time.Duration, key string, current attempt) {
	refused := reservation{key: key, attempt: current, refusedAt: uptime}
	for _, previous := range *r {
		if interval := uptime - previous.refusedAt; previous.key == key && previous.blocksUntil == 0 && interval < maxAge {
			if key == deletionKey {
				interval = maxAge
			}
			refused.blocksUntil = uptime + min(2*interval, maxAge)
		}
	}
	r.removeKey(uptime, key)
	if r.countContenders(current) > maxContenderCount {
		refused.blocksUntil = 0
	}
	*r = append(*r, refused)
}

func (r *reservations) countContenders(current attempt) (contenderCount int) {
	for _, other := range *r {
		if other.attempt.identity == current.identity && other.attempt.isAttributeChange == current.isAttributeChange {
			contenderCount++
		}
	}
	return contenderCount
}

// removeKey also removes the expired reservations.
func (r *reservations) removeKey(uptime time.Duration, key string) {
	*r = slices.DeleteFunc(*r, func(other reservation) bool { return other.key == key || uptime-other.refusedAt >= maxAge })
}
