package rtpstream

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// FeedbackInterval is how often AppendFeedback must be called while NeedsFeedback is true. It is
	// also how long a missing packet counts as reordered rather than lost.
	FeedbackInterval = 10 * time.Millisecond

	// IdleTimeout is the time without a packet after which a stream is idle. It exceeds a loss repair.
	IdleTimeout = 3 * time.Second
	// minRestartSilence exceeds the frame interval of a screen share that is changing.
	minRestartSilence = time.Second

	// nackRetryMargin is added to the round-trip time between two NACKs for one packet.
	nackRetryMargin = 30 * time.Millisecond
	// maxNACKInterval applies when a process stall has inflated the measured round-trip time.
	maxNACKInterval = 300 * time.Millisecond
	// maxNACKAttempts is the only limit on a repair. A timeout could expire during a stall, before any NACK.
	maxNACKAttempts = 6
	maxMissingCount = 128
	// maxKeyframeMissingCount applies within a keyframe, which overflows a small link in one burst. So would the next.
	maxKeyframeMissingCount = 512

	// A gap within keyframePeriod of a keyframe's start delays a picture, and is requested without a wait for
	// reordering. Up to maxDoubledCount missing packets are also requested again after doubledNACKDelay, in case the
	// NACK or the retransmission is lost. More suggest an overflow, to which that would add.
	keyframePeriod   = 200 * time.Millisecond
	maxDoubledCount  = 4
	doubledNACKDelay = FeedbackInterval / 2

	// A gap of at least minOutagePackets after minOutageDuration without a packet is an outage, which
	// is not repaired. A shorter gap may be the start of a frame from a source with a low frame rate.
	minOutageDuration = 400 * time.Millisecond
	minOutagePackets  = 4
	// repairedOutagePackets is the end of an outage that is repaired nevertheless.
	repairedOutagePackets = 2

	// maxInitialLoss is the highest first index that implies lost packets. This package's Senders start
	// at index 0, and other implementations at a random one.
	maxInitialLoss = 32
	// guessedInitialLoss is how many packets are requested before a random first index, if an expected keyframe
	// lacks its start.
	guessedInitialLoss = 3
)

// Receiver tracks one incoming stream and decides which feedback to send for it.
type Receiver struct {
	// OmitsNACKs makes a missing packet count as lost once the time for one NACK has passed.
	OmitsNACKs bool

	stream    table.Stream
	nextIndex uint64
	// arrivedAt is the arrival time of the packet before nextIndex.
	arrivedAt  time.Time
	statistics receiverStatistics
	// isRestarting lasts from ExpectRestart until the next new packet.
	isRestarting bool
	// Until outageEndsAt, a gap belongs to the outage of a takeover.
	nextGap      gapRule
	outageEndsAt time.Time
	optional     optionalRange
	// isInKeyframe and hasMarker describe the packet before nextIndex.
	isInKeyframe, hasMarker bool
	// The stream started or restarted at startedAt, with the frame that has startTimestamp. keyframeAt is the later
	// of that time and the start of the last keyframe.
	startTimestamp        uint32
	startedAt, keyframeAt time.Time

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
	// isDoubled makes each NACK repeat at repeatAt, which is zero while none is to be repeated.
	isDoubled bool
	repeatAt  time.Time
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
	continuesKeyframe := r.isInKeyframe && packet.Timestamp == r.statistics.lastTimestamp
	r.updateStatistics(now, packet)
	if r.optional.isNext && packet.Index >= r.nextIndex {
		r.recordOptionalGap(packet.Index)
	}
	if r.nextGap != usualGap && packet.Index >= r.nextIndex {
		r.applyGapRule(now, packet)
	}
	r.keyframes.isSuspended = false
	if r.nextIndex == 0 || r.isRestarting {
		r.startTimestamp, r.startedAt, r.keyframeAt = packet.Timestamp, now, now
	}
	if r.nextIndex == 0 {
		r.recordStart(now, packet)
	} else if packet.Index > r.nextIndex {
		r.recordGap(now, packet)
	}
	if packet.Index >= r.nextIndex {
		r.nextIndex, r.arrivedAt, r.isRestarting = packet.Index+1, now, false
		r.isInKeyframe, r.hasMarker = r.stream.IsVideo() && (packet.RandomAccess || continuesKeyframe), packet.Marker
	} else {
		r.recordRepair(packet.Index)
	}
	if packet.RandomAccess && packet.Index >= max(r.minRecoveryIndex, r.randomAccessIndex) {
		r.randomAccessIndex, r.keyframes.isPending, r.keyframeAt = packet.Index, false, now
	}
}

