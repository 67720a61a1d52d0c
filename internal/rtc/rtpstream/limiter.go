package rtpstream

import (
	"cmp"
	"time"
)

// rateLimit allows one event per interval on average, and burst events at once.
type rateLimit struct {
	interval time.Duration
	burst    int
}

var (
	// retransmissionLimit covers a third of the packets that a member of a 40-person room receives.
	retransmissionLimit = rateLimit{interval: 2 * time.Millisecond, burst: 256}
	// skippedIndexLimit bounds the gaps that a source can cause in a Sender's output to about 6,300
	// indexes in 30 s. A receiver loses its rollover counter only after missing 32,768.
	skippedIndexLimit = rateLimit{interval: 5 * time.Millisecond, burst: 256}
	// keyframeRequestLimit keeps one subscriber from turning a shared track into keyframes only.
	keyframeRequestLimit = rateLimit{interval: 500 * time.Millisecond, burst: 3}
	// feedbackLimit is about a hundred times the packet rate of a member of a 40-person room.
	feedbackLimit = rateLimit{interval: 2 * time.Microsecond, burst: 250_000}
)

// tokenBucket is the state of a rateLimit. The zero value is full.
type tokenBucket struct {
	// fullAt is in nanoseconds of Unix time, which takes a third of a time.Time. Each downlink has three buckets.
	fullAt int64
}

// takeTokens removes count tokens, or none if there are fewer.
func (b *tokenBucket) takeTokens(now time.Time, limit rateLimit, count int) bool {
	nowNanoseconds, capacity := now.UnixNano(), time.Duration(limit.burst)*limit.interval
	// A step of the wall clock can only fill or empty the bucket.
	debt := min(max(time.Duration(b.fullAt-nowNanoseconds), 0), capacity)
	isAllowed := debt+time.Duration(count)*limit.interval <= capacity
	if isAllowed {
		debt += time.Duration(count) * limit.interval
	}
	b.fullAt = nowNanoseconds + int64(debt)
	return isAllowed
}

// RetransmissionBudget limits the retransmissions of all Senders of one transport. The zero value
// is ready to use.
type RetransmissionBudget struct {
	bucket tokenBucket
	// minRoundTripTime is 0 until the first measurement on the current path.
	minRoundTripTime time.Duration
}

// RecordRoundTrip takes a measurement. Only the lowest counts, because a stall inflates the others.
func (b *RetransmissionBudget) RecordRoundTrip(roundTripTime time.Duration) {
	b.minRoundTripTime = min(cmp.Or(b.minRoundTripTime, maxNACKInterval), max(roundTripTime, time.Nanosecond))
}

// ResetRoundTrip discards the measurements when the path changes.
func (b *RetransmissionBudget) ResetRoundTrip() { b.minRoundTripTime = 0 }

// KeyframeBudget limits one subscriber's keyframe requests for one track. The zero value is full.
type KeyframeBudget struct {
	bucket tokenBucket
}

// AllowRequest reports whether one more request is within the limit.
func (b *KeyframeBudget) AllowRequest(now time.Time) bool {
	return b.bucket.takeTokens(now, keyframeRequestLimit, 1)
}

// FeedbackBudget limits the work that one transport's RTCP causes. The zero value is full.
type FeedbackBudget struct {
	bucket tokenBucket
}

// AllowMessage reports whether a message of byteCount bytes that names packetCount packets is within the limit.
func (b *FeedbackBudget) AllowMessage(now time.Time, byteCount, packetCount int) bool {
	return b.bucket.takeTokens(now, feedbackLimit, byteCount+packetCount)
}

const (
	// minChargedBytes makes a bitrate limit a limit on small packets too.
	minChargedBytes = 250
	// maxBitrateBurst is the time for which a BitrateBudget saves what is not used.
	maxBitrateBurst = 2 * time.Second
)

// BitrateBudget limits the bitrate of a publisher. The zero value is full.
type BitrateBudget struct {
	bucket tokenBucket
}

// AllowDatagram reports whether a datagram is within a limit of kbps, which must be from 1 to 8,000,000.
func (b *BitrateBudget) AllowDatagram(now time.Time, datagramBytes, kbps int) bool {
	byteInterval := 8 * time.Millisecond / time.Duration(kbps)
	return b.bucket.takeTokens(now, rateLimit{byteInterval, int(maxBitrateBurst / byteInterval)}, max(datagramBytes, minChargedBytes))
}
