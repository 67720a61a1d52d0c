package forward

import (
	"sync"
	"sync/atomic"
	"time"
)

// unlimitedDuration outlasts the process.
const unlimitedDuration = 100 * 365 * 24 * time.Hour

// permit is the uninterrupted period in which the engine or a room may forward. The zero value is unlimited.
type permit struct {
	renewalMutex sync.Mutex
	period       atomic.Pointer[permitPeriod]
}

// permitPeriod has a zero start until the first lapse.
type permitPeriod struct{ start, deadline time.Time }

// PermitForwardingUntil replaces the deadline from which the engine sends no RTP to subscribers. Forwarding is
// unlimited until the first call. deadline must derive from time.Now, so that it has a monotonic reading.
//
// Connectivity checks, handshakes and the authentication of incoming packets continue past the deadline. A call
// after the deadline starts a new period: packets that may have arrived before the call are discarded, and video
// restarts on a keyframe.
func (e *Engine) PermitForwardingUntil(deadline time.Time) { e.permit.replaceDeadline(deadline) }

// LimitForwarding is Engine.PermitForwardingUntil for one room, and both deadlines apply. The zero time
// removes the room's.
func (r *Room) LimitForwarding(deadline time.Time) {
	if deadline.IsZero() {
		deadline = time.Now().Add(unlimitedDuration)
	}
	r.permit.replaceDeadline(deadline)
}

func (p *permit) replaceDeadline(deadline time.Time) {
	p.renewalMutex.Lock()
	defer p.renewalMutex.Unlock()
	start := p.getStart()
	if !p.isValidSince(start) {
		start = time.Now()
	}
	p.period.Store(&permitPeriod{start, deadline})
}

func (p *permit) getStart() time.Time {
	if period := p.period.Load(); period != nil {
		return period.start
	}
	return time.Time{}
}

// isValidSince reports whether the permit has held from queuedAt until now.
func (p *permit) isValidSince(queuedAt time.Time) bool {
	period := p.period.Load()
	return period == nil || !queuedAt.Before(period.start) && time.Until(period.deadline) > 0
}

func (r *Room) isPermittedSince(queuedAt time.Time) bool {
	return r.engine.permit.isValidSince(queuedAt) && r.permit.isValidSince(queuedAt)
}

// allowSend is the last check before a write to a socket, because the process may have been suspended since
// the batch started. It counts the datagrams that it refuses.
func (r *Room) allowSend(queuedAt time.Time, datagramCount int) bool {
	if r.isPermittedSince(queuedAt) {
		return true
	}
	r.engine.counters[notPermittedDrops].Add(int64(datagramCount))
	return false
}

// applyPermit runs at the start of each batch. In the first batch of a new period it restarts every downlink,
// which also makes the cached packets unreachable.
func (r *router) applyPermit() {
	start := r.engine.permit.getStart()
	if roomStart := r.room.permit.getStart(); roomStart.After(start) {
		start = roomStart
	}
	if r.isPermitted = r.room.isPermittedSince(start); !r.isPermitted || start.Equal(r.permitStart) {
		return
	}
	r.permitStart = start
	for _, t := range r.tracks {
		t.discardReceivedPackets()
	}
}

// mayForward reports whether d certainly arrived in the current period.
func (r *router) mayForward(d *datagram) bool {
	return r.isPermitted && !d.socketEmptyAt.Before(r.permitStart)
}
