package congestion

import "time"

const (
	// packetOverheadBytes is the size of the IPv4 and UDP headers, which all bitrates here include.
	packetOverheadBytes = 28

	// Feedback that is lateFeedbackAge old postpones the next probe.
	lateFeedbackAge = time.Second
	// maxUnpacedBytes bounds Estimator.unnumberedBytes without a limit, because most of a burst may be lost.
	maxUnpacedBytes = 1500

	// After restartSilence without a packet, the earlier measurements are discarded. A window across the silence
	// would show a capacity near 0, and the clocks may have drifted from the base delay.
	restartSilence = maxHistoryAge
)

// Estimator derives a limit on a transport's send rate from the receiver's feedback. There is none until
// the path shows congestion. The zero value is ready to use.
type Estimator struct {
	// CanPad is set by a sender that follows GetPacingBitrate.
	CanPad bool
	// IgnoresCongestion is set by a sender whose own link may be full. Feedback then lowers no limit.
	IgnoresCongestion bool

	// isReliable is set by RecordReliablePath.
	isReliable bool
	// hasSentRedundancy is set by RecordRedundancy, until the next packet.
	hasSentRedundancy bool

	epoch time.Time
	// sentAt is the time of the last packet since epoch.
	sentAt    time.Duration
	history   sendHistory
	detector  detector
	backlog   backlogDetector
	verifier  limitVerifier
	horizon   repairHorizon
	delivery  deliveryMeter
	bursts    burstCapacityMeter
	revocable revocableLimit
	// feedbackDelay is the age of the newest packet in the last feedback.
	feedbackDelay time.Duration

	// unnumberedBytes of retransmissions count toward the size of the next packet.
	unnumberedBytes int
	// reported counts the packets that feedback has covered since the last TakeLoss.
	reported lossCount
	limitState
}

// RecordSend returns the transport-wide sequence number of a datagram that is about to be sent.
func (e *Estimator) RecordSend(now time.Time, datagramBytes int) (sequenceNumber uint16) {
	if e.epoch.IsZero() {
		e.epoch = now
	}
	sentAt := now.Sub(e.epoch)
	if sentAt-e.sentAt >= restartSilence {
		e.history.discardPackets()
		e.detector, e.backlog, e.probe, e.unnumberedBytes = detector{}, backlogDetector{}, probe{}, 0
	}
	e.sentAt = sentAt
	e.probe.addSentBytes(sentAt, datagramBytes+packetOverheadBytes, true)
	size := uint16(min(datagramBytes+packetOverheadBytes+e.unnumberedBytes, followsUnnumberedBit-1))
	if e.unnumberedBytes > 0 || e.hasSentRedundancy {
		size |= followsUnnumberedBit
	}
	e.unnumberedBytes, e.hasSentRedundancy = 0, false
	return e.history.addPacket(sentPacket{wrapTime(sentAt), size})
}

// RecordUnnumberedSend records a datagram on which no feedback will report: padding or a retransmission.
func (e *Estimator) RecordUnnumberedSend(now time.Time, datagramBytes int) {
	if sinceEpoch := now.Sub(e.epoch); e.probe.isSending(sinceEpoch) {
		e.probe.addSentBytes(sinceEpoch, datagramBytes+packetOverheadBytes, false)
	} else if e.unnumberedBytes += datagramBytes + packetOverheadBytes; !e.isLimited {
		e.unnumberedBytes = min(e.unnumberedBytes, maxUnpacedBytes)
	}
}

// RecordRedundancy records that parity or a copy has followed the last packet. Only a path without a limit gets those.
func (e *Estimator) RecordRedundancy() { e.hasSentRedundancy = true }

// RecordRetransmission makes a packet count as lost, even if feedback reports the arrival of its copy.
func (e *Estimator) RecordRetransmission(sequenceNumber uint16) {
	if index, found := e.history.findIndex(sequenceNumber); found {
		e.history.locatePacket(index).size &= followsUnnumberedBit
	}
}

