package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// Usage.ShedPackets assumes these sizes.
	typicalAudioPacketBits = 8 * 140
	typicalVideoPacketBits = 8 * 1000
	paddingPacketBits      = 8 * (transport.PaddingPayloadBytes + headerBytes)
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
}

// peerShedding is a subscriber's part.
type peerShedding struct {
	// withheldBitrate is what the subscriber lacks because of the node's limit. paddingBits of it are due as padding.
	withheldBitrate, paddingBits float64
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
	s.directive, s.report = r.engine.overload.getDirective(), overload.RoomReport{}
	s.backlog.DiscardBefore(s.directive.ReducedAt)
}

// reportFeedback also keeps the subscriber's limit from reacting to the node's own link.
func (p *peer) reportFeedback() {
	s, estimator := &p.router.shedding, &p.session.Estimator
	s.report.Feedback = s.report.Feedback.Add(overload.Feedback(estimator.TakeDelivery(p.router.now)))
	if estimator.IgnoresCongestion = s.directive.IsLossShared; s.directive.HasReducedForLink {
		estimator.RevokeLimit(p.router.now)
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
	if demand, allocation := s.report.Demand, s.report.Allocation; s.directive.IsActive {
		packetRate := (demand.Audio-allocation.Audio)/typicalAudioPacketBits + (demand.Video-allocation.Video)/typicalVideoPacketBits
		shedCount := uint64(max(packetRate, 0) * min(seconds, 1))
		r.room.usage.shedPackets.Add(shedCount)
		r.engine.usage.shedPackets.Add(shedCount)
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
	if s.paddedAt = r.now; s.directive.PaddingShare == 0 || !r.isPermitted || r.isDeactivated() {
		return
	}
	for _, p := range r.peers {
		if p.isActive && p.address.tcp == nil && p.pacer == nil {
			p.shedding.paddingBits += s.directive.PaddingShare * p.shedding.withheldBitrate * elapsed.Seconds()
			if p.shedding.paddingBits >= paddingPacketBits {
				p.scheduleSend()
			}
		}
	}
}

func (p *peer) sendPadding(w *worker) {
	for s := &p.shedding; s.paddingBits >= paddingPacketBits; s.paddingBits -= paddingPacketBits {
		w.WriteDatagram(p.session.AppendPadding(p.router.now, w.Reserve()[:0]))
	}
}
