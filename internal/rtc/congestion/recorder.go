package congestion

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

const (
	// Feedback is due after minFeedbackInterval once it covers minFeedbackPackets, and otherwise with
	// the first packet after maxFeedbackInterval.
	minFeedbackInterval = 100 * time.Millisecond
	minFeedbackPackets  = 8
	maxFeedbackInterval = 2 * time.Second
	// maxStatusCount keeps a message below 1,000 bytes. A longer gap is not reported.
	maxStatusCount = 400
	// maxRepeatedLead is how far the number of a repeated packet may be ahead of all others.
	maxRepeatedLead = 16
	// maxPendingCount bounds a Recorder whose feedback is not collected.
	maxPendingCount = 8 * maxStatusCount

	notReceived = math.MinInt64
)

// Recorder turns the arrival times of a transport's packets into feedback for their sender. The zero
// value is ready to use.
type Recorder struct {
	epoch, reportedAt, arrivedAt time.Time
	// continuedEpoch, unless it is zero, becomes the epoch at the first arrival.
	continuedEpoch time.Time
	// arrivals has the ticks since epoch, or notReceived, of the packets from firstSequenceNumber on.
	// It ends with a received packet, and has fewer than maxStatusCount lost ones in a row.
	arrivals            []int64
	firstSequenceNumber uint16
	messageCount        uint8
}

// RecordArrival ignores a sequence number that has arrived before or was already reported as lost.
func (r *Recorder) RecordArrival(now time.Time, sequenceNumber uint16) {
	if r.epoch.IsZero() {
		r.epoch, r.reportedAt, r.firstSequenceNumber = cmp.Or(r.continuedEpoch, now), now, sequenceNumber
	}
	index := int(int16(sequenceNumber - r.firstSequenceNumber))
	// Without a silence before it, an old number belongs to a retransmission.
	hasWrapped := index < -maxStatusCount && now.Sub(r.arrivedAt) >= maxFeedbackInterval
	if hasWrapped || index >= min(len(r.arrivals)+maxStatusCount, maxPendingCount) {
		r.arrivals, r.firstSequenceNumber, index = r.arrivals[:0], sequenceNumber, 0
	} else if index < 0 || index < len(r.arrivals) && r.arrivals[index] != notReceived {
		return
	}
	for len(r.arrivals) <= index {
		r.arrivals = append(r.arrivals, notReceived)
	}
	r.arrivals[index], r.arrivedAt = int64(now.Sub(r.epoch)/tickDuration), now
}

// RecordRepeatedArrival is RecordArrival for a packet that a third party may have replayed. Its number never restarts r.
func (r *Recorder) RecordRepeatedArrival(now time.Time, sequenceNumber uint16) {
	if index := int(sequenceNumber - r.firstSequenceNumber); !r.epoch.IsZero() && index < min(len(r.arrivals)+maxRepeatedLead, maxPendingCount) {
		r.RecordArrival(now, sequenceNumber)
	}
}

// IsFeedbackDue can become true only in RecordArrival, so feedback needs no timer.
func (r *Recorder) IsFeedbackDue() bool {
	count, elapsed := len(r.arrivals), r.arrivedAt.Sub(r.reportedAt)
	return count >= maxStatusCount || count >= minFeedbackPackets && elapsed >= minFeedbackInterval || count > 0 && elapsed >= maxFeedbackInterval
}

// AppendFeedback appends one RTCP packet to buffer. It requires IsFeedbackDue.
func (r *Recorder) AppendFeedback(buffer []byte, senderSSRC, mediaSSRC uint32) []byte {
	arrivals, referenceTime := r.selectArrivals()
	start := len(buffer)
	buffer = append(buffer, rtcpVersionBits|feedbackFormat, feedbackPacketType, 0, 0)
	buffer = binary.BigEndian.AppendUint32(buffer, senderSSRC)
	buffer = binary.BigEndian.AppendUint32(buffer, mediaSSRC)
	buffer = binary.BigEndian.AppendUint16(buffer, r.firstSequenceNumber)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(arrivals)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(referenceTime)<<8|uint32(r.messageCount))
	buffer = appendArrivals(buffer, arrivals, referenceTime*ticksPerReference)
	for (len(buffer)-start)%4 != 0 {
		buffer = append(buffer, 0)
	}
	binary.BigEndian.PutUint16(buffer[start+lengthOffset:], uint16((len(buffer)-start)/4-1))

	r.messageCount++
	r.firstSequenceNumber += uint16(len(arrivals))
	r.arrivals, r.reportedAt = slices.Delete(r.arrivals, 0, len(arrivals)), r.arrivedAt
	return buffer
}

// selectArrivals returns the leading arrivals that one message can express.
func (r *Recorder) selectArrivals() (arrivals []int64, referenceTime int64) {
	var previous int64
	for index, arrival := range r.arrivals[:min(len(r.arrivals), maxStatusCount)] {
		switch delta := arrival - previous; {
		case arrival == notReceived:
			continue
		case arrivals == nil:
			referenceTime = arrival / ticksPerReference
		case delta != int64(int16(delta)):
			return arrivals, referenceTime
		}
		arrivals, previous = r.arrivals[:index+1], arrival
	}
	return arrivals, referenceTime
}

// appendArrivals appends two-bit status vectors and then the receive deltas, the first from previous.
func appendArrivals(buffer []byte, arrivals []int64, previous int64) []byte {
	const statusesPerChunk = vectorBits / 2
	chunkOffset := len(buffer)
	for range slices.Chunk(arrivals, statusesPerChunk) {
		buffer = append(buffer, 0, 0)
	}
	for group := range slices.Chunk(arrivals, statusesPerChunk) {
		chunk := uint16(vectorChunkBit | twoBitChunkBit)
		for index, arrival := range group {
			if arrival == notReceived {
				continue
			}
			deltaOffset := len(buffer)
			if delta := arrival - previous; delta == int64(uint8(delta)) {
				buffer = append(buffer, uint8(delta))
			} else {
				buffer = binary.BigEndian.AppendUint16(buffer, uint16(delta))
			}
			chunk |= uint16(len(buffer)-deltaOffset) << (vectorBits - 2 - 2*index)
			previous = arrival
		}
		binary.BigEndian.PutUint16(buffer[chunkOffset:], chunk)
		chunkOffset += chunkBytes
	}
	return buffer
}
