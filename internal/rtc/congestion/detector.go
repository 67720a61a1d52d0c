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
	// A queue of shallowQueueDelay with more than the path's random loss is a small buffer that overflows.
	shallowQueueDelay = 15 * time.Millisecond
	// One congested window may be a keyframe, an outage or a stall of the receiver.
	minCongestedWindowCount = 2

	// baseDelayPeriod makes the base delay follow clock drift and longer routes within twice its value.
	baseDelayPeriod = 10 * time.Second
)

// detector finds congestion in windows of consecutive packets.
type detector struct {
	window               window
	stalls               stallMeter
	loss                 lossMeter
	overflow             overflowDetector
	busy                 busyMeter
	congestedWindowCount int
	// Until hasLosslessWindow, the base delay may include a full queue.
	hasLosslessWindow bool
	// recentDelay is the least one-way delay of the last window, and queueDelay its excess over the base delay.
	recentDelay wrappedTime
	queueDelay  time.Duration
	// baseDelays are the least one-way delays, which include the clock offset, of this period and the previous one.
	baseDelays   [2]wrappedTime
	periodEndsAt time.Time
}

// window starts at the arrival of a packet, whose size it does not count.
type window struct {
	firstArrival, minDelay wrappedTime
	lossCount
	byteCount int
}

// addReport returns the rate at which the path delivers, in bits per second, if report completes
// the evidence that it is congested. Unless isLimited, the sender's bursts can overflow a path that is idle between them.
func (d *detector) addReport(now time.Time, sent sentPacket, report packetReport, isLimited bool) (capacity float64, isCongested bool) {
	w := &d.window
	if d.busy.addPacket(sent); report.isLost {
		w.lostCount++
		if capacity, isCongested = d.overflow.addLoss(); isCongested && !isLimited {
			capacity = d.busy.correctBitrate(capacity)
		}
		return capacity, isCongested
	}
	d.overflow.addArrival(sent, report.arrivalTime)
	arrival := wrapTime(report.arrivalTime)
	delay := arrival - sent.sentAt
	d.stalls.addPacket(arrival, delay)
	if w.receivedCount++; w.receivedCount == 1 {
		w.firstArrival, w.minDelay = arrival, delay
		d.busy.startGap(arrival)
		return 0, false
	}
	w.byteCount += sent.getByteCount()
	w.minDelay = selectEarlier(w.minDelay, delay)
	baseDelay := w.minDelay
	if d.hasBaseDelay() {
		baseDelay = selectEarlier(baseDelay, selectEarlier(d.baseDelays[0], d.baseDelays[1]))
	}
	d.busy.addArrival(sent, arrival, baseDelay)
	// The duration wraps to a negative value after a long silence.
	duration := arrival.subtract(w.firstArrival).Abs()
	if duration < minWindowDuration || w.receivedCount+w.lostCount < minWindowPackets && duration < maxWindowDuration {
		return 0, false
	}
	if capacity = float64(8*w.byteCount) / duration.Seconds(); !isLimited {
		capacity = d.busy.correctBitrate(capacity)
	}
	d.busy.endWindow()
	return capacity, d.endWindow(now)
}

func (d *detector) endWindow(now time.Time) (isCongested bool) {
	w := d.window
	queueDelay := w.minDelay.subtract(d.updateBaseDelay(now, w.minDelay))
	isGrowing := queueDelay >= maxQueueDelay+d.stalls.endWindow() && queueDelay > d.queueDelay
	hasQueue := queueDelay >= shallowQueueDelay
	if d.congestedWindowCount++; !isGrowing && (!hasQueue || !d.loss.isExcessive(w.lossCount)) {
		d.congestedWindowCount = 0
	}
	d.window, d.recentDelay, d.queueDelay = window{}, w.minDelay, queueDelay
	d.hasLosslessWindow = d.hasLosslessWindow || w.lostCount == 0
	return d.loss.addWindow(w.lossCount, hasQueue) || d.congestedWindowCount >= minCongestedWindowCount
}

// discardEvidence follows a change of the send rate. It keeps what is known about the idle path.
func (d *detector) discardEvidence() {
	d.window, d.overflow, d.congestedWindowCount, d.loss.surplus = window{}, overflowDetector{}, 0, 0
	d.stalls, d.busy = stallMeter{stallDelay: d.stalls.stallDelay}, busyMeter{}
}

// getQueueDelay returns the excess of a one-way delay over the base delay, or 0 if that is unknown.
func (d *detector) getQueueDelay(delay wrappedTime) time.Duration {
	if !d.hasBaseDelay() {
		return 0
	}
	return max(delay.subtract(selectEarlier(d.baseDelays[0], d.baseDelays[1])), 0)
}

func (d *detector) hasBaseDelay() bool { return !d.periodEndsAt.IsZero() }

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
