package forward

import (
	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func (p *peer) receiveRTCP(datagram *datagram) error {
	previousLimit := p.session.Estimator.Limit()
	feedback, err := p.session.ReceiveRTCP(p.router.now, datagram.data, &p.router.worker.plaintext)
	p.applyLimit(previousLimit)
	if err != nil {
		return err
	}
	if p.feedbackSSRC == nil {
		p.feedbackSSRC = new(transport.ReadSSRC(datagram.data))
		p.engine.index.addSSRC(*p.feedbackSSRC, p)
	}
	if feedback.IsNewest {
		p.applyPathUpdate(datagram.source, p.path.ReceiveMedia(p.router.now, datagram.source, datagram.data))
	}
	p.receiveReports(feedback)
	if p.isActive {
		p.serveRequests(feedback)
	}
	return nil
}

func (p *peer) receiveReports(feedback transport.Feedback) {
	for _, report := range feedback.SenderReports {
		if u := p.uplinks[report.SSRC]; u != nil {
			u.ReceiveSenderReport(p.router.now, report)
		}
	}
	if p.mirror != nil && feedback.TransportFeedback != nil {
		p.mirror.receiveTransportFeedback(feedback.TransportFeedback)
	}
	if p.mirror != nil {
		p.mirror.receiveEchoes(feedback)
	}
	for _, report := range feedback.ReceptionReports {
		if d := p.downlinks[report.SSRC]; d != nil {
			if d.confirmAdvance(report) {
				report.FractionLost = 0
			}
			if source := d.track.source; source != nil && !source.Stream().IsVideo() {
				source.subscriberLoss.AddReport(p.router.now, report.FractionLost)
				p.recordAudioLoss(report)
			}
			if roundTripTime, ok := d.MeasureRoundTrip(p.router.now, report); ok {
				p.session.RoundTripTime = roundTripTime
				p.session.RetransmissionBudget.RecordRoundTrip(roundTripTime)
			}
		}
	}
}

// serveRequests handles the silence report, and the NACKs and keyframe requests that name p's own downlinks.
func (p *peer) serveRequests(feedback transport.Feedback) {
	for ssrc, sequenceNumber := range feedback.LostPackets {
		if d := p.downlinks[ssrc]; d != nil {
			d.retransmitPacket(sequenceNumber, false)
		}
	}
	directive := &p.router.shedding.directive
	if !directive.RationsRepairs {
		p.receiveSilenceReport(feedback.Silence)
	}
	for _, ssrc := range feedback.KeyframeSSRCs {
		if d := p.downlinks[ssrc]; d != nil && !directive.SuspendsVideoRepairs && !d.isCatchingUp() {
			d.requestKeyframe()
		}
	}
}

// sendReports sends a report for each stream that carried packets since its last one.
func (p *peer) sendReports() {
	now := p.router.now
	var receptionReports []rtcp.ReceptionReport
	for _, u := range p.uplinks {
		if !u.delaysReport() {
			receptionReports = u.appendReport(receptionReports)
		}
	}
	packets := p.session.AppendReceiverReports(nil, receptionReports)
	for _, d := range p.downlinks {
		if d.track.source == nil {
			continue
		}
		if report := d.BuildReport(now, d.track.source.ClockReference()); report != nil {
			packets = append(packets, report)
		}
	}
	if len(receptionReports) > 0 || p.router.isActivated() {
		packets = p.appendBitrateLimit(packets)
	}
	p.queueRTCP(packets)
}

// appendReport raises the fraction lost according to u's subscribers, which makes an Opus encoder protect them. The total
// stays the uplink's own, because a browser's bandwidth estimate uses that.
func (u *uplink) appendReport(reports []rtcp.ReceptionReport) []rtcp.ReceptionReport {
	now, index := u.peer.router.now, len(reports)
	if reports = u.AppendReport(reports, now); len(reports) > index {
		reports[index].FractionLost = max(reports[index].FractionLost, u.subscriberLoss.GetFractionLost(now))
	}
	return reports
}
