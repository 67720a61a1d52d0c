package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// unresponsiveTimeout is the silence after which a client counts as unable to reach this node.
	unresponsiveTimeout = 2 * protocol.PingInterval
	// waitingReportTimeout outlasts the gap in reports while a client replaces a held Hello.
	waitingReportTimeout = 2 * time.Second
	// isolatedHandoverDelay applies when no client of the room is responsive, and partialHandoverDelay
	// when some are.
	isolatedHandoverDelay = 500 * time.Millisecond
	partialHandoverDelay  = 3 * time.Second
)

// waitingPeriod is the time during which other nodes have reported a session as waiting.
type waitingPeriod struct {
	startedAt, reportedAt time.Duration
}

// isWaitingElsewhere reports whether the session's client has reached the cluster, but not this
// node. Its resume window starts anew afterward.
func (o *Owner) isWaitingElsewhere(session *session) bool {
	return session.waiting != nil && o.uptime-session.waiting.reportedAt < waitingReportTimeout
}

func (o *Owner) isResponsive(session *session) bool {
	return session.connection != nil && o.uptime-session.connection.receivedAt < unresponsiveTimeout
}

// handleWaiting moves the room to the reporting node if that connects the waiting clients without
// disconnecting any other.
func (o *Owner) handleWaiting(report Waiting) {
	var longestWait time.Duration
	for _, hash := range report.Sessions {
		session := o.findSession(hash)
		if session == nil || o.isResponsive(session) {
			continue
		}
		if !o.isWaitingElsewhere(session) {
			session.waiting = &waitingPeriod{startedAt: o.uptime}
		}
		session.waiting.reportedAt, session.absentFor = o.uptime, 0
		longestWait = max(longestWait, o.uptime-session.waiting.startedAt)
	}
	if report.Draining || longestWait < isolatedHandoverDelay || o.outgoing.isPlanned {
		return
	}
	if o.outgoing.target == nil {
		o.setHandoverTarget(&report.Node)
	}
	if *o.outgoing.target != report.Node {
		return
	}
	o.outgoing.reportedAt = o.uptime
	if !slices.ContainsFunc(o.sessions, o.isResponsive) || longestWait >= partialHandoverDelay && o.areStandbysConnected() {
		o.requestHandover()
	}
}
