package forward

import (
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// Usage.ShedPackets and the padding have these sizes.
	audioPacketBits = 8 * (transport.SmallPaddingPayloadBytes + headerBytes)
	videoPacketBits = 8 * (transport.PaddingPayloadBytes + headerBytes)
	// maxPaddingInterval bounds the burst of padding after a stall.
	maxPaddingInterval = 50 * time.Millisecond
)

// shedding is a room's part in the node's overload control.
type shedding struct {
	roomID  uint64
	backlog overload.BacklogMeter
	// directive holds from one maintenance to the next.
	directive overload.Directive
	// The peers add to report during a maintenance. The last one was sent at reportedAt, after packetsOut.
	report     overload.RoomReport
	reportedAt time.Time
	packetsOut uint64
	paddedAt   time.Time
	// reducedBitrate is what the subscribers lack because of the Directive.VideoReduction. The peers add to it as to report.
	reducedBitrate float64
	longPackets    longPacketRequests
}

// peerShedding is a subscriber's part.
type peerShedding struct {
	// withheldBitrate is what the subscriber lacks because of the node's limit. duePadding is in bits.
	withheldBitrate float64
	duePadding      overload.Traffic
	// Until pausesAt, the limit of its own link pauses nothing.
	pausesAt time.Time
	// sentCount is the number of RTP packets since the last maintenance.
	sentCount int
	repairs   overload.RepairRation
	// refusedCopiesAt is the time of the last copy refusal.
	refusedCopiesAt time.Time
	// microphoneIndexSum belongs to takeMicrophonePackets.
	microphoneIndexSum uint64
}

func (s *shedding) needsDemand() bool { return s.directive.NeedsDemand || s.backlog.IsLate() }

// isExpired reports whether a packet that has waited for delay is to be dropped. That keeps a node that cannot even
// carry the loudest microphones responsive to connectivity checks.
func (s *shedding) isExpired(delay time.Duration) bool {
	return s.directive.DropsExpiredPackets && s.backlog.IsExpired(delay)
}

// beginReport precedes the peers' maintenance.
func (r *router) beginReport() {
	s := &r.shedding
	s.directive, s.report, s.reducedBitrate = r.engine.overload.getDirective(), overload.RoomReport{}, 0
	s.backlog.DiscardBefore(s.directive.ReducedAt)
}

// reportFeedback also keeps the subscriber's limit from reacting to the node's own link.
func (p *peer) reportFeedback() {
	s, estimator := &p.router.shedding, &p.session.Estimator
	s.report.Feedback = s.report.Feedback.Add(overload.Feedback(estimator.TakeDelivery(p.router.now)))
	p.shedding.repairs.AddPackets(&s.directive, p.shedding.sentCount)
	p.shedding.sentCount = 0
	if estimator.IgnoresCongestion = s.directive.IsLossShared; !s.directive.RevokesLimitsSince.IsZero() {
		estimator.RevokeLimit(s.directive.RevokesLimitsSince)
	}
}

func (p *peer) countRetransmission() {
	p.shedding.repairs.RecordRepair()
	p.engine.incrementCounter(retransmissions)
}

// refuseCopiesIfScarce follows a copy of p's audio. Copies are a tenth of the packets on a node's link.
func (p *peer) refuseCopiesIfScarce() {
	r := p.router
	if r.shedding.directive.RefusesCopies && p.session.UsesPacketIDs && !r.isActivated() && !r.hedgeWindow.IsOpen(r.now) &&
		r.now.Sub(p.shedding.refusedCopiesAt) >= p.session.RoundTripTime+maintenanceInterval {
		p.shedding.refusedCopiesAt = r.now
		p.queueRTCP([]rtcp.Packet{p.session.BuildCopyRefusal()})
	}
}

func (s *shedding) addSubscriber(demand overload.Demand, allocation overload.Traffic) {
	s.report.Demand, s.report.Allocation = s.report.Demand.Add(demand), s.report.Allocation.Add(allocation)
}

// finishReport follows the peers' maintenance.
func (r *router) finishReport() {
	s, packetsOut := &r.shedding, r.room.usage.packetsOut.Load()
	seconds := r.now.Sub(s.reportedAt).Seconds()
	s.report.PacketRate = float64(packetsOut-s.packetsOut) / max(seconds, maintenanceInterval.Seconds())
	s.report.SavedPacketRate = s.longPackets.update(r, max(r.now.Sub(s.reportedAt), maintenanceInterval))
	packetRate := s.reducedBitrate/videoPacketBits + s.report.SavedPacketRate
	if demand, allocation := s.report.Demand, s.report.Allocation; s.directive.IsActive {
		packetRate += (demand.Audio-allocation.Audio)/audioPacketBits + (demand.Video-allocation.Video)/videoPacketBits
	}
	if packetRate > 0 {
		shedCount := uint64(packetRate * min(seconds, 1))
		r.room.usage.shedPackets.Add(shedCount)
		r.engine.usage.shedPackets.Add(shedCount)
	}
	if r.hedgeWindow.IsOpen(r.now) {
		s.report.Clients.Hedged = len(r.peers)
	} else if r.isActivated() {
		s.report.Clients.Served = len(r.peers)
	}
	s.reportedAt, s.packetsOut = r.now, packetsOut
	r.sendReport()
}

func (r *router) sendReport() {
	s := &r.shedding
	s.report.IsLate, s.report.Backlog = s.backlog.IsLate(), s.backlog.GetBacklog()
	r.engine.overload.reportRoom(r.now, s.roomID, s.report)
	s.report.Feedback = overload.Feedback{}
}

// getAge includes the time in the buffer of a UDP socket. A TCP connection's socketEmptyAt is its previous read, however
// long it has been idle since.
func (d *datagram) getAge(now time.Time) time.Duration {
	if d.source.tcp != nil || d.socketEmptyAt.IsZero() {
		return now.Sub(d.arrivedAt)
	}
	return now.Sub(d.socketEmptyAt)
}

// recordBatchDelay takes the time that the oldest packet of the batch that ends at now has spent on this host.
func (r *router) recordBatchDelay(now time.Time, delay time.Duration) {
	// The next maintenance follows the wait of the next batch, which can be long.
	if r.shedding.backlog.RecordBatch(now, delay) {
		r.sendReport()
	}
}

// schedulePadding takes part in a probe of the node's link.
func (r *router) schedulePadding() {
	s := &r.shedding
	elapsed := min(r.now.Sub(s.paddedAt), maxPaddingInterval)
	if s.paddedAt = r.now; s.directive.PaddingShares == (overload.Traffic{}) || !r.isPermitted || r.isDeactivated() {
		return
	}
	for _, p := range r.peers {
		if p.isActive && p.address.tcp == nil && p.pacer == nil {
			due, shares, withheldBits := &p.shedding.duePadding, s.directive.PaddingShares, p.shedding.withheldBitrate*elapsed.Seconds()
			*due = due.Add(overload.Traffic{Audio: shares.Audio * withheldBits, Video: shares.Video * withheldBits})
			if due.Audio >= audioPacketBits || due.Video >= videoPacketBits {
				p.scheduleSend()
			}
		}
	}
}

func (p *peer) sendPadding(w *worker) {
	due := &p.shedding.duePadding
	for ; due.Video >= videoPacketBits; due.Video -= videoPacketBits {
		w.WriteDatagram(p.session.AppendPadding(p.router.now, w.Reserve()[:0]))
	}
	for ; due.Audio >= audioPacketBits; due.Audio -= audioPacketBits {
		w.WriteDatagram(p.session.AppendSmallPadding(p.router.now, w.Reserve()[:0]))
	}
}
