package rtpstream

import "time"

const (
	// keyframeMergeInterval is the least time between the requests for two keyframes. It is below one
	// frame interval at 15 fps, so a subscriber that just missed a keyframe can get the next frame.
	keyframeMergeInterval = 50 * time.Millisecond
	// keyframeEncodeTime is how long a publisher gets to respond, on top of the round trip.
	keyframeEncodeTime = 100 * time.Millisecond
	// After fastKeyframeAttempts unanswered requests the publisher is probably not sending, and
	// requests repeat every slowKeyframeInterval.
	fastKeyframeAttempts = 8
	slowKeyframeInterval = time.Second
)

// keyframeRequester merges requests for a keyframe, and repeats them while isPending.
type keyframeRequester struct {
	// isSuspended postpones a pending request until the next packet or request.
	isPending, isSuspended bool
	attemptCount           int
	sentAt                 time.Time
}

func (k *keyframeRequester) requestKeyframe() {
	if k.isSuspended = false; !k.isPending {
		k.isPending, k.attemptCount = true, 0
	}
}

func (k *keyframeRequester) needsPoll() bool { return k.isPending && !k.isSuspended }

// pollRequest reports whether a request must be sent now.
func (k *keyframeRequester) pollRequest(now time.Time, roundTripTime time.Duration) bool {
	interval := slowKeyframeInterval
	if k.attemptCount == 0 {
		interval = keyframeMergeInterval
	} else if k.attemptCount < fastKeyframeAttempts {
		interval = min(interval, roundTripTime+keyframeEncodeTime)
	}
	if !k.needsPoll() || now.Sub(k.sentAt) < interval {
		return false
	}
	k.attemptCount++
	k.sentAt = now
	return true
}
