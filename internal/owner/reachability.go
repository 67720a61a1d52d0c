package owner

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// unheardTimeout is the silence after which a client counts as unable to reach this node.
	unheardTimeout = 2 * protocol.PingInterval
	// waitingReportTimeout outlasts the gap in reports while a client replaces a held Hello.
	waitingReportTimeout = 2 * time.Second
	// isolatedHandoverDelay applies when no client of the room is heard, and partialHandoverDelay
	// when some are.
	isolatedHandoverDelay = 500 * time.Millisecond
	partialHandoverDelay  = 3 * time.Second
	// reachabilityProbeInterval separates requests to dial one node. A success counts for three of them.
	reachabilityProbeInterval = time.Second
)

// waitingPeriod is the time during which other nodes have reported a session as waiting.
type waitingPeriod struct {
	startedAt, reportedAt time.Duration
}

// isWaitingElsewhere reports whether the session's client has reached the cluster, but not this
// node. Its resume window does not run meanwhile.
func (o *Owner) isWaitingElsewhere(session *session) bool {
	return session.waiting != nil && o.uptime-session.waiting.reportedAt < waitingReportTimeout
}

func (o *Owner) isHeard(session *session) bool {
	return session.connection != nil && o.uptime-session.connection.heardAt < unheardTimeout
}

// handleWaiting moves the room to the reporting node if that connects the waiting clients without
// disconnecting any other.
func (o *Owner) handleWaiting(report Waiting) {
	var longestWait time.Duration
	for _, hash := range report.Sessions {
		session := o.findSession(hash)
		if session == nil || o.isHeard(session) {
			continue
		}
		if !o.isWaitingElsewhere(session) {
			session.waiting = &waitingPeriod{startedAt: o.uptime}
		}
		session.waiting.reportedAt = o.uptime
		longestWait = max(longestWait, o.uptime-session.waiting.startedAt)
	}
	if longestWait < isolatedHandoverDelay {
		return
	}
	canMove := true
	for _, session := range o.sessions {
		if o.isHeard(session) {
			reaches := o.probeNode(session, report.Node.URL)
			canMove = canMove && reaches && longestWait >= partialHandoverDelay
		}
	}
	if canMove {
		o.effects.Handover = &report.Node
	}
}

// probeNode asks the session's client to dial url, and reports whether it has recently succeeded.
func (o *Owner) probeNode(session *session, url string) (reaches bool) {
	connection := session.connection
	if connection.probedAt == nil {
		connection.probedAt, connection.reachedAt = map[string]time.Duration{}, map[string]time.Duration{}
	}
	if probedAt, probed := connection.probedAt[url]; !probed || o.uptime-probedAt >= reachabilityProbeInterval {
		connection.probedAt[url] = o.uptime
		o.sendHeartbeat(session, protocol.Heartbeat{ProbeURL: url})
	}
	reachedAt, reached := connection.reachedAt[url]
	return reached && o.uptime-reachedAt < 3*reachabilityProbeInterval
}

func (o *Owner) recordReachedNode(connection *connection, url string) {
	if _, probed := connection.probedAt[url]; probed {
		connection.reachedAt[url] = o.uptime
	}
}
