package mediaclient

import (
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/pacing"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// outageRepairPeriod is how long after a move the requests are for the packets of its outage.
	outageRepairPeriod = 500 * time.Millisecond
	// A path that has carried minDuplicationGain times the streams' bitrate has the capacity to get the outage twice.
	minDuplicationGain = 4
	// resendInterval is the time between two runs of the pacer.
	resendInterval = 5 * time.Millisecond
)

// resender sends the video that a node requests after a move. New video waits behind that, and audio does not. Conn.mutex guards it.
type resender struct {
	catchUp pacing.CatchUp
	// Until duplicatesUntil, a long path gets each of those packets twice.
	duplicatesUntil time.Time
	// pacer is nil unless its timer runs.
	pacer *pacing.Pacer
}

// queuePacket requires the pacer, in which only a keyframe may replace the packets before it.
func (r *resender) queuePacket(now time.Time, s *sender, packet rtpstream.Packet) (isAccepted bool) {
	packet.RandomAccess = packet.StartsKeyframe()
	return r.pacer.AddPacket(now, s.Sender, packet)
}

// The callers of the following methods hold the mutex.

// keepPathMeasurements calls changePath, which leads to another node over the same access link.
func (c *Conn) keepPathMeasurements(now time.Time, changePath func()) {
	estimator := &c.session.Estimator
	limit, capacity, streamBitrate := estimator.Limit(), estimator.GetBurstCapacity(), c.sendMeter.GetBitrate(now)
	changePath()
	if estimator.RestoreBurstCapacity(capacity); !math.IsInf(limit, 1) {
		estimator.AdoptLimit(now, limit)
	}
	r, bitrate := &c.resender, min(float64(capacity.Bitrate), limit)
	r.catchUp, r.duplicatesUntil = pacing.NewCatchUp(now, bitrate, streamBitrate), time.Time{}
	if !capacity.HasQueued && bitrate >= minDuplicationGain*streamBitrate {
		r.duplicatesUntil = now.Add(outageRepairPeriod)
	}
}

// retransmitPacket serves a NACK.
func (c *Conn) retransmitPacket(now time.Time, s *sender, sequenceNumber uint16) {
	r, isVideo, roundTripTime := &c.resender, s.Stream().IsVideo(), c.session.RoundTripTime
	if r.pacer != nil {
		if isHandled, _ := r.pacer.RepairPacket(now, s.Sender, sequenceNumber, roundTripTime); isHandled {
			return
		}
	}
	switch packet, ok := s.Retransmit(now, sequenceNumber, &s.cache, &c.session.RetransmissionBudget); {
	case !ok:
	case isVideo && r.catchUp.IsActive(now):
		if now.Before(r.duplicatesUntil) {
			packet.ProtectOnLongPath(roundTripTime)
		}
		c.paceRetransmission(now, s, packet)
	default:
		c.sendPacket(now, s, packet)
	}
}

// paceRetransmission sends a stream's newest packet at once. That shows the node where the outage ends.
func (c *Conn) paceRetransmission(now time.Time, s *sender, packet rtpstream.Packet) {
	r := &c.resender
	if r.pacer == nil {
		r.pacer = &pacing.Pacer{}
		r.pacer.SetBitrate(time.Time{}, r.catchUp.CapBitrate(now, math.Inf(1))) // It starts with its largest burst.
		time.AfterFunc(0, c.runPacer)
	}
	if lastIndex, _, _ := s.GetLastPacket(); packet.Index == lastIndex || !r.queuePacket(now, s, packet) {
		c.encryptAndWrite(now, s.Sender, packet)
	}
}

// runPacer takes the mutex.
func (c *Conn) runPacer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r, now := &c.resender, time.Now()
	if c.state == Failed || !r.catchUp.IsActive(now) && !r.pacer.HasPackets() {
		r.pacer = nil
		return
	}
	r.pacer.SetBitrate(now, r.catchUp.CapBitrate(now, math.Inf(1)))
	for stream, packet, ok := r.pacer.TakePacket(now); ok; stream, packet, ok = r.pacer.TakePacket(now) {
		c.encryptAndWrite(now, stream, packet)
	}
	time.AfterFunc(resendInterval, c.runPacer)
}
