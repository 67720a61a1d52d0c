package congestion

import (
	"math"
	"time"
)

const (
	// packetOverheadBytes is the size of the IPv4 and UDP headers, which all bitrates here include.
	packetOverheadBytes = 28

	// capacityFraction leaves room for keyframes, retransmissions and signaling, and drains the queue.
	capacityFraction = 0.9
	// backlogFraction applies instead behind a queue of seconds.
	backlogFraction = 0.5

	// The limit is raised minProbeTimeout after congestion. That time doubles up to maxProbeTimeout
	// with each probe that causes congestion.
	minProbeTimeout = 2 * time.Second
	maxProbeTimeout = 8 * time.Second
	// A probe succeeds after probeDuration. The next one starts then, and raises the limit by probeGain or more.
	probeDuration = time.Second
	probeGain     = 1.25
)

// Estimator derives a limit on a transport's send rate from the receiver's feedback. There is none until
// the path shows congestion. The zero value is ready to use.
type Estimator struct {
	epoch    time.Time
	history  sendHistory
	detector detector
	backlog  backlogDetector
	horizon  repairHorizon

	isLimited, isProbing bool
	// capacity is the path's rate at the last congestion. Both are in bits per second.
	limit, capacity float64
	probeAt         time.Time
	probeTimeout    time.Duration
}

// RecordSend returns the transport-wide sequence number of a datagram that is about to be sent.
func (e *Estimator) RecordSend(now time.Time, datagramBytes int) (sequenceNumber uint16) {
	if e.epoch.IsZero() {
		e.epoch = now
	}
	return e.history.addPacket(sentPacket{wrapTime(now.Sub(e.epoch)), uint16(datagramBytes + packetOverheadBytes)})
}

// RecordRetransmission makes a packet count as lost, even if feedback reports the arrival of its copy.
func (e *Estimator) RecordRetransmission(sequenceNumber uint16) {
	if index, found := e.history.findIndex(sequenceNumber); found {
		e.history.locatePacket(index).byteCount = 0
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
		e.backlog = backlogDetector{}
	} else if packetsPerSecond, isCongested := e.backlog.addFeedback(now, staleCount); isCongested {
		e.lowerLimit(now, 8*packetsPerSecond*e.history.computeMeanBytes(), backlogFraction)
	}
	// Behind a long queue, a probe would succeed before its feedback could arrive.
	isLate := isStale || wrapTime(now.Sub(e.epoch)).subtract(newest.sentAt) > probeDuration
	if earliest := now.Add(probeDuration); isLate && earliest.After(e.probeAt) {
		e.probeAt = earliest
	}
}

func (e *Estimator) addReport(now time.Time, sent sentPacket, report packetReport) {
	report.isLost = report.isLost || sent.byteCount == 0
	if capacity, isCongested := e.detector.addReport(now, sent, report, e.isLimited); isCongested {
		e.lowerLimit(now, capacity, capacityFraction)
		// The packets in flight tell nothing about the new limit.
		e.history.discardPackets()
	}
}

// Limit returns the rate not to exceed, in bits per second, which may be infinite.
func (e *Estimator) Limit() float64 {
	if !e.isLimited {
		return math.Inf(1)
	}
	return e.limit
}

// IsLimited reports whether Limit is finite.
func (e *Estimator) IsLimited() bool { return e.isLimited }

// IsQueueing reports whether a limited path has a queue, to which retransmissions would add.
func (e *Estimator) IsQueueing() bool { return e.isLimited && e.detector.queueDelay >= maxQueueDelay }

// ProbeIfDue raises the limit after a time without congestion. nextBitrate is the least rate at which
// the sender can send more than now, and demand is the rate at which it can send everything.
func (e *Estimator) ProbeIfDue(now time.Time, nextBitrate, demand float64) {
	if !e.isLimited || now.Before(e.probeAt) {
		return
	}
	if e.limit > probeGain*e.capacity {
		e.probeTimeout = minProbeTimeout / 2
		if e.limit > probeGain*demand {
			e.isLimited = false
			return
		}
	}
	if e.isProbing {
		e.limit *= probeGain
	}
	e.limit, e.isProbing, e.probeAt = max(e.limit, nextBitrate), true, now.Add(probeDuration)
}

// Reset forgets all that is known about the path.
func (e *Estimator) Reset() {
	e.history.discardPackets()
	*e = Estimator{epoch: e.epoch, history: e.history, horizon: e.horizon}
}

func (e *Estimator) lowerLimit(now time.Time, capacity, fraction float64) {
	if e.isProbing {
		e.probeTimeout *= 2
	}
	e.probeTimeout = min(max(e.probeTimeout, minProbeTimeout), maxProbeTimeout)
	e.limit, e.capacity = min(e.Limit(), fraction*capacity), capacity
	e.isLimited, e.isProbing, e.probeAt = true, false, now.Add(e.probeTimeout)
	e.detector.congestedWindowCount = 0
}
