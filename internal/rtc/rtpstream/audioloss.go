package rtpstream

import (
	"time"

	"github.com/pion/rtcp"
)

const (
	// Repetition starts once the lost packets exceed toleratedLossRate, which is 1% of one speaker's, by startLossCount.
	toleratedLossRate = 0.5
	startLossCount    = 4
	// repetitionHold is how long repetition outlasts the last loss. At 5% loss, both copies of a speaker's packet are lost
	// every 8 s on average.
	repetitionHold = 30 * time.Second
	// maxRepetitionKbps allows 150 packets a second, which is three speakers.
	maxRepetitionKbps = 300
)

// AudioRepeater decides whether one subscriber gets audio twice. It follows the loss that remains after retransmission,
// so a subscriber whose NACKs repair everything gets nothing twice. The zero value has seen no loss.
type AudioRepeater struct {
	// totalLost has the last report's count by SSRC.
	totalLost   map[uint32]uint32
	excessCount float64
	lossAt      time.Time
	isStarted   bool
	budget      BitrateBudget
}

// AddReport takes a reception report on one of the subscriber's audio streams. maxStreamCount bounds the streams that it remembers.
func (a *AudioRepeater) AddReport(now time.Time, report rtcp.ReceptionReport, maxStreamCount int) {
	if a.totalLost == nil || len(a.totalLost) > maxStreamCount {
		a.totalLost = map[uint32]uint32{}
	}
	previous, isKnown := a.totalLost[report.SSRC]
	a.totalLost[report.SSRC] = report.TotalLost
	lostCount := min(int32(report.FractionLost), 1)
	if isKnown {
		lostCount = int32((report.TotalLost-previous)<<8) >> 8 // The count is a signed number of 24 bits.
	}
	if lostCount <= 0 {
		return
	}
	a.excessCount = max(a.excessCount-toleratedLossRate*now.Sub(a.lossAt).Seconds(), 0) + float64(min(lostCount, 2*startLossCount))
	a.excessCount = min(a.excessCount, 2*startLossCount)
	a.isStarted, a.lossAt = a.isStarted && !a.IsIdle(now) || a.excessCount > startLossCount, now
}

// IsIdle reports whether a behaves like the zero value.
func (a *AudioRepeater) IsIdle(now time.Time) bool { return now.Sub(a.lossAt) >= repetitionHold }

// AllowPacket reports whether a packet of this size is to be repeated.
func (a *AudioRepeater) AllowPacket(now time.Time, byteCount int) bool {
	return a.isStarted && !a.IsIdle(now) && a.budget.AllowDatagram(now, byteCount, maxRepetitionKbps)
}
