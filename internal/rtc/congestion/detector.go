package congestion

import "time"

const (
	// A window ends after minWindowDuration once it has minWindowPackets, and otherwise after maxWindowDuration.
	minWindowDuration = 100 * time.Millisecond
	minWindowPackets  = 30
	maxWindowDuration = 500 * time.Millisecond

	// A window is congested if all of its packets waited maxQueueDelay longer than stalls explain, and the
	// queue grew or overflowed.
	maxQueueDelay = 50 * time.Millisecond
	// On a path that has been congested, a queue of shallowQueueDelay with this much loss is a small
	// buffer that overflows.
	shallowQueueDelay    = 5 * time.Millisecond
	minOverflowLossCount = 2
	// One congested window may be a keyframe, an outage or a stall of the receiver.
	minCongestedWindowCount = 2

	// For overflowHoldTime after a loss, a limited path gets no allowance for stalls. That could exceed its
	// buffer, and so hide a failed probe.
	overflowHoldTime = 2 * maxProbeTimeout

	// baseDelayPeriod makes the base delay follow clock drift and longer routes within twice its value.
	baseDelayPeriod = 10 * time.Second
)

// lossThreshold is reached by a window that lost both this many packets and more than this fraction.
type lossThreshold struct {
	count    int
	fraction float64
}

var (
	// congestionLoss is congestion even without a queue, as behind a policer. A random loss of 5% reaches it in
	// fewer than 1 of 100 windows.
	congestionLoss = lossThreshold{count: 8, fraction: 0.15}
	// overflowLoss shows that a window's delay comes from a queue, even if there were stalls.
	overflowLoss = lossThreshold{count: 3, fraction: 0.04}
)

// detector finds congestion in windows of consecutive packets.
type detector struct {
	window               window
	stalls               stallMeter
	congestedWindowCount int
	queueDelay           time.Duration
	lostAt               time.Time
	// baseDelays are the least one-way delays, which include the clock offset, of this period and the previous one.
	baseDelays   [2]wrappedTime
	periodEndsAt time.Time
}

// window starts at the arrival of a packet, whose size it does not count.
type window struct {
	firstArrival, minDelay              wrappedTime
	receivedCount, lostCount, byteCount int
}

func (w window) hasLoss(threshold lossThreshold) bool {
	return w.lostCount >= threshold.count && float64(w.lostCount) > threshold.fraction*float64(w.lostCount+w.receivedCount)
}

// addReport returns the rate at which the path delivers, in bits per second, if report completes
// the evidence that it is congested.
func (d *detector) addReport(now time.Time, sent sentPacket, report packetReport, isLimited bool) (capacity float64, isCongested bool) {
	w := &d.window
	if report.isLost {
		w.lostCount++
		d.lostAt = now
		return 0, false
	}
	arrival := wrapTime(report.arrivalTime)
	delay := arrival - sent.sentAt
	d.stalls.addPacket(arrival, delay)
	if w.receivedCount++; w.receivedCount == 1 {
		w.firstArrival, w.minDelay = arrival, delay
		return 0, false
	}
	w.byteCount += int(sent.byteCount)
	w.minDelay = selectEarlier(w.minDelay, delay)
	// The duration wraps to a negative value after a long silence.
	duration := arrival.subtract(w.firstArrival).Abs()
	if duration < minWindowDuration || w.receivedCount+w.lostCount < minWindowPackets && duration < maxWindowDuration {
		return 0, false
	}
	capacity = float64(8*w.byteCount) / duration.Seconds()
	d.endWindow(now, isLimited)
	return capacity, d.congestedWindowCount >= minCongestedWindowCount
}

func (d *detector) endWindow(now time.Time, isLimited bool) {
	w := d.window
	queueDelay := w.minDelay.subtract(d.updateBaseDelay(now, w.minDelay))
	stallDelay := d.stalls.endWindow()
	if isLimited && now.Sub(d.lostAt) < overflowHoldTime || w.hasLoss(overflowLoss) {
		stallDelay = 0
	}
	isQueueing := queueDelay >= maxQueueDelay+stallDelay && (queueDelay > d.queueDelay || w.lostCount > 0) ||
		isLimited && queueDelay >= shallowQueueDelay && w.lostCount >= minOverflowLossCount
	if d.congestedWindowCount++; !isQueueing && !w.hasLoss(congestionLoss) {
		d.congestedWindowCount = 0
	}
	d.window, d.queueDelay = window{}, queueDelay
}

func (d *detector) updateBaseDelay(now time.Time, delay wrappedTime) (baseDelay wrappedTime) {
	switch overdue := now.Sub(d.periodEndsAt); {
	case overdue >= baseDelayPeriod:
		d.baseDelays, d.periodEndsAt = [2]wrappedTime{delay, delay}, now.Add(baseDelayPeriod)
	case overdue >= 0:
		d.baseDelays, d.periodEndsAt = [2]wrappedTime{delay, d.baseDelays[0]}, now.Add(baseDelayPeriod)
	default:
		d.baseDelays[0] = selectEarlier(d.baseDelays[0], delay)
	}
	return selectEarlier(d.baseDelays[0], d.baseDelays[1])
}

func selectEarlier(a, b wrappedTime) wrappedTime {
	if a.subtract(b) < 0 {
		return a
	}
	return b
}
