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
	// its Hello. The first is in the middle of the period.
	longAttemptPeriod  = 8
	longAttemptTimeout = 12 * time.Second
)

// getLinkTimeout returns how long the clients that match isAwaited may take to link, in a node's attempt number attemptCount.
func (w *writer) getLinkTimeout(attemptCount int, isAwaited func(*session) bool) time.Duration {
	timeout := linkWaitTimeout
	if attemptCount%longAttemptPeriod == longAttemptPeriod/2 {
		timeout = longAttemptTimeout
	}
	for _, session := range w.sessions {
		if isAwaited(session) {
			timeout = max(timeout, linkRoundTripCount*session.roundTripTime)
		}
	}
	return min(timeout, maxLinkTimeout)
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
		w.relocation.deadline = w.uptime + w.getLinkTimeout(w.relocation.backoffs[target].attemptCount, w.isResponsive)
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

// countMediaGains counts the clients that lack media here, and have a ready link to target.
func (w *writer) countMediaGains(target store.Node) (count int) {
	for _, session := range w.sessions {
		if w.lacksMedia(session) && session.connection.lastPing.ReadyURL == target.URL {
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

// isUnfed reports whether target has accepted no feed by its second attempt. It is of the previous release, or cannot be called.
func (w *writer) isUnfed(target store.Node) bool {
	return !w.isFollowing(target) && w.relocation.backoffs[target].delay > minAttemptBackoff && w.uptime-w.relocation.startedAt >= ClaimTimeout
}

// cannotLink reports whether the session is served, and would move to target by a cold resume.
func (w *writer) cannotLink(session *session, target store.Node) bool {
	return w.isResponsive(session) && !w.lacksMedia(session) && (!session.connection.keepsLinks || w.isUnfed(target))
}

// isAskedToSearch reports whether the session's heartbeats are degraded, although the node is not. Every SDK then
// keeps its connection and sends a Hello to its fallback nodes, which report it.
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

// addSearchRequest makes heartbeat ask for a search that includes the handover's target, if that is due.
func (w *writer) addSearchRequest(session *session, heartbeat *protocol.Heartbeat) {
	if !w.isAskedToSearch(session) {
		return
	}
	if heartbeat.Degraded = true; !slices.Contains(w.status.FallbackURLs, w.handover.target.URL) {
		heartbeat.FallbackURLs = append(slices.Clone(w.status.FallbackURLs), w.handover.target.URL)
	}
}