// ReceiveFeedback takes an RTCP packet for which IsFeedback holds.
func (e *Estimator) ReceiveFeedback(now time.Time, message []byte) {
	var newest sentPacket
	isStale, staleCount := true, 0
	parseFeedback(message, func(report packetReport) {
		if sent, found := e.history.takePacket(report); found {
			newest, isStale = sent, false
			e.addReport(now, sent, report)
		} else if !report.isLost {
			staleCount++
		}
	})
	if !isStale {
		e.backlog, e.feedbackDelay = backlogDetector{}, wrapTime(now.Sub(e.epoch)).subtract(newest.sentAt)
	} else if packetsPerSecond, isCongested := e.backlog.addFeedback(now, staleCount, e.history.nextIndex); isCongested {
		e.handleCongestion(now, 8*packetsPerSecond*e.history.computeMeanBytes(), backlogFraction)
	}
	// Behind a long queue, a probe would succeed before its feedback could arrive.
	isLate := isStale || e.feedbackDelay > lateFeedbackAge
	if earliest := now.Add(lateFeedbackAge); isLate && earliest.After(e.probeAt) {
		e.probeAt = earliest
	}
}

func (e *Estimator) addReport(now time.Time, sent sentPacket, report packetReport) {
	report.isLost = report.isLost || sent.getByteCount() == 0
	if report.isLost && e.isReliable && !e.probe.isRunning() {
		return
	}
	e.recordDelivery(sent, report)
	if report.isLost {
		e.reported.lostCount++
	} else {
		e.reported.receivedCount++
		e.bursts.addArrival(sent, wrapTime(report.arrivalTime))
	}
	if e.probe.isRunning() {
		if e.probe.addReport(sent, report) {
			e.finishProbe(now)
		}
	} else if capacity, isCongested := e.detector.addReport(now, sent, report, e.isLimited); isCongested && e.handleCongestion(now, capacity, capacityFraction) {
		// The packets in flight tell nothing about the new limit.
		e.history.discardPackets()
		e.verifier = limitVerifier{isPending: !e.detector.hasLosslessWindow && e.detector.queueDelay < maxQueueDelay, congestedDelay: e.detector.recentDelay}
		if !e.revocable.isLimited && !e.verifier.isPending && e.CanPad {
			e.probeAt = now.Add(firstProbeTimeout)
		}
	} else if capacity, isTooHigh := e.verifier.addReport(sent, report, e.Limit()); isTooHigh && e.handleCongestion(now, capacity, capacityFraction) {
		e.history.discardPackets()
		e.detector.loss = lossMeter{}
	}
}

// TakeLoss returns the first transmissions that feedback has reported since the last call.
func (e *Estimator) TakeLoss() (lostCount, receivedCount int) {
	defer func() { e.reported = lossCount{} }()
	return e.reported.lostCount, e.reported.receivedCount
}

// IsBelowDemand reports whether Limit is below the last demand that ProbeIfDue got.
func (e *Estimator) IsBelowDemand() bool { return e.Limit() < e.demand }

// IsQueueing reports whether a limited path has a queue, to which retransmissions would add.
func (e *Estimator) IsQueueing() bool { return e.isLimited && e.detector.queueDelay >= maxQueueDelay }

// IsExceededBy reports whether a limited path cannot carry bitrate, and confirms that by a queue.
func (e *Estimator) IsExceededBy(bitrate float64) bool {
	return e.isLimited && bitrate > e.limit/capacityFraction && e.detector.queueDelay >= shallowQueueDelay
}

// GetRoundTrip returns the recent time from sending a packet until feedback on it, including queues.
func (e *Estimator) GetRoundTrip() time.Duration {
	return min(max(e.feedbackDelay, 0), lateFeedbackAge)
}

// Reset forgets all that is known about the path.
func (e *Estimator) Reset() {
	e.history.discardPackets()
	*e = Estimator{CanPad: e.CanPad, epoch: e.epoch, sentAt: e.sentAt, history: e.history, horizon: e.horizon}
}
