package overload

import (
	"math"
	"slices"
	"time"
)

const (
	// A window lasts minLossWindow, and until minRoomCount rooms have reported on minRoomPacketCount packets each. One room
	// can be behind one link of its own, such as a school's.
	minLossWindow      = 200 * time.Millisecond
	maxLossWindow      = time.Second
	minRoomCount       = 4
	minRoomPacketCount = 20
	// Loss is excessive at minExcessLoss plus excessLossDeviations standard deviations above usualLossFactor times the usual
	// loss. Half of that margin applies to a link that is known to be full, or has a queue of minSharedQueueDelay.
	// minUsualLoss covers a median that moves between kinds of links.
	minUsualLoss         = 0.01
	usualLossFactor      = 1.5
	minExcessLoss        = 0.015
	excessLossDeviations = 4
	// A room adds at most maxRoomPacketCount packets to the precision of a median.
	maxRoomPacketCount = 100
	// The usual loss is the mean of the first calibrationWindowCount windows. It then falls within about 10 s, and rises so
	// slowly that it does not follow a link that fills gradually.
	calibrationWindowCount = 5
	usualLossFallWeight    = 1.0 / 50
	usualLossRiseWeight    = 1.0 / 600
)

// Feedback is what the subscribers of a room have reported.
type Feedback struct {
	ReceivedCount, LostCount int
	// MinQueueDelay is that of the fastest received packet. A stall does not raise it, and a standing queue does.
	MinQueueDelay time.Duration
}

// Add returns the feedback of f and other together.
func (f Feedback) Add(other Feedback) Feedback {
	if f.ReceivedCount == 0 || other.ReceivedCount > 0 && other.MinQueueDelay < f.MinQueueDelay {
		f.MinQueueDelay = other.MinQueueDelay
	}
	return Feedback{f.ReceivedCount + other.ReceivedCount, f.LostCount + other.LostCount, f.MinQueueDelay}
}

// sharedFeedback has the medians of one window over the rooms.
type sharedFeedback struct {
	loss        float64
	queueDelay  time.Duration
	packetCount int
}

// feedbackWindow collects the rooms' feedback.
type feedbackWindow struct {
	startedAt time.Time
	byRoom    map[uint64]Feedback
	// losses and queueDelays are the buffers of takeMedians.
	losses      []float64
	queueDelays []time.Duration
}

func (w *feedbackWindow) addFeedback(roomID uint64, feedback Feedback) {
	if w.byRoom == nil {
		w.byRoom = map[uint64]Feedback{}
	}
	w.byRoom[roomID] = w.byRoom[roomID].Add(feedback)
}

func (w *feedbackWindow) restart(now time.Time) {
	w.startedAt = now
	clear(w.byRoom)
}

// takeMedians restarts a window that is complete or has timed out.
func (w *feedbackWindow) takeMedians(now time.Time) (shared sharedFeedback, isComplete bool) {
	// The tolerance keeps the jitter of the updates from extending a window.
	elapsed := now.Add(UpdateInterval / 2).Sub(w.startedAt)
	if elapsed < minLossWindow {
		return sharedFeedback{}, false
	}
	w.losses, w.queueDelays = w.losses[:0], w.queueDelays[:0]
	for _, f := range w.byRoom {
		if packetCount := f.ReceivedCount + f.LostCount; packetCount >= minRoomPacketCount {
			shared.packetCount += min(packetCount, maxRoomPacketCount)
			w.losses = append(w.losses, float64(f.LostCount)/float64(packetCount))
			w.queueDelays = append(w.queueDelays, f.MinQueueDelay)
		}
	}
	if isComplete = len(w.losses) >= minRoomCount; isComplete {
		slices.Sort(w.losses)
		slices.Sort(w.queueDelays)
		median := (len(w.losses) - 1) / 2 // More than half of the rooms have at least this value.
		shared.loss, shared.queueDelay = w.losses[median], w.queueDelays[median]
	}
	if isComplete || elapsed >= maxLossWindow {
		w.restart(now)
	}
	return shared, isComplete
}

// usualLoss is the loss of the subscribers' own links.
type usualLoss struct {
	fraction    float64
	windowCount int
}

func (u *usualLoss) isExcessive(shared sharedFeedback, isLinkFull bool) bool {
	usual := max(u.fraction, minUsualLoss)
	deviation := math.Sqrt((usual + minExcessLoss) / float64(shared.packetCount))
	margin := (usualLossFactor-1)*usual + minExcessLoss + excessLossDeviations*deviation
	if isLinkFull || shared.queueDelay >= minSharedQueueDelay {
		margin /= 2
	}
	return u.windowCount >= calibrationWindowCount && shared.loss >= usual+margin
}

func (u *usualLoss) addWindow(loss float64) {
	weight := usualLossRiseWeight
	if u.windowCount++; u.windowCount <= calibrationWindowCount {
		weight = 1 / float64(u.windowCount)
	} else if loss < u.fraction {
		weight = usualLossFallWeight
	}
	u.fraction += weight * (loss - u.fraction)
}
