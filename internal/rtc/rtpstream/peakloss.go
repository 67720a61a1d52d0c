package rtpstream

import "time"

const (
	// peakLossDuration exceeds the 7.5 s that can pass between two of a browser's reports on audio.
	peakLossDuration = 10 * time.Second
	// lossFactor makes an encoder act on 5% loss. Firefox's adds no correction until it is told of about 10%.
	lossFactor = 3
	// maxPeakLoss is 20% in the unit of a report. It bounds what one subscriber can take from the others' audio quality.
	maxPeakLoss = 256 / 5
)

// PeakLoss is the highest recent loss that any subscriber of an audio stream has reported. An Opus encoder adds
// forward error correction only for the loss of which it is told. The zero value has no report.
type PeakLoss struct {
	fractionLost uint8
	reportedAt   time.Time
}

// AddReport takes the fraction lost in a subscriber's reception report.
func (p *PeakLoss) AddReport(now time.Time, fractionLost uint8) {
	if fractionLost = uint8(min(lossFactor*int(fractionLost), maxPeakLoss)); fractionLost >= p.GetFractionLost(now) {
		p.fractionLost, p.reportedAt = fractionLost, now
	}
}

// GetFractionLost returns the loss to report to the publisher, in units of 1/256.
func (p *PeakLoss) GetFractionLost(now time.Time) uint8 {
	if now.Sub(p.reportedAt) >= peakLossDuration {
		return 0
	}
	return p.fractionLost
}
