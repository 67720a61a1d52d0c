package congestion

import "time"

const (
	// A probe pads the traffic to its bitrate until the first packet after minProbeDuration, and at most
	// for maxProbeDuration, which exceeds the packet interval of silent Opus.
	minProbeDuration = 300 * time.Millisecond
	maxProbeDuration = 750 * time.Millisecond
	// Its queue is the least delay of the packets from probeSampleOffset on. It fails at maxProbeQueueDelay.
	probeSampleOffset  = 200 * time.Millisecond
	maxProbeQueueDelay = 20 * time.Millisecond
	// probeFeedbackTimeout exceeds maxProbeDuration plus maxFeedbackInterval.
	probeFeedbackTimeout = 3500 * time.Millisecond
)

// probeGains are the factors between the bitrates of consecutive probes, the last of which repeats. On a path
// that has not changed, the first builds a queue of 60 ms.
var probeGains = [...]float64{1.2, 1.3, 2}

// probe tests whether a path carries bitrate. Padding has no transport-wide number, so the result comes from the
// delay and loss of the media packets between it. The zero value is no probe.
type probe struct {
	bitrate float64
	// successCount is the number of probes that directly preceded this one. The last measured provenCapacity.
	successCount   int
	provenCapacity float64

	// startedAt is the time since Estimator.epoch. duration is 0 until the last packet is sent.
	startedAt, duration time.Duration
	sentBytes           int

	lossCount
	// baseDelay is the one-way delay before the first probe. The sample with the least, queueDelay above it,
	// was sent sampleOffset after startedAt.
	baseDelay                wrappedTime
	queueDelay, sampleOffset time.Duration
}

func (p *probe) isRunning() bool { return p.bitrate > 0 }

func (p *probe) isSending(sinceEpoch time.Duration) bool {
	return p.isRunning() && p.duration == 0 && sinceEpoch-p.startedAt < maxProbeDuration
}

func (p *probe) addSentBytes(sinceEpoch time.Duration, byteCount int, isNumbered bool) {
	if !p.isSending(sinceEpoch) {
		return
	}
	if p.sentBytes += byteCount; isNumbered && sinceEpoch-p.startedAt >= minProbeDuration {
		p.duration = sinceEpoch - p.startedAt
	}
}

// addReport reports whether the feedback on p is complete.
func (p *probe) addReport(sent sentPacket, report packetReport) (isComplete bool) {
	offset := sent.sentAt.subtract(wrapTime(p.startedAt))
	delay := wrapTime(report.arrivalTime) - sent.sentAt
	if !report.isLost && offset < probeSampleOffset {
		p.baseDelay = selectEarlier(p.baseDelay, delay) // An earlier queue may still be draining.
	}
	switch queueDelay := delay.subtract(p.baseDelay); {
	case offset < 0:
	case p.duration > 0 && offset > p.duration+time.Millisecond:
		return true
	case report.isLost:
		p.lostCount++
	default:
		if p.receivedCount++; offset >= probeSampleOffset && (p.sampleOffset == 0 || queueDelay < p.queueDelay) {
			p.queueDelay, p.sampleOffset = queueDelay, offset
		}
	}
	return false
}

// computeCapacity returns the rate at which the path delivered a complete probe, if it lost nothing.
func (p *probe) computeCapacity() float64 {
	if p.sampleOffset == 0 {
		return 0
	}
	sentBitrate := min(float64(8*p.sentBytes)/p.duration.Seconds(), p.bitrate)
	return sentBitrate * p.sampleOffset.Seconds() / (p.sampleOffset + max(p.queueDelay, 0)).Seconds()
}
