package forward

import (
	"math"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// Advance packets precede a stream's packets until feedback confirms them. The second flight follows after
	// secondFlightDelay. Further ones wait a round trip and feedbackMargin, so a stream usually sends two.
	secondFlightDelay, feedbackMargin = 15 * time.Millisecond, 150 * time.Millisecond
	// maxAcknowledgementLag is how far behind a stream's newest packet feedback can confirm an advance.
	maxAcknowledgementLag = 512

	// A stream that has sent to a responsive client for this long without transport-wide feedback, or without a receiver
	// report, needs a new SSRC. A browser reports on audio at intervals of up to 7.5 s.
	maxUnacknowledgedTime, maxUnreportedTime = 5 * time.Second, 20 * time.Second
	// maxClientSilence exceeds the interval of a browser's checks.
	maxClientSilence = 3 * time.Second
)

// advance finds out whether a receiver has followed a stream to this replica's rollover counter.
//
// A receiver report has only the RTP number, which the other replica may have delivered too. Transport-wide feedback
// names this replica's packets, but not the highest number. So a report counts if it has a number that was sent after such
// feedback, from when on the receiver rejects the other replica. Without transport-wide numbers, an earlier report replaces the feedback.
type advance struct {
	rolloverOffset uint64
	flightCount    int
	nextAt         time.Time
	// firstNumber is the lowest that has been sent only after the advance packets.
	firstNumber uint64
	// minReportedNumber is 0 until the feedback or the earlier report.
	minReportedNumber uint64
	isAcknowledged    bool
	// report is the last that has counted. It ends the reservations only once this replica has the remainder.
	report *indexgrant.Report
	// unconfirmedTime adds the maintenance intervals in which the stream has sent, as seen by a change of lastNextNumber.
	unconfirmedTime time.Duration
	lastNextNumber  uint64
}

// startAdvance follows a change of the stream's rollover offset.
func (g *grantedStream) startAdvance() {
	g.advance = advance{rolloverOffset: g.stream.RolloverOffset(), firstNumber: g.stream.NextNumber(), lastNextNumber: g.stream.NextNumber()}
	g.applyRollover()
	g.watch()
}

// needsAdvancePackets is false for the Go SDK, which tries the next rollover counters itself.
func (p *peer) needsAdvancePackets() bool { return p.entry.ControlsICE || !p.session.RepeatsDatagrams }

func (g *grantedStream) sendAdvancePackets() {
	p, a := g.peer.peer, &g.advance
	if indexes := g.stream.AdvanceIndexes(); len(indexes) > 0 && p.needsAdvancePackets() && !p.router.now.Before(a.nextAt) {
		delay := p.session.RoundTripTime + feedbackMargin
		if a.flightCount++; a.flightCount == 1 {
			delay = secondFlightDelay
		}
		a.nextAt = p.router.now.Add(delay)
		w := p.router.worker
		w.destination = p.address
		for _, index := range indexes {
			for range g.countAdvanceCopies() {
				w.WriteDatagram(p.session.EncryptAdvance(w.Reserve(), g.ssrc, index))
			}
		}
	}
}

// receiveTransportFeedback takes a transport-wide feedback message.
func (m *peerMirror) receiveTransportFeedback(message []byte) {
	var arrivals *congestion.ArrivalSet
	for _, g := range m.watched {
		if g.downlink == nil || g.stream == nil || len(g.stream.AdvanceIndexes()) == 0 || g.stream.NextNumber() == g.advance.firstNumber {
			continue
		}
		if arrivals == nil {
			arrivals = &m.peer.router.worker.arrivals
			clear(arrivals[:])
			arrivals.AddFeedback(message)
		}
		g.findAcknowledgedPacket(arrivals)
	}
}

func (g *grantedStream) findAcknowledgedPacket(arrivals *congestion.ArrivalSet) {
	history, nextNumber := &g.downlink.TransportNumbers, g.stream.NextNumber()
	for number := max(g.advance.firstNumber, nextNumber-min(nextNumber, maxAcknowledgementLag)); number < nextNumber && !history.IsNew(number); number++ {
		if transportNumber, _, found := history.FindNumber(number); found && arrivals.Contains(transportNumber) {
			g.advance.isAcknowledged, g.advance.minReportedNumber = true, nextNumber
			g.stream.ReceiveReport(indexgrant.Report{AcceptedIndex: nextNumber - 1 + g.stream.RolloverOffset(), HighestNumber: math.MaxUint64 - 1})
			return
		}
	}
}

// confirmAdvance takes a report on d. isUnconfirmed tells that the report's loss may consist of skipped numbers.
func (d *downlink) confirmAdvance(report rtcp.ReceptionReport) (isUnconfirmed bool) {
	g := d.grant
	if g == nil || g.stream == nil || !g.stream.HasReservations() {
		return false
	}
	a, nextNumber := &g.advance, g.stream.NextNumber()
	lead := int64(int16(uint16(report.LastSequenceNumber) - uint16(d.GetNextIndex())))
	switch highestNumber := d.GetNextIndex() + uint64(lead); {
	case lead > rtpstream.MaxOutageCount && !d.IsWaiting():
		g.leavePin()
	case a.minReportedNumber == 0 && d.Stream().Extensions.TransportSequence == 0 && nextNumber > a.firstNumber:
		a.minReportedNumber = nextNumber
	case a.minReportedNumber == 0 || highestNumber >= nextNumber:
	case highestNumber >= a.minReportedNumber || a.isAcknowledged && highestNumber+1 == nextNumber:
		a.report = &indexgrant.Report{AcceptedIndex: highestNumber + g.stream.RolloverOffset(), HighestNumber: highestNumber}
		g.applyReport()
	}
	return true
}

// leavePin handles a receiver that has got higher numbers from the other replica, which had skipped the pin. It takes the
// pinned numbers for old ones.
func (g *grantedStream) leavePin() {
	d := g.downlink
	if number, found := g.stream.FindUsableNumber(d.GetNextIndex(), mirror.Mapping{}); found && number > d.GetNextIndex() {
		g.skipNumbers(number, 0)
		d.restartFromSource()
	}
}

func (g *grantedStream) applyReport() {
	if report := g.advance.report; report != nil {
		g.stream.ReceiveReport(*report)
		g.peer.MarkStreamsChanged()
		g.peer.room.hasChanges = true
	}
}

// measureUnconfirmedTime runs at each maintenance.
func (g *grantedStream) measureUnconfirmedTime() {
	a, p := &g.advance, g.peer.peer
	if g.stream.NextNumber() != a.lastNextNumber && p.router.now.Sub(p.receivedAt) < maxClientSilence {
		a.unconfirmedTime += maintenanceInterval
	}
	a.lastNextNumber = g.stream.NextNumber()
}

// hasAdvanceFailed reports whether the receiver has evidently lost the stream.
func (g *grantedStream) hasAdvanceFailed() bool {
	a, timeout := &g.advance, maxUnreportedTime
	if !a.isAcknowledged && g.downlink.Stream().Extensions.TransportSequence != 0 {
		timeout = maxUnacknowledgedTime
	}
	return g.stream.HasReservations() && a.report == nil && a.unconfirmedTime >= timeout
}