// RequestKeyframe makes a video receiver ask for a keyframe until one starts. It merges with a pending request.
func (r *Receiver) RequestKeyframe() {
	if r.stream.IsVideo() {
		r.keyframes.requestKeyframe()
	}
}

// IsAwaitingKeyframe reports whether a keyframe request is pending.
func (r *Receiver) IsAwaitingKeyframe() bool { return r.keyframes.isPending }

// RestartKeyframeRequest is RequestKeyframe without merging, for when earlier requests cannot have arrived.
func (r *Receiver) RestartKeyframeRequest() {
	r.keyframes = keyframeRequester{}
	r.RequestKeyframe()
}

// ExpectRestart tells r that its source may have been sending elsewhere. A gap before the next packet is then
// repaired, because it holds the first packets after the restart and not those of an outage.
func (r *Receiver) ExpectRestart() { r.isRestarting = true }

// ExpectKeyframe is ExpectRestart for a source that sends a keyframe unasked. If the stream is silent, r requests one
// only when that is overdue.
func (r *Receiver) ExpectKeyframe(now time.Time) {
	if r.ExpectRestart(); r.IsSilent(now) {
		r.DiscardSenderReport()
		r.awaitKeyframe(now)
	}
}

// IsSilent reports whether no new packet has arrived for minRestartSilence.
func (r *Receiver) IsSilent(now time.Time) bool { return now.Sub(r.arrivedAt) >= minRestartSilence }

// awaitKeyframe continues as if a keyframe request had been sent at now.
func (r *Receiver) awaitKeyframe(now time.Time) {
	r.keyframes = keyframeRequester{isPending: r.stream.IsVideo(), attemptCount: 1, sentAt: now}
}

// IsInStartFrame reports whether a packet that was received at now belongs to the frame with which the stream
// started or restarted.
func (r *Receiver) IsInStartFrame(now time.Time, packet Packet) bool {
	return packet.Timestamp == r.startTimestamp && now.Sub(r.startedAt) < keyframePeriod
}

// IsIdle reports whether no new packet has arrived for IdleTimeout.
func (r *Receiver) IsIdle(now time.Time) bool { return now.Sub(r.arrivedAt) >= IdleTimeout }

// SuspendRequestIfIdle postpones the keyframe request of an idle stream until its next packet or request.
func (r *Receiver) SuspendRequestIfIdle(now time.Time) { r.keyframes.isSuspended = r.IsIdle(now) }

// CancelFeedback drops all pending NACKs and keyframe requests.
func (r *Receiver) CancelFeedback() {
	r.missing, r.keyframes.isPending = nil, false
}

// IsRepairing reports whether a packet is missing.
func (r *Receiver) IsRepairing() bool { return len(r.missing) > 0 }

// NeedsFeedback reports whether a packet is missing or a keyframe request is pending.
func (r *Receiver) NeedsFeedback() bool { return r.IsRepairing() || r.keyframes.needsPoll() }

