package replica

import "time"

const (
	// waitingReportTimeout outlasts the gap in reports while a client replaces a held Hello.
	waitingReportTimeout = 2 * time.Second
	// unreachableHandoverDelay is how long a client must have waited before the room moves for it.
	unreachableHandoverDelay = 500 * time.Millisecond
)

// waitingPeriod is the time during which other nodes have reported a session as waiting.
type waitingPeriod struct {
	startedAt, reportedAt time.Duration
}

// isWaitingElsewhere reports whether the session's client has reached the cluster, but not this
// node. Its resume window starts anew afterward.
func (w *writer) isWaitingElsewhere(session *session) bool {
	return session.waiting != nil && w.uptime-session.waiting.reportedAt < waitingReportTimeout
}

// handleWaiting moves the room to the reporting node if that connects the waiting clients without
// disconnecting any other.
func (w *writer) handleWaiting(report Waiting) {
	var longestWait time.Duration
	for _, hash := range report.Sessions {
		session := w.findSession(hash)
		if session == nil || w.isResponsive(session) {
			continue
		}
		if !w.isWaitingElsewhere(session) {
			session.waiting = &waitingPeriod{startedAt: w.uptime}
		}
		session.waiting.reportedAt, session.absentFor = w.uptime, 0
		longestWait = max(longestWait, w.uptime-session.waiting.startedAt)
	}
	if report.Draining || longestWait < unreachableHandoverDelay || w.handover.isPlanned {
		return
	}
	if w.handover.target == nil {
		w.setHandoverTarget(&report.Node)
	}
	if *w.handover.target != report.Node {
		return
	}
	w.handover.reportedAt = w.uptime
	if w.areClientsLinked() {
		w.requestHandover()
	}
}
