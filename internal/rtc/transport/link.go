package transport

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// transportNumberMargin exceeds the packets that a node sends between a Link and its failure. It is below the statuses
	// that one feedback message is read for, because the receiver reports the gap.
	transportNumberMargin = 6000
	// feedbackClockOffset hides a longer path to the next node. A sender takes a step forward in the arrival times for a queue.
	feedbackClockOffset = 500 * time.Millisecond
)

// Link is the state of a Session, other than its keys and streams, that another node needs in order to continue it.
type Link struct {
	FeedbackSSRC        uint32
	NextTransportNumber uint64
	// FeedbackClock is the arrival time that transport-wide feedback would report.
	FeedbackClock, RoundTripTime time.Duration
	// Limit is the Estimator's in bits per second, or 0 for none.
	Limit         uint64
	BurstCapacity congestion.BurstCapacity
	Windows       []Window
}

// Window is the end of the replay window of an SSRC that is no open stream.
type Window struct {
	WindowKey
	NextIndex uint64
}

// WindowKey identifies a replay window.
type WindowKey struct {
	Kind WindowKind
	SSRC uint32
}

// WindowKind is below WindowKindCount.
type WindowKind uint8

// WindowKindCount counts the kinds: SRTCP senders, closed streams, and streams such as RTX that are never opened.
const WindowKindCount = 3

func (s *Session) listWindowHistories() [WindowKindCount]*windowHistory {
	return [...]*windowHistory{&s.remoteRTCP, &s.closedInbound, &s.unopenedInbound}
}

// GetLink returns the state of s at now. A later Window supersedes an earlier one with the same key.
func (s *Session) GetLink(now time.Time) Link {
	link := Link{
		FeedbackSSRC: s.feedbackSSRC, NextTransportNumber: s.Estimator.GetNextNumber(),
		FeedbackClock: s.arrivals.GetClock(now), RoundTripTime: s.RoundTripTime, BurstCapacity: s.Estimator.GetBurstCapacity(),
	}
	if s.Estimator.IsLimited() {
		link.Limit = uint64(s.Estimator.Limit())
	}
	for kind, history := range s.listWindowHistories() {
		for _, record := range *history {
			link.Windows = append(link.Windows, Window{WindowKey{WindowKind(kind), record.ssrc}, record.window.NextIndex()})
		}
	}
	return link
}

// ContinueLink takes the result that another node's GetLink had at takenAt, except for its FeedbackSSRC, Limit and BurstCapacity. It must
// precede all packets.
func (s *Session) ContinueLink(takenAt time.Time, link Link) {
	s.RoundTripTime = link.RoundTripTime
	s.Estimator.ContinueNumbers(link.NextTransportNumber + transportNumberMargin)
	s.arrivals.ContinueClock(takenAt, link.FeedbackClock-feedbackClockOffset)
	histories, maxCounts := s.listWindowHistories(), [...]int{maxRTCPSenderCount, maxClosedInboundCount, maxClosedInboundCount}
	for _, window := range link.Windows {
		histories[window.Kind].addWindow(window.SSRC, rtpstream.ContinueReplayWindow(window.NextIndex), maxCounts[window.Kind])
	}
}
