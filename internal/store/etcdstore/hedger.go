package etcdstore

import (
	"sync"
	"time"
)

const (
	// hedgeDelay is the minimum time before an unanswered request is sent again.
	hedgeDelay = 50 * time.Millisecond
	// maxProbeInterval lets a request reach three members twice within requestTimeout.
	maxProbeInterval = 300 * time.Millisecond
)

// attempt is one transmission of a request.
type attempt struct {
	memberIndex int
	sentAt      time.Time
	// lossCount is the number of earlier attempts of the request that were declared lost.
	lossCount int
}

// hedger decides where and when requests are sent again. A timer for each request would multiply the
// load on a store that is only slow, so it separates loss from delay as TCP's RACK-TLP does:
//
//   - While nothing is answered, one request in each probe interval is duplicated, to each member
//     in turn, however many are pending.
//   - An attempt is lost once a later one has been answered and it is overdue by that one's latency.
//     It is sent again to the member that answered. This covers a frozen member, and proposals
//     that a healthy member forwarded to a failed leader.
//
// It is safe for concurrent use.
type hedger struct {
	memberCount int

	mutex sync.Mutex
	// newest is the most recently sent attempt that has been answered, and latency is its latency.
	newest     attempt
	latency    time.Duration
	answeredAt time.Time
	probedAt   time.Time
	probeIndex int
}

// getPreferredMember returns the index of the member for new requests, and its last latency.
func (h *hedger) getPreferredMember() (memberIndex int, latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.newest.memberIndex, h.latency
}

// setPreferredMember lasts until another member answers an attempt that is sent after the time now.
func (h *hedger) setPreferredMember(now time.Time, memberIndex int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.newest, h.probeIndex = attempt{memberIndex: memberIndex, sentAt: now}, memberIndex
}

func (h *hedger) getLastAnswerTime() time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.answeredAt
}

func (h *hedger) recordAnswer(now time.Time, answered attempt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.answeredAt = now
	if answered.sentAt.After(h.newest.sentAt) {
		h.newest, h.latency, h.probeIndex = answered, now.Sub(answered.sentAt), answered.memberIndex
	}
}

// planHedge returns the attempt that must follow the unanswered attempt last, if one is due.
func (h *hedger) planHedge(now time.Time, last attempt) (next attempt, due bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	age := now.Sub(last.sentAt)
	if h.newest.sentAt.After(last.sentAt) {
		next = attempt{memberIndex: h.newest.memberIndex, sentAt: now, lossCount: last.lossCount + 1}
		return next, age >= h.latency+hedgeDelay<<last.lossCount
	}
	probeInterval := min(hedgeDelay+2*h.latency, maxProbeInterval)
	if min(age, now.Sub(h.answeredAt), now.Sub(h.probedAt)) < probeInterval {
		return attempt{}, false
	}
	h.probedAt, h.probeIndex = now, (h.probeIndex+1)%h.memberCount
	return attempt{memberIndex: h.probeIndex, sentAt: now, lossCount: last.lossCount}, true
}

// planFailover returns the attempt that follows one that a member refused.
func (h *hedger) planFailover(now time.Time, refused attempt) attempt {
	return attempt{memberIndex: (refused.memberIndex + 1) % h.memberCount, sentAt: now, lossCount: refused.lossCount}
}