// AppendFeedback appends the NACK and the picture loss indication (PLI) that are due, if any.
func (r *Receiver) AppendFeedback(packets []rtcp.Packet, now time.Time, roundTripTime time.Duration, senderSSRC uint32) []rtcp.Packet {
	if sequenceNumbers := r.pollMissing(now, roundTripTime); len(sequenceNumbers) > 0 && !r.OmitsNACKs {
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

// recordRepair removes index from the missing packets. A sender that paces its retransmissions sends the lowest index
// first, so each later packet keeps two attempts.
func (r *Receiver) recordRepair(index uint64) {
	r.optional.removeIndex(index)
	if position := slices.IndexFunc(r.missing, func(m missingPacket) bool { return m.index == index }); position >= 0 {
		r.missing = slices.Delete(r.missing, position, position+1)
		for i := position; i < len(r.missing); i++ {
			r.missing[i].attemptCount = min(r.missing[i].attemptCount, maxNACKAttempts-2)
		}
	}
}

// CancelRepairs stops asking for the packet that precedes the newest one by n, for each bit n of mask.
func (r *Receiver) CancelRepairs(mask uint64) {
	r.missing = slices.DeleteFunc(r.missing, func(m missingPacket) bool { return mask>>(r.nextIndex-1-m.index)&1 != 0 })
}

// recordStart handles the absence of any packets before first.
func (r *Receiver) recordStart(now time.Time, first Packet) {
	if first.Index <= maxInitialLoss {
		r.addMissing(now, 0, first.Index)
	} else if r.isRestarting && !first.RandomAccess {
		r.addMissing(now, first.Index-guessedInitialLoss, first.Index)
	}
	switch {
	case first.RandomAccess:
	case r.IsRepairing():
		r.awaitKeyframe(now) // A NACK for its first packet is faster than another keyframe.
	default:
		r.RestartKeyframeRequest()
	}
}

// recordGap handles the absence of the packets from nextIndex up to next.
func (r *Receiver) recordGap(now time.Time, next Packet) {
	firstIndex, endIndex := r.nextIndex, next.Index
	gap := endIndex - firstIndex
	isOutage := !r.isRestarting && gap >= minOutagePackets && now.Sub(r.arrivedAt) >= minOutageDuration
	maxCount := maxMissingCount
	switch {
	case now.Before(r.outageEndsAt):
		isOutage, maxCount = false, MaxOutageCount
	case r.isInKeyframe && !r.hasMarker && now.Sub(r.arrivedAt) < minRestartSilence:
		isOutage, maxCount = false, maxKeyframeMissingCount
	case len(r.missing) > maxMissingCount:
		maxCount = maxKeyframeMissingCount
	}
	if isOutage || gap > uint64(maxCount-len(r.missing)) {
		r.missing = nil
		if !isOutage || !r.stream.IsVideo() || next.Part != codec.Continuation {
			r.abandonPacket(endIndex - 1)
			return
		}
		// The end of the gap may be the start of the keyframe with which the source ends an outage.
		firstIndex = endIndex - repairedOutagePackets
		r.abandonPacket(firstIndex - 1)
	}
	r.addMissing(now, firstIndex, endIndex)
}

func (r *Receiver) addMissing(now time.Time, firstIndex, endIndex uint64) {
	missing := missingPacket{dueAt: now.Add(FeedbackInterval)}
	if r.stream.IsVideo() && now.Sub(r.keyframeAt) < keyframePeriod {
		missing = missingPacket{dueAt: now, isDoubled: len(r.missing)+int(endIndex-firstIndex) <= maxDoubledCount}
	}
	for missing.index = firstIndex; missing.index < endIndex; missing.index++ {
		r.missing = append(r.missing, missing)
	}
}

// pollMissing returns the sequence numbers to request now, and abandons the packets whose last NACK has timed out.
func (r *Receiver) pollMissing(now time.Time, roundTripTime time.Duration) (sequenceNumbers []uint16) {
	remaining := r.missing[:0]
	for _, m := range r.missing {
		isDue := !now.Before(m.dueAt)
		if isDue && (m.attemptCount == maxNACKAttempts || r.OmitsNACKs && m.attemptCount > 0) {
			if !slices.Contains(r.optional.indexes, m.index) {
				r.abandonPacket(m.index)
			}
			continue
		}
		if isDue || !m.repeatAt.IsZero() && !now.Before(m.repeatAt) {
			sequenceNumbers, m.repeatAt = append(sequenceNumbers, uint16(m.index)), time.Time{}
		}
		if isDue {
			m.attemptCount++
			if m.dueAt = now.Add(min(roundTripTime+nackRetryMargin, maxNACKInterval)); m.isDoubled {
				m.repeatAt = now.Add(doubledNACKDelay)
			}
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
