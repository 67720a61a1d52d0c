package transport

import (
	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
)

// compactNTPShift selects the middle 32 bits of an NTP timestamp, which a DLRR block returns (RFC 3611, section 4.5).
const compactNTPShift = 16

// EncryptChallenge builds in buffer a receiver reference time report (RFC 3611, section 4.4) whose timestamp is the index. The
// result depends only on the keys and challenge.
func (s *Session) EncryptChallenge(buffer []byte, challenge indexgrant.Challenge) []byte {
	report := rtcp.ExtendedReport{SenderSSRC: challenge.SSRC, Reports: []rtcp.ReportBlock{
		&rtcp.ReceiverReferenceTimeReportBlock{NTPTimestamp: uint64(challenge.Index) << compactNTPShift},
	}}
	data, _ := report.Marshal() // It fails only for a block of an unsupported type.
	return s.keys.localRTCP.sealRTCP(append(appendEmptyReport(buffer[:0], challenge.SSRC), data...), challenge.SSRC, challenge.Index)
}

// ListEchoes is an iterator over the challenges that the other end has accepted. It skips malformed reports.
func (f Feedback) ListEchoes(yield func(indexgrant.Challenge) bool) {
	for _, data := range f.extendedReports {
		var report rtcp.ExtendedReport
		if report.Unmarshal(data) != nil {
			continue
		}
		for _, block := range report.Reports {
			delays, isDLRR := block.(*rtcp.DLRRReportBlock)
			if !isDLRR {
				continue
			}
			for _, delay := range delays.Reports {
				if !yield(indexgrant.Challenge{SSRC: delay.SSRC, Index: delay.LastRR}) {
					return
				}
			}
		}
	}
}
