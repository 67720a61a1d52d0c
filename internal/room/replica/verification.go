package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// This file verifies that the clients reach the target of a relocation. A client drops its link to the standby 3 s
// after another node is named. An attempt therefore involves the whole room only once it is likely to succeed.

const (
	// linkRoundTripCount covers the heartbeat, TCP, TLS, the upgrade, the Hello, ICE, DTLS and the ping.
	linkRoundTripCount = 10
	maxLinkTimeout     = 20 * time.Second
	// One in longAttemptPeriod attempts with a node lasts longAttemptTimeout, because a round trip may have grown since
	// its Hello. The first node's is in the middle of the period, and each further node's is one round later.
	longAttemptPeriod  = 8
	longAttemptTimeout = 12 * time.Second
)

// setLinkDeadline sets how long the clients that match isAwaited may take to link, in the attempt that backoff last counted.
func (w *writer) setLinkDeadline(backoff attemptBackoff, isAwaited func(*session) bool) {
	timeout := linkWaitTimeout
	for _, session := range w.sessions {
		if isAwaited(session) {
			timeout = max(timeout, linkRoundTripCount*session.roundTripTime)
		}
	}
	deadline := w.uptime + min(timeout, maxLinkTimeout)
	w.relocation.deadline, w.relocation.measuredDeadline = deadline, deadline
	if (backoff.attemptCount-backoff.longAttemptOffset)%longAttemptPeriod == longAttemptPeriod/2 {
		w.relocation.deadline = max(deadline, w.uptime+longAttemptTimeout)
	}
}

// allocateLongAttemptOffset gives the last offset to the standby, to which the clients had links before the first attempt.
func (w *writer) allocateLongAttemptOffset(node store.Node) int {
	const standbyOffset = longAttemptPeriod - 1
	if w.isDefaultStandby(node) {
		return standbyOffset
	}
	offset := w.relocation.nextLongAttemptOffset
	w.relocation.nextLongAttemptOffset = (offset + 1) % standbyOffset
	return offset
}

// limitRoundTripTime runs at each Ping, which a client sends only after its Welcome. A Hello that was retransmitted, or
// sent late, overstates the round trip. The pings of a promoted connection may precede its last Welcome.
func (r *Replica) limitRoundTripTime(session *session) {
	if open := session.connection; r.writer != nil && open.keepsLinks && !open.isPromoted {
		session.roundTripTime = min(session.roundTripTime, r.uptime-open.welcomedAt)
	}
}

// isAskedToLink reports whether the session's client is to link to the handover's target.
func (w *writer) isAskedToLink(session *session) bool {
	switch target := w.handover.target; {
	case target == nil || !w.isFollowing(*target):
		return false
	case target.URL == w.status.StandbyURL || w.relocation.involvesAllClients:
		return true
	default:
		return w.lacksMedia(session) || session == w.relocation.backoffs[*target].unlinkedSession
	}
}

func (w *writer) isFollowing(node store.Node) bool {
	return node.URL == w.status.StandbyURL || node.URL == w.status.CandidateURL
}

// advanceVerification involves the served clients once an unserved one has reached target, and so has the one that last
// failed to. Those with links keep their standby for as long as the others prevent the move.
func (w *writer) advanceVerification(target store.Node) {
	gainCount := w.countWaitingClients(target, waitingReportTimeout) + w.countMediaGains(target)
	unlinked, isPrevented := w.relocation.backoffs[target].unlinkedSession, w.countUnverifiedClients(target) >= max(gainCount, 1)
	switch {
	case w.relocation.involvesAllClients:
		w.relocation.involvesAllClients = !isPrevented || w.uptime < w.relocation.deadline
	case gainCount == 0 || unlinked != nil && w.isUnlinked(unlinked):
	case !w.relocation.involvesColdClients || !isPrevented:
		w.relocation.involvesColdClients, w.relocation.involvesAllClients = true, !isPrevented
		w.setLinkDeadline(w.relocation.backoffs[target], w.isResponsive)
	}
	for _, session := range w.sessions {
		if open := session.connection; open != nil && open.keepsLinks && open.isLinkUrgent != w.isAskedToLink(session) {
			w.sendHeartbeat(session, protocol.Heartbeat{Link: w.nameStandby(session)})
		}
	}
}

// recordUnlinkedClient runs at the deadline of an attempt. All but one of the served clients return to the standby.
func (w *writer) recordUnlinkedClient(target store.Node) {
	if index := slices.IndexFunc(w.sessions, w.isUnlinked); index >= 0 && w.relocation.involvesAllClients && w.isFollowing(target) {
		backoff := w.relocation.backoffs[target]
		backoff.unlinkedSession = w.sessions[index]
		w.relocation.backoffs[target], w.relocation.involvesColdClients, w.relocation.involvesAllClients = backoff, false, false
	}
}

// gainsMedia reports whether the session's client lacks media here, and has a ready link to target.
func (w *writer) gainsMedia(session *session, target store.Node) bool {
	return w.lacksMedia(session) && session.connection.lastPing.ReadyURL == target.URL
}

func (w *writer) countMediaGains(target store.Node) (count int) {
	for _, session := range w.sessions {
		if w.gainsMedia(session, target) {
			count++
		}
	}
	return count
}

// countUnverifiedClients counts the clients that cannot link to target, and whose Hello it does not hold.
func (w *writer) countUnverifiedClients(target store.Node) (count int) {
	for _, session := range w.sessions {
		if w.cannotLink(session, target) && !w.hasReachedTarget(session) {
			count++
		}
	}
	return count
}

// isUnfed reports whether target has accepted no feed by its second attempt. This node cannot call it.
func (w *writer) isUnfed(target store.Node) bool {
	return !w.isFollowing(target) && w.relocation.backoffs[target].delay > minAttemptBackoff && w.uptime-w.relocation.startedAt >= ClaimTimeout
}

// cannotLink reports whether the session is served, and would move to target by a cold resume.
func (w *writer) cannotLink(session *session, target store.Node) bool {
	return w.isResponsive(session) && !w.lacksMedia(session) && (!session.connection.keepsLinks || w.isUnfed(target))
}

// isAskedToSearch reports whether the session's client is to send a Hello to the handover's target, which then reports it.
func (w *writer) isAskedToSearch(session *session) bool {
	target := w.handover.target
	return target != nil && !w.handover.isPlanned && w.relocation.involvesColdClients && w.uptime < w.relocation.deadline && w.cannotLink(session, *target)
}

// hasReachedTarget reports whether the handover's target holds a Hello of the session.
func (w *writer) hasReachedTarget(session *session) (isReported bool) {
	if known := w.findReporter(*w.handover.target); known != nil {
		_, isReported = known.clients[session.hash]
	}
	return isReported
}

// addSearchRequest makes heartbeat ask for a search, if one can help. An SDK of the previous release ignores SearchURL, and
// searches all of its nodes and FallbackURLs.
func (w *writer) addSearchRequest(session *session, heartbeat *protocol.Heartbeat) {
	if heartbeat.SearchURL = w.status.SearchURL; w.isAskedToSearch(session) {
		heartbeat.SearchURL = w.handover.target.URL
	}
	heartbeat.Degraded = w.status.IsIsolated || heartbeat.SearchURL != ""
	if heartbeat.SearchURL != "" && !slices.Contains(w.status.FallbackURLs, heartbeat.SearchURL) {
		heartbeat.FallbackURLs = append(slices.Clone(w.status.FallbackURLs), heartbeat.SearchURL)
	}
}
