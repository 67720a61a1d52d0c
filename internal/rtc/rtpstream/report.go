package rtpstream

import (
	"time"

	"github.com/pion/rtcp"
)

const (
	// ntpEpochOffset is the number of seconds from 1900 to 1970.
	ntpEpochOffset = 2_208_988_800
	// compactNTPShift reduces an NTP timestamp to the units of 1/65,536 s that reception reports use.
	compactNTPShift = 16
	// maxTotalLost is the largest value of a report's signed 24-bit loss count.
	maxTotalLost = 1<<23 - 1
	// jitterGainDivisor is the inverse gain of the jitter filter (RFC 3550, section 6.4.1).
	jitterGainDivisor = 16
)

// ClockReference relates a source's RTP timestamps to its publisher's wall clock, which lets a
// subscriber synchronize that publisher's audio and video. The zero value means unknown.
type ClockReference struct {
	ntpTime   uint64
	timestamp uint32
	// localTime is when the publisher's clocks had these values.
	localTime time.Time
}

// NewClockReference returns the reference of a local source whose RTP clock shows timestamp at now.
func NewClockReference(now time.Time, timestamp uint32) ClockReference {
	ntpTime := convertToNTP(time.Duration(now.UnixNano())) + ntpEpochOffset<<32
	return ClockReference{ntpTime: ntpTime, timestamp: timestamp, localTime: now}
}

// convertToNTP returns duration as seconds in 32.32 fixed point.
func convertToNTP(duration time.Duration) uint64 {
	return uint64(duration/time.Second)<<32 + uint64(duration%time.Second)<<32/uint64(time.Second)
}

type senderStatistics struct {
	packetCount, octetCount uint32
	// These describe the last sender report.
	reportedPacketCount, reportedCompactTime uint32
	reportedAt                               time.Time
}

// BuildReport returns a sender report, or nil if source is unknown or nothing was sent since the last one.
func (s *Sender) BuildReport(now time.Time, source ClockReference) *rtcp.SenderReport {
	statistics := &s.statistics
	if !s.hasSegment || source.localTime.IsZero() || statistics.packetCount == statistics.reportedPacketCount {
		return nil
	}
	elapsed := now.Sub(source.localTime)
	report := &rtcp.SenderReport{
		SSRC:        s.stream.SSRC,
		NTPTime:     source.ntpTime + convertToNTP(elapsed),
		RTPTime:     source.timestamp + uint32(countClockTicks(s.stream, elapsed)) + s.timestampOffset,
		PacketCount: statistics.packetCount,
		OctetCount:  statistics.octetCount,
	}
	statistics.reportedPacketCount, statistics.reportedAt = statistics.packetCount, now
	statistics.reportedCompactTime = uint32(report.NTPTime >> compactNTPShift)
	return report
}

// MeasureRoundTrip returns the round-trip time if report refers to the last sender report.
func (s *Sender) MeasureRoundTrip(now time.Time, report rtcp.ReceptionReport) (time.Duration, bool) {
	if report.LastSenderReport == 0 || report.LastSenderReport != s.statistics.reportedCompactTime {
		return 0, false
	}
	receiverDelay := time.Duration(report.Delay) * time.Second >> compactNTPShift
	return max(now.Sub(s.statistics.reportedAt)-receiverDelay, 0), true
}

type receiverStatistics struct {
	firstIndex    uint64
	receivedCount int64
	lastTimestamp uint32
	jitter        float64
	// Since the last TakeLoss, inOrderCount packets were the newest at their arrival, and skippedCount were missing before those.
	inOrderCount, skippedCount uint32
	// These are the totals at the last reception report.
	reportedExpectedCount, reportedReceivedCount int64
	clock                                        ClockReference
}

// updateStatistics must run before nextIndex and arrivedAt advance to packet.
func (r *Receiver) updateStatistics(now time.Time, packet Packet) {
	statistics := &r.statistics
	statistics.receivedCount++
	switch {
	case r.nextIndex == 0:
		statistics.firstIndex, statistics.lastTimestamp = packet.Index, packet.Timestamp
	case packet.Index < r.nextIndex:
		statistics.firstIndex = min(statistics.firstIndex, packet.Index)
	case r.isRestarting, r.nextGap != usualGap:
		statistics.lastTimestamp = packet.Timestamp
	default:
		statistics.inOrderCount++
		statistics.skippedCount += uint32(packet.Index - r.nextIndex)
		deviation := countClockTicks(r.stream, now.Sub(r.arrivedAt)) - int64(int32(packet.Timestamp-statistics.lastTimestamp))
		statistics.jitter += (float64(max(deviation, -deviation)) - statistics.jitter) / jitterGainDivisor
		statistics.lastTimestamp = packet.Timestamp
	}
}

// TakeLoss returns the counts since the last call. A packet that is repaired or late counts as lost.
func (r *Receiver) TakeLoss() (lostCount, receivedCount int) {
	lostCount, receivedCount = int(r.statistics.skippedCount), int(r.statistics.inOrderCount)
	r.statistics.skippedCount, r.statistics.inOrderCount = 0, 0
	return lostCount, receivedCount
}

// ReceiveSenderReport records the source's clocks.
func (r *Receiver) ReceiveSenderReport(now time.Time, report *rtcp.SenderReport) {
	r.statistics.clock = ClockReference{ntpTime: report.NTPTime, timestamp: report.RTPTime, localTime: now}
}

// DiscardSenderReport makes the source's clocks unknown until its next sender report.
func (r *Receiver) DiscardSenderReport() { r.statistics.clock = ClockReference{} }

// ClockReference returns the content of the last sender report.
func (r *Receiver) ClockReference() ClockReference { return r.statistics.clock }

// AppendReport appends a reception report if a packet has arrived since the last one.
func (r *Receiver) AppendReport(reports []rtcp.ReceptionReport, now time.Time) []rtcp.ReceptionReport {
	statistics := &r.statistics
	if statistics.receivedCount == statistics.reportedReceivedCount {
		return reports
	}
	expectedCount := int64(r.nextIndex - statistics.firstIndex)
	report := rtcp.ReceptionReport{
		SSRC:               r.stream.SSRC,
		TotalLost:          uint32(min(expectedCount-statistics.receivedCount, maxTotalLost)),
		LastSequenceNumber: uint32(r.nextIndex - 1),
		Jitter:             uint32(statistics.jitter),
	}
	expectedInInterval := expectedCount - statistics.reportedExpectedCount
	if lostInInterval := expectedInInterval - (statistics.receivedCount - statistics.reportedReceivedCount); lostInInterval > 0 {
		report.FractionLost = uint8(lostInInterval << 8 / expectedInInterval)
	}
	if clock := statistics.clock; !clock.localTime.IsZero() {
		report.LastSenderReport = uint32(clock.ntpTime >> compactNTPShift)
		report.Delay = uint32(convertToNTP(now.Sub(clock.localTime)) >> compactNTPShift)
	}
	statistics.reportedExpectedCount, statistics.reportedReceivedCount = expectedCount, statistics.receivedCount
	return append(reports, report)
}
