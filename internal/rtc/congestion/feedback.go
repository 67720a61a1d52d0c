// Package congestion decides how much a transport may send: transport-wide feedback, an estimate of the
// path's capacity, and the choice of the video streams that fit in it. It is pure, and a steady stream
// causes no allocation. No type is safe for concurrent use.
package congestion

import (
	"encoding/binary"
	"time"
)

// The RTCP message of draft-holmer-rmcat-transport-wide-cc-extensions-01, section 3.1.
const (
	feedbackFormat     = 15
	feedbackPacketType = 205
	rtcpVersionBits    = 0x80
	rtcpFormatMask     = 0x1f

	lengthOffset        = 2
	baseSequenceOffset  = 12
	statusCountOffset   = 14
	referenceTimeOffset = 16
	chunksOffset        = 20

	// tickDuration is the unit of a receive delta. The reference time counts ticksPerReference.
	tickDuration      = 250 * time.Microsecond
	ticksPerReference = 256

	chunkBytes     = 2
	vectorChunkBit = 0x8000
	twoBitChunkBit = 0x4000
	runLengthBits  = 13
	vectorBits     = 14
)

// A packet's status is also the size of its receive delta in bytes.
const (
	statusLost = iota
	statusSmallDelta
	statusLargeDelta
)

// IsFeedback reports whether an RTCP packet, which has a complete header, is transport-wide feedback.
func IsFeedback(packet []byte) bool {
	return packet[0]&rtcpFormatMask == feedbackFormat && packet[1] == feedbackPacketType
}

// CountStatuses returns how many packets a feedback message claims to cover.
func CountStatuses(message []byte) int {
	if len(message) < chunksOffset {
		return 0
	}
	return int(binary.BigEndian.Uint16(message[statusCountOffset:]))
}

// packetReport is what feedback tells about one packet.
type packetReport struct {
	sequenceNumber uint16
	isLost         bool
	// arrivalTime is on the receiver's clock.
	arrivalTime time.Duration
}

// parseFeedback calls visit for each packet that a feedback message covers, up to its first malformed part.
func parseFeedback(message []byte, visit func(packetReport)) {
	statusCount := CountStatuses(message)
	if statusCount == 0 {
		return
	}
	chunks, deltas := splitChunks(message[chunksOffset:], statusCount)
	report := packetReport{
		sequenceNumber: binary.BigEndian.Uint16(message[baseSequenceOffset:]),
		arrivalTime:    time.Duration(binary.BigEndian.Uint32(message[referenceTimeOffset:])>>8) * ticksPerReference * tickDuration,
	}
	// A few run-length chunks could otherwise cause 65,535 calls.
	statusCount = min(statusCount, maxHistorySize)
	for ; len(chunks) > 0; chunks = chunks[chunkBytes:] {
		chunk := statusChunk(binary.BigEndian.Uint16(chunks))
		for index := range min(chunk.countStatuses(), statusCount) {
			status := chunk.getStatus(index)
			switch {
			case status > min(len(deltas), statusLargeDelta):
				return
			case status == statusSmallDelta:
				report.arrivalTime += time.Duration(deltas[0]) * tickDuration
			case status == statusLargeDelta:
				report.arrivalTime += time.Duration(int16(binary.BigEndian.Uint16(deltas))) * tickDuration
			}
			deltas, report.isLost = deltas[status:], status == statusLost
			visit(report)
			report.sequenceNumber++
			statusCount--
		}
	}
}

// splitChunks returns the chunks that hold statusCount statuses and what follows them, or nothing if
// body is too short.
func splitChunks(body []byte, statusCount int) (chunks, deltas []byte) {
	end := 0
	for ; statusCount > 0; end += chunkBytes {
		if end+chunkBytes > len(body) {
			return nil, nil
		}
		statusCount -= statusChunk(binary.BigEndian.Uint16(body[end:])).countStatuses()
	}
	return body[:end], body[end:]
}

// statusChunk is a run of one status, or a vector of statuses of one or two bits.
type statusChunk uint16

func (c statusChunk) countStatuses() int {
	switch {
	case c&vectorChunkBit == 0:
		return int(c & (1<<runLengthBits - 1))
	case c&twoBitChunkBit == 0:
		return vectorBits
	default:
		return vectorBits / 2
	}
}

func (c statusChunk) getStatus(index int) int {
	switch {
	case c&vectorChunkBit == 0:
		return int(c >> runLengthBits)
	case c&twoBitChunkBit == 0:
		return int(c >> (vectorBits - 1 - index) & 1)
	default:
		return int(c >> (vectorBits - 2 - 2*index) & 3)
	}
}
