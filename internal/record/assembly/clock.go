package assembly

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// For its first settleTime, an offset follows the lowest sample at once.
	settleTime = 3 * time.Second
	// Afterward it moves once a second, if that second's lowest sample differs by more than offsetTolerance.
	// maxOffsetRise covers a clock drift of 500 ppm, and keeps a congested uplink from shifting its publisher.
	offsetTolerance = 30 * time.Millisecond
	maxOffsetRise   = 500 * time.Microsecond
	maxOffsetFall   = 2 * time.Millisecond

	// A frame's time is at most maxLead after its arrival, and at most maxDelay before it. A source that breaks
	// either bound has a wrong clock, except for a backlog that drains within maxBacklogTime.
	maxLead        = time.Second
	maxDelay       = 5 * time.Second
	maxBacklogTime = time.Second

	// minClockStep is the smallest jump of a capture time that is taken for a step of the publisher's clock.
	minClockStep = 300 * time.Millisecond
	// A publisher's clock has stepped if none of its tracks has had a usable capture time for stepTimeout. Otherwise
	// a track accepts its jump after jumpTimeout, which exceeds the time between two sender reports.
	stepTimeout = 3 * time.Second
	jumpTimeout = 9 * time.Second
)

// arrivalOffset estimates the arrival time minus the time on a source's clock, for the packets with the least delay.
type arrivalOffset struct {
	value     time.Duration
	isKnown   bool
	settledAt time.Duration
	// lowest is the lowest sample of the second that ends at windowEnd.
	lowest, windowEnd time.Duration
}

func (o *arrivalOffset) addSample(arrivedAt, sourceTime time.Duration) {
	sample := arrivedAt - sourceTime
	switch {
	case !o.isKnown:
		o.setValue(arrivedAt, sample)
		o.settledAt = arrivedAt + settleTime
	case arrivedAt < o.settledAt:
		o.setValue(arrivedAt, min(o.value, sample))
	case arrivedAt < o.windowEnd:
		o.lowest = min(o.lowest, sample)
	default:
		if difference := o.lowest - o.value; difference.Abs() > offsetTolerance {
			o.value += min(max(difference, -maxOffsetFall), maxOffsetRise)
		}
		o.lowest, o.windowEnd = sample, arrivedAt+time.Second
	}
}

func (o *arrivalOffset) setValue(now, value time.Duration) {
	o.value, o.lowest, o.windowEnd, o.isKnown = value, value, now+time.Second, true
}

// PublisherClock maps the capture times of one publisher to the recording's time. Its tracks share it, which
// synchronizes them. The zero value has seen no packet.
type PublisherClock struct {
	offset arrivalOffset
	// usedAt is the arrival of the last packet whose capture time was usable.
	usedAt time.Duration
}

// minimumFilter returns the lowest value of the last three seconds.
type minimumFilter [3]struct {
	// end is that of the bucket's second.
	end, lowest time.Duration
}

func (f *minimumFilter) filterValue(now, value time.Duration) time.Duration {
	bucket, end := &f[now/time.Second%time.Duration(len(f))], now.Truncate(time.Second)+time.Second
	if bucket.end != end || value < bucket.lowest {
		bucket.end, bucket.lowest = end, value
	}
	for _, other := range f {
		if other.end > 0 && end-other.end < time.Duration(len(f))*time.Second {
			value = min(value, other.lowest)
		}
	}
	return value
}

// trackClock gives a track's frames their time. It adds an offset to the RTP time: from the capture times while
// those are usable, and otherwise from the arrivals.
type trackClock struct {
	publisher *PublisherClock
	clockRate int
	// rtpTime is the time of timestamp, which moves by whole seconds so that no rounding accumulates.
	rtpTime   time.Duration
	timestamp uint32
	offset    arrivalOffset
	// captureOffsets has the capture times minus the RTP times. A publisher that reports the time at which it sends
	// a packet, as the Go SDK does, errs only toward higher values.
	captureOffsets minimumFilter
	// isSynchronized tells that a capture time has been used.
	isSynchronized bool
	suspectSince   onset
	lateSince      onset
}

// onset measures how long a condition has held.
type onset struct {
	time  time.Duration
	holds bool
}

func (o *onset) measureDuration(now time.Duration, holds bool) time.Duration {
	if !holds || !o.holds {
		*o = onset{now, holds}
	}
	return now - o.time
}

// computeTime takes the first packet of each frame, in their order.
func (c *trackClock) computeTime(packet *Packet) time.Duration {
	arrivedAt, rtpTime := packet.ArrivedAt, c.extendTimestamp(packet.Timestamp)
	c.offset.addSample(arrivedAt, rtpTime)
	if packet.HasCaptureTime {
		c.followCaptureTime(arrivedAt, rtpTime, c.captureOffsets.filterValue(arrivedAt, packet.CapturedAt-rtpTime))
	}
	delay := arrivedAt - rtpTime - c.offset.value
	if c.lateSince.measureDuration(arrivedAt, delay > maxDelay) > maxBacklogTime || delay < -maxLead {
		c.offset.setValue(arrivedAt, arrivedAt-rtpTime)
	}
	return rtpTime + c.offset.value
}

func (c *trackClock) extendTimestamp(timestamp uint32) time.Duration {
	step := rtpstream.MeasureTimestampStep(c.timestamp, timestamp, c.clockRate)
	rtpTime, seconds := c.rtpTime+step, step/time.Second
	c.rtpTime += seconds * time.Second
	c.timestamp += uint32(seconds) * uint32(c.clockRate)
	return rtpTime
}

// followCaptureTime ignores a capture time that is implausible, or that jumps away from the arrival. A jump toward
// the arrival corrects the RTP timestamps, as after a move of the room.
func (c *trackClock) followCaptureTime(arrivedAt, rtpTime, captureOffset time.Duration) {
	publisher := c.publisher
	if !publisher.offset.isKnown {
		publisher.offset.addSample(arrivedAt, rtpTime+captureOffset)
	}
	offset := captureOffset + publisher.offset.value
	delay, previousDelay := arrivedAt-rtpTime-offset, arrivedAt-rtpTime-c.offset.value
	isPlausible := delay >= -maxLead && delay <= maxDelay
	hasJumped := c.isSynchronized && (delay-previousDelay).Abs() > minClockStep && delay.Abs() > previousDelay.Abs()
	switch suspectTime := c.suspectSince.measureDuration(arrivedAt, hasJumped || !isPlausible); {
	case isPlausible && (!hasJumped || suspectTime > jumpTimeout):
		publisher.offset.addSample(arrivedAt, rtpTime+captureOffset)
		publisher.usedAt, c.isSynchronized = max(publisher.usedAt, arrivedAt), true
		c.offset.setValue(arrivedAt, captureOffset+publisher.offset.value)
	case min(suspectTime, arrivedAt-publisher.usedAt) > stepTimeout:
		publisher.offset.setValue(arrivedAt, c.offset.value-captureOffset)
	}
}
