// Package quality rates one transport's connection from periodic samples, and names the cause. It is pure.
package quality

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// SampleInterval is the time that one Sample covers.
const SampleInterval = 2 * time.Second

const (
	// A level falls once degradeSampleCount consecutive samples are worse, so that one outage or stall changes nothing.
	// It rises once recoverSampleCount are better.
	degradeSampleCount = 2
	recoverSampleCount = 3

	// Repair hides most of a loss below fairLoss, and fails noticeably above poorLoss.
	fairLoss, poorLoss = 0.02, 0.10
	// minLostCount keeps a single loss among the five packets of a silent microphone from counting.
	minLostCount = 2
	// These round trips to the node add 200 and 400 ms to a one-way delay. ITU-T G.114 sets the limit for all of it at 400 ms.
	fairRoundTrip, poorRoundTrip = 400 * time.Millisecond, 800 * time.Millisecond
)

// Loss counts the first transmissions of packets.
type Loss struct{ LostCount, ReceivedCount int }

// Sample is what a node has measured on one transport in one SampleInterval.
type Sample struct {
	Uplink, Downlink Loss
	RoundTripTime    time.Duration
	// VideoCount is the number of videos that the client shows. PausedCount of them are withheld.
	VideoCount, PausedCount int
	HasPausedAudio          bool
	// LacksBandwidth tells that the link's limit is below what its streams need. LacksNodeCapacity tells that the node
	// withholds even some of what the link would carry.
	LacksBandwidth, LacksNodeCapacity bool
}

// Rating is a level with its cause. The zero value is good.
type Rating struct {
	severity severity
	cause    protocol.QualityCause
}

type severity uint8

const (
	good severity = iota
	fair
	poor
)

var levels = [...]protocol.QualityLevel{good: protocol.QualityGood, fair: protocol.QualityFair, poor: protocol.QualityPoor}

// IsGood reports whether r has the level protocol.QualityGood.
func (r Rating) IsGood() bool { return r.severity == good }

// Describe returns r as the quality of identity.
func (r Rating) Describe(identity string) protocol.ParticipantQuality {
	return protocol.ParticipantQuality{Identity: identity, Level: levels[r.severity], Cause: r.cause}
}

// Meter smooths the ratings of consecutive samples. The zero value is good.
type Meter struct {
	rating Rating
	// recent has the ratings of the last samples, newest first.
	recent [recoverSampleCount]Rating
}

// AddSample returns the current rating.
func (m *Meter) AddSample(sample Sample) Rating {
	copy(m.recent[1:], m.recent[:])
	m.recent[0] = sample.rate()
	best, worst, hasOneRating := m.recent[0], m.recent[0], true
	for index, rating := range m.recent {
		if index < degradeSampleCount && rating.severity < best.severity {
			best = rating
		}
		if rating.severity > worst.severity {
			worst = rating
		}
		hasOneRating = hasOneRating && rating == m.recent[0]
	}
	if best.severity > m.rating.severity {
		m.rating = best
	} else if worst.severity < m.rating.severity || hasOneRating {
		m.rating = worst
	}
	return m.rating
}

// rate prefers the earlier of two causes with one level, because a full link also causes loss and delay.
func (s Sample) rate() (worst Rating) {
	for _, rating := range [...]Rating{
		s.rateCapacity(),
		{s.Uplink.rate(), protocol.CauseUplinkLoss},
		{s.Downlink.rate(), protocol.CauseDownlinkLoss},
		{selectSeverity(s.RoundTripTime >= fairRoundTrip, s.RoundTripTime >= poorRoundTrip), protocol.CauseLatency},
	} {
		if rating.severity > worst.severity {
			worst = rating
		}
	}
	return worst
}

func (s Sample) rateCapacity() Rating {
	cause := protocol.CauseDownlinkBandwidth
	if s.LacksNodeCapacity {
		cause = protocol.CauseServerLoad
	}
	isReduced := s.VideoCount > 0 && s.LacksBandwidth || s.LacksNodeCapacity || s.PausedCount > 0
	return Rating{selectSeverity(isReduced, s.HasPausedAudio || 2*s.PausedCount > s.VideoCount), cause}
}

func (l Loss) rate() severity {
	if l.LostCount < minLostCount {
		return good
	}
	fraction := float64(l.LostCount) / float64(l.LostCount+l.ReceivedCount)
	return selectSeverity(fraction >= fairLoss, fraction >= poorLoss)
}

func selectSeverity(isFairOrWorse, isPoor bool) severity {
	switch {
	case isPoor:
		return poor
	case isFairOrWorse:
		return fair
	default:
		return good
	}
}
