package rtpstream

import "time"

// maxReportAge exceeds the 7.5 s between two sender reports of a browser's audio. An older report is from before a
// pause of the stream, in which the source's clocks have drifted apart.
const maxReportAge = 10 * time.Second

// ComputeCaptureTime returns the time on the publisher's clock that the last sender report gives timestamp. It is
// zero if no report has arrived within maxReportAge.
func (r *Receiver) ComputeCaptureTime(now time.Time, timestamp uint32) time.Time {
	clock := &r.statistics.clock
	if clock.localTime.IsZero() || now.Sub(clock.localTime) > maxReportAge {
		return time.Time{}
	}
	// The 32 bits of seconds wrap in 2036. Subtracting in 32 bits reads them as a time from 1970 to 2106.
	seconds := int64(uint32(clock.ntpTime>>32) - ntpEpochOffset)
	nanoseconds := int64(uint64(uint32(clock.ntpTime)) * uint64(time.Second) >> 32)
	return time.Unix(seconds, nanoseconds+int64(MeasureTimestampStep(clock.timestamp, timestamp, r.stream.Codec.GetClockRate())))
}

// MeasureTimestampStep returns the time between two RTP timestamps of one stream, which is negative if to is the earlier one.
func MeasureTimestampStep(from, to uint32, clockRate int) time.Duration {
	return time.Duration(int32(to-from)) * time.Second / time.Duration(clockRate)
}
