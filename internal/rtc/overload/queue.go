package overload

import "time"

const (
	// A queueing delay of minSharedQueueDelay in most rooms is not that of the subscribers' own links.
	minSharedQueueDelay = 40 * time.Millisecond
	// It is a full link if it has grown by minQueueGrowth after queueTrialTime, and still grows. A shorter one may be a slow
	// moment of a host.
	queueTrialTime = trialWindowCount * minLossWindow
	minQueueGrowth = 50 * time.Millisecond
)

// sharedQueue follows a queue that most rooms share. The zero value is none.
type sharedQueue struct {
	startedAt             time.Time
	firstDelay, lastDelay time.Duration
}

// addWindow returns the fraction of the output that has accumulated in a lasting queue, or 0.
func (q *sharedQueue) addWindow(now time.Time, delay time.Duration) (excess float64) {
	if delay < minSharedQueueDelay {
		*q = sharedQueue{}
		return 0
	}
	if !q.exists() {
		q.startedAt, q.firstDelay = now, delay
	}
	elapsed, growth, isGrowing := now.Sub(q.startedAt), delay-q.firstDelay, delay > q.lastDelay
	if q.lastDelay = delay; elapsed < queueTrialTime || growth < minQueueGrowth || !isGrowing {
		return 0
	}
	return float64(growth) / float64(elapsed+growth)
}

func (q *sharedQueue) exists() bool { return !q.startedAt.IsZero() }

// isOnTrial is true until the queue has either ended or had the time to prove a full link.
func (q *sharedQueue) isOnTrial(now time.Time) bool {
	return q.exists() && now.Sub(q.startedAt) < queueTrialTime+suspicionTime
}
