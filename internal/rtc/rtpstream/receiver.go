package rtpstream

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// FeedbackInterval is how often AppendFeedback must be called while NeedsFeedback is true. It is
	// also how long a missing packet counts as reordered rather than lost.
	FeedbackInterval = 10 * time.Millisecond

	// nackRetryMargin is added to the round-trip time between two NACKs for one packet.
	nackRetryMargin = 30 * time.Millisecond
	// maxNACKInterval applies when a process stall has inflated the measured round-trip time.
	maxNACKInterval = 300 * time.Millisecond
	// maxNACKAttempts is the only limit on a repair. A timeout could expire during a stall, before any NACK.
	maxNACKAttempts = 6
	maxMissingCount = 128

	// A gap of at least minOutagePackets after minOutageDuration without a packet is an outage, which
	// is not repaired. A shorter gap may be the start of a frame from a source with a low frame rate.
	minOutageDuration = 400 * time.Millisecond
	minOutagePackets  = 4

	// maxInitialLoss is the highest first index that implies lost packets. This package's Senders start
	// at index 0, and other implementations at a random one.
	maxInitialLoss = 32
)

// Receiver tracks one incoming stream and decides which feedback to send for it.
type Receiver struct {
	stream    table.Stream
	nextIndex uint64
	// arrivedAt is the arrival time of the packet before nextIndex.
	arrivedAt  time.Time
	statistics receiverStatistics

	// missing is sorted by index.
	missing []missingPacket
	// randomAccessIndex is the newest random access point. One below minRecoveryIndex precedes an
	// unrepaired loss, and does not satisfy a keyframe request.
	randomAccessIndex, minRecoveryIndex uint64
	keyframes                           keyframeRequester
}

type missingPacket struct {
	index        uint64
	dueAt        time.Time
	attemptCount int
}

// NewReceiver returns a Receiver that has seen no packet of stream.
func NewReceiver(stream table.Stream) Receiver { return Receiver{stream: stream} }

// Stream returns the incoming stream.
func (r *Receiver) Stream() table.Stream { return r.stream }

// NextIndex returns the lowest index above all received ones.
func (r *Receiver) NextIndex() uint64 { return r.nextIndex }

// RandomAccessIndex returns the index of the newest random access point, or 0.
func (r *Receiver) RandomAccessIndex() uint64 { return r.randomAccessIndex }

// Receive records a packet. The caller filters duplicates with a ReplayWindow.
func (r *Receiver) Receive(now time.Time, packet Packet) {
	r.updateStatistics(now, packet)
	if r.nextIndex == 0 && !packet.RandomAccess {
		r.RestartKeyframeRequest()
	}
	if packet.Index > r.nextIndex {
		r.recordGap(now, packet.Index)
	}
	if packet.Index >= r.nextIndex {
		r.nextIndex, r.arrivedAt = packet.Index+1, now
	} else {
		r.missing = slices.DeleteFunc(r.missing, func(m missingPacket) bool { return m.index == packet.Index })
	}
	if packet.RandomAccess && packet.Index >= max(r.minRecoveryIndex, r.randomAccessIndex) {
		r.randomAccessIndex, r.keyframes.isPending = packet.Index, false
	}
}

// RequestKeyframe makes a video receiver ask for a keyframe until one starts. It merges with a pending request.
func (r *Receiver) RequestKeyframe() {
	if r.stream.Video {
		r.keyframes.requestKeyframe()
	}
}

// RestartKeyframeRequest is RequestKeyframe without merging, for when earlier requests cannot have arrived.
func (r *Receiver) RestartKeyframeRequest() {
	r.keyframes = keyframeRequester{}
	r.RequestKeyframe()
}

// CancelFeedback drops all pending NACKs and keyframe requests.
func (r *Receiver) CancelFeedback() {
	r.missing, r.keyframes.isPending = nil, false
}

// IsRepairing reports whether a packet is missing.
func (r *Receiver) IsRepairing() bool { return len(r.missing) > 0 }

// NeedsFeedback reports whether a packet is missing or a keyframe request is pending.
func (r *Receiver) NeedsFeedback() bool { return r.IsRepairing() || r.keyframes.isPending }

// AppendFeedback appends the NACK and the picture loss indication (PLI) that are due, if any.
func (r *Receiver) AppendFeedback(packets []rtcp.Packet, now time.Time, roundTripTime time.Duration, senderSSRC uint32) []rtcp.Packet {
	if sequenceNumbers := r.pollMissing(now, roundTripTime); len(sequenceNumbers) > 0 {
		packets = append(packets, &rtcp.TransportLayerNack{
			SenderSSRC: senderSSRC, MediaSSRC: r.stream.SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers),
		})
	}
	// An encoder starts a stream with a keyframe, so the first request would only cause a second one.
	isImplied := r.nextIndex == 0 && r.keyframes.attemptCount == 0
	if r.keyframes.pollRequest(now, roundTripTime) && !isImplied {
		packets = append(packets, &rtcp.PictureLossIndication{SenderSSRC: senderSSRC, MediaSSRC: r.stream.SSRC})
	}
	return packets
}

// recordGap handles the absence of the packets from nextIndex up to endIndex.
func (r *Receiver) recordGap(now time.Time, endIndex uint64) {
	gap, isFirstPacket := endIndex-r.nextIndex, r.nextIndex == 0
	if isFirstPacket && gap > maxInitialLoss {
		return
	}
	isOutage := !isFirstPacket && gap >= minOutagePackets && now.Sub(r.arrivedAt) >= minOutageDuration
	if isOutage || gap > uint64(maxMissingCount-len(r.missing)) {
		r.missing = nil
		r.abandonPacket(endIndex - 1)
		return
	}
	for index := r.nextIndex; index < endIndex; index++ {
		r.missing = append(r.missing, missingPacket{index: index, dueAt: now.Add(FeedbackInterval)})
	}
}

// pollMissing returns the sequence numbers to request now, and abandons the packets whose last NACK has timed out.
func (r *Receiver) pollMissing(now time.Time, roundTripTime time.Duration) (sequenceNumbers []uint16) {
	remaining := r.missing[:0]
	for _, m := range r.missing {
		isDue := !now.Before(m.dueAt)
		if isDue && m.attemptCount == maxNACKAttempts {
			r.abandonPacket(m.index)
			continue
		}
		if isDue {
			m.attemptCount++
			m.dueAt = now.Add(min(roundTripTime+nackRetryMargin, maxNACKInterval))
			sequenceNumbers = append(sequenceNumbers, uint16(m.index))
		}
		remaining = append(remaining, m)
	}
	r.missing = remaining
	return sequenceNumbers
}

// abandonPacket requests a keyframe unless one has started after index.
func (r *Receiver) abandonPacket(index uint64) {
	if index >= r.randomAccessIndex {
		r.minRecoveryIndex = index + 1
		r.RequestKeyframe()
	}
}
