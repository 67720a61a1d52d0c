package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// maxMisorder is the MAX_MISORDER of RFC 3550, appendix A.1.
const maxMisorder = 100

// checkRTPContinuity requires the RTP headers, where the history has them, to advance between two runs as the packets
// did. A receiver can estimate a gap only from arrival times, so a change of the delay is tolerated.
func (k *packetChecker) checkRTPContinuity(s *stream) {
	clockRate := time.Duration(history.GetClockRate(s.track.isVideo))
	for i := 1; i < len(s.runs); i++ {
		before, after := s.runs[i-1].Packets, s.runs[i].Packets
		if before.LastRTP == (history.RTPPosition{}) || after.First <= before.Last {
			continue
		}
		k.findings.countCase(checkPackets)
		expected := after.FirstSent - before.LastSent
		elapsed := time.Duration(int32(after.FirstRTP.Timestamp-before.LastRTP.Timestamp)) * time.Second / clockRate
		step := int(int16(after.FirstRTP.SequenceNumber - before.LastRTP.SequenceNumber))
		if (elapsed-expected).Abs() > observationMargin+(after.FirstArrival-before.LastArrival-expected).Abs() ||
			step <= -maxMisorder || step > int(after.First-before.Last)+maxMisorder {
			k.findings.reportViolation(checkPackets, s.subscriber, evidence{s.runs[i-1], s.runs[i]},
				"the RTP headers of track %s advanced by %v and %d sequence numbers, over %v and %d packets", s.track.id, elapsed, step, expected, after.First-before.Last)
			return
		}
	}
}
