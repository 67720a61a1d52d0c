package congestion

import "time"

// GetClock returns the time that feedback reports for an arrival at now, or 0 before the first.
func (r *Recorder) GetClock(now time.Time) time.Duration {
	if r.epoch.IsZero() {
		return 0
	}
	return now.Sub(r.epoch)
}

// ContinueClock must precede the first arrival. It makes GetClock return about clock at now, but not less than 0.
func (r *Recorder) ContinueClock(now time.Time, clock time.Duration) {
	r.continuedEpoch = now.Add(-max(clock, 0))
}

// GetNextNumber returns the next transport-wide sequence number, extended to 64 bits.
func (e *Estimator) GetNextNumber() uint64 { return e.history.nextIndex }

// ContinueNumbers must precede the first RecordSend, which then returns nextNumber.
func (e *Estimator) ContinueNumbers(nextNumber uint64) {
	e.history = sendHistory{firstIndex: nextNumber, nextIndex: nextNumber, confirmedIndex: nextNumber}
}

// ArrivalSet is a set of transport-wide sequence numbers.
type ArrivalSet [1 << 16 / 64]uint64

// AddFeedback adds the packets that an RTCP packet, for which IsFeedback holds, reports as received.
func (s *ArrivalSet) AddFeedback(message []byte) {
	parseFeedback(message, func(report packetReport) {
		if !report.isLost {
			s[report.sequenceNumber/64] |= 1 << (report.sequenceNumber % 64)
		}
	})
}

// Contains reports whether s has sequenceNumber.
func (s *ArrivalSet) Contains(sequenceNumber uint16) bool {
	return s[sequenceNumber/64]>>(sequenceNumber%64)&1 != 0
}

// RestoreBitrate makes m continue as if the stream had had bitrate for the last period.
func (m *RateMeter) RestoreBitrate(now time.Time, bitrate float64) {
	const nominalFrameCount = 50
	*m = RateMeter{startedAt: now, frameStartedAt: now, previousDuration: meterPeriod, previousFrameCount: nominalFrameCount, previousByteCount: int(bitrate * meterPeriod.Seconds() / 8)}
}
