package forward

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
)

const (
	// maxUtilization is the share of the workers' time above which the engine is overloaded. It is
	// reached before packets wait, so a node refuses new rooms before it sheds video.
	maxUtilization = 0.8
	// minUtilizationPeriod is longer than the burst of a takeover.
	minUtilizationPeriod = 2 * time.Second
)

// overloadMonitor connects the rooms to the node's overload.Controller. It is safe for concurrent use.
type overloadMonitor struct {
	// busyTime is the sum over the workers since measuredAt, in nanoseconds.
	busyTime   atomic.Int64
	lastRoomID atomic.Uint64

	mutex      sync.Mutex
	controller overload.Controller
	measuredAt time.Time
	isBusy     bool

	// The remaining fields belong to the dispatcher.
	spareTime              time.Duration
	polledAt, nextUpdateAt time.Time
}

// IsOverloaded reports whether the node sheds media, or its workers were nearly saturated in the last period
// between calls. The caller polls it.
func (e *Engine) IsOverloaded() bool {
	return e.overload.updateUtilization(time.Now(), e.config.nominalWorkerCount) || e.GetOverload().Cause != overload.None
}

// GetOverload tells whether the node withholds media, and for lack of which resource.
func (e *Engine) GetOverload() overload.Status {
	e.overload.mutex.Lock()
	defer e.overload.mutex.Unlock()
	return e.overload.controller.GetStatus()
}

func (m *overloadMonitor) updateUtilization(now time.Time, workerCount int) (isBusy bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.measuredAt); elapsed >= minUtilizationPeriod {
		utilization := float64(m.busyTime.Swap(0)) / float64(elapsed) / float64(workerCount)
		m.measuredAt, m.isBusy = now, utilization > maxUtilization
	}
	return m.isBusy
}

// pollOverload precedes each read of the port, which was due after interval. Time is spare if a worker is idle and
// the read is punctual, so the time that the host or other goroutines have taken is not.
func (e *Engine) pollOverload(now time.Time, interval time.Duration) {
	m := &e.overload
	if e.pool.hasIdleWorker() {
		m.spareTime += min(now.Sub(m.polledAt), interval+interval/2)
	}
	if m.polledAt = now; !now.Before(m.nextUpdateAt) {
		m.nextUpdateAt = now.Add(overload.UpdateInterval)
		e.updateOverload(now)
	}
}

func (e *Engine) updateOverload(now time.Time) {
	m, usage := &e.overload, e.GetUsage()
	sample := overload.NodeSample{
		SentPackets: usage.PacketsOut, SentBytes: usage.BytesOut, SpareTime: m.spareTime,
		RetransmittedPackets: uint64(e.counters[retransmissions].Load()), HedgedPackets: uint64(e.counters[hedgedPackets].Load()),
	}
	m.mutex.Lock()
	previous := m.controller.GetStatus()
	m.controller.Update(now, sample)
	status := m.controller.GetStatus()
	m.mutex.Unlock()
	if status.Cause != previous.Cause || status.IsLinkSuspected != previous.IsLinkSuspected {
		e.config.Logger.Info("media overload changed", "cause", status.Cause.String(), "link_suspected", status.IsLinkSuspected,
			"link_packets_per_second", int(status.LinkPacketRate), "link_kbps", int(status.LinkBitrate/1000))
	}
}

func (m *overloadMonitor) getDirective() overload.Directive {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.controller.GetDirective()
}

func (m *overloadMonitor) recordFirstLimit(now time.Time) (pausesAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.controller.RecordFirstLimit(now)
}

func (m *overloadMonitor) reportRoom(now time.Time, roomID uint64, report overload.RoomReport) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.controller.ReportRoom(now, roomID, report)
}
