package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// A relocation is a handover for clients that the owner does not serve. The owner feeds each candidate node
// in turn, and hands the room to the first one that serves more clients and disconnects none.
const (
	// maxRequestReportAge is how recent the report of a waiting client must be for a claim to be requested.
	maxRequestReportAge = 3 * TickInterval
	// mediaRecoveryDelay lets a client whose whole network has recovered connect here too, after it has to the target.
	mediaRecoveryDelay = time.Second
	// The delay before another attempt with the same node doubles, because each costs a snapshot and handshakes.
	minAttemptBackoff = 2 * time.Second
	maxAttemptBackoff = 8 * time.Second
	// backoffRetention applies to a node that is no longer a candidate.
	backoffRetention = time.Minute
	// A new owner relocates no earlier than relocationInterval times Promote.RelocationCount, or maxRelocationInterval.
	// relocationInterval exceeds the time that the confirmation of a moderation can take.
	relocationInterval    = 3 * time.Second
	maxRelocationInterval = 15 * time.Second
	// RelocationBurst is the Promote.RelocationCount from which a relocation also waits for the expiry of absent sessions.
	RelocationBurst = 3
)

type relocation struct {
	// previousCount is Promote.RelocationCount, and abandonedURLs is Promote.AbandonedURLs.
	previousCount int
	abandonedURLs []string
	// The attempt with the handover's target started at startedAt. Another node may replace it from deadline on.
	startedAt, deadline time.Duration
	// measuredDeadline is deadline without the extension to longAttemptTimeout.
	measuredDeadline  time.Duration
	hasRequestedClaim bool
	// An attempt first involves the served clients that cannot link, and then all.
	involvesColdClients, involvesAllClients bool
	backoffs                                map[store.Node]attemptBackoff
	// nextLongAttemptOffset is the attemptBackoff.longAttemptOffset of the next untried node other than the standby.
	nextLongAttemptOffset int
}

type attemptBackoff struct {
	delay, retryAt time.Duration
	// longAttemptOffset delays the node's long attempts, so that those of different nodes are in different rounds.
	attemptCount, longAttemptOffset int
	// unservedCount is the highest of any attempt, and sessionCount that of the last one.
	unservedCount, sessionCount int
	// unlinkedSession, which may have ended, was served and did not link to the node in time.
	unlinkedSession *session
}

func (w *writer) advanceRelocation() {
	candidates, current := w.listCandidates(), w.handover.target
	isCandidate := current != nil && slices.Contains(candidates, *current)
	if current != nil {
		w.shortenAttempt(candidates)
	}
	if current != nil && w.uptime >= w.relocation.deadline {
		w.recordUnlinkedClient(*current)
	}
	if current == nil || w.uptime >= w.relocation.deadline || !isCandidate && !w.isHandoverImminent() {
		w.selectRelocationTarget(candidates)
	}
	target := w.handover.target
	if target == nil || !slices.Contains(candidates, *target) {
		return
	}
	if w.advanceVerification(*target); w.isRelocationPrepared(*target) {
		if !w.relocation.hasRequestedClaim {
			w.relocation.hasRequestedClaim, w.relocation.deadline = true, w.uptime+ClaimTimeout
		}
		w.requestHandover()
	}
}

// listCandidates returns the nodes that may serve more clients than this one. Those at which most clients wait come
// first. Among them, those that the room has recently left come last, and otherwise the standby is the first.
func (w *writer) listCandidates() (nodes []store.Node) {
	if !w.status.Degraded && w.hasClientWithoutMedia() {
		nodes = slices.DeleteFunc(slices.Concat(w.status.FallbackNodes, w.status.OtherNodes), func(node store.Node) bool { return !w.mayRelocateTo(node) })
	}
	for _, known := range w.reporters {
		if !slices.Contains(nodes, known.node) && w.countWaitingClients(known.node, waitingReportTimeout) > 0 && w.mayRelocateTo(known.node) {
			nodes = append(nodes, known.node)
		}
	}
	if index := slices.IndexFunc(nodes, w.isDefaultStandby); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	slices.SortStableFunc(nodes, func(x, y store.Node) int {
		count := w.countWaitingClients(x, waitingReportTimeout)
		if order := cmp.Compare(w.countWaitingClients(y, waitingReportTimeout), count); order != 0 || count == 0 {
			return order
		}
		// A waiting client's media is not verified, so the room could alternate between two nodes that lack it.
		return cmp.Compare(slices.Index(w.relocation.abandonedURLs, x.URL), slices.Index(w.relocation.abandonedURLs, y.URL))
	})
	return nodes
}

// isDefaultStandby reports whether node is the standby when no handover is prepared.
func (w *writer) isDefaultStandby(node store.Node) bool {
	return len(w.status.FallbackNodes) > 0 && w.status.FallbackNodes[0] == node
}

// mayRelocateTo requires that node would serve more clients than would have no transport there. A client that is served
// without signaling, as a blocked page is, has one only to the standby of the last owner to which it responded.
func (w *writer) mayRelocateTo(node store.Node) bool {
	expiringCount := 0
	for _, session := range w.sessions {
		hasTransport := session.hasResponded && w.isDefaultStandby(node)
		if w.hasOnlyMedia(session) && !w.isWaitingElsewhere(session) && !hasTransport {
			expiringCount++
		}
	}
	return w.countUnservedClients(node) > expiringCount && !w.isRelocationRateLimited()
}

// isRelocationRateLimited keeps a client from starving the room. Each move restarts every resume window.
func (w *writer) isRelocationRateLimited() bool {
	age, count := w.uptime-w.startedAt, w.relocation.previousCount
	if age < min(time.Duration(count)*relocationInterval, maxRelocationInterval) {
		return true
	}
	return count >= RelocationBurst && slices.ContainsFunc(w.sessions, func(session *session) bool {
		return session.isInherited && !session.hasResponded && session.waiting == nil && session.mediaReceivedAt <= w.startedAt
	})
}

// selectRelocationTarget starts an attempt with the first candidate whose backoff is over. Without one, it waits at
// the default standby or the current target, which costs nothing.
func (w *writer) selectRelocationTarget(candidates []store.Node) {
	backoffs, current := w.relocation.backoffs, w.handover.target
	maps.DeleteFunc(backoffs, func(node store.Node, backoff attemptBackoff) bool {
		return w.uptime-backoff.retryAt >= backoffRetention && !slices.Contains(candidates, node)
	})
	if len(backoffs) == 0 {
		w.relocation.nextLongAttemptOffset = 0
	}
	index := w.findDueCandidate(candidates)
	if index >= 0 {
		w.startAttempt(candidates[index])
	} else if index = slices.IndexFunc(candidates, w.isDefaultStandby); index < 0 && current != nil {
		index = slices.Index(candidates, *current)
	}
	switch {
	case index < 0 && current != nil:
		w.cancelHandover()
	case index >= 0 && (current == nil || *current != candidates[index]):
		w.relocation.startedAt, w.relocation.hasRequestedClaim = w.uptime, false
		w.relocation.involvesColdClients, w.relocation.involvesAllClients = false, false
		w.setHandoverTarget(&candidates[index])
	}
}

// shortenAttempt advances the deadline while another candidate has not been tried for a further unserved client. A long
// attempt loses its extension. If that client waits at the candidate, any attempt ends after linkWaitTimeout without a result.
func (w *writer) shortenAttempt(candidates []store.Node) {
	for _, node := range candidates {
		if node == *w.handover.target || w.countUnservedClients(node) <= w.relocation.backoffs[node].unservedCount {
			continue
		}
		if !w.relocation.hasRequestedClaim {
			w.relocation.deadline = min(w.relocation.deadline, w.relocation.measuredDeadline)
		}
		if !w.relocation.involvesColdClients && w.uptime-w.relocation.startedAt >= linkWaitTimeout && w.countWaitingClients(node, waitingReportTimeout) > 0 {
			w.relocation.deadline = w.uptime
		}
	}
}

// startAttempt sets the deadline of an attempt with node, and the backoff that follows it.
func (w *writer) startAttempt(node store.Node) {
	backoff, isKnown := w.relocation.backoffs[node]
	if !isKnown {
		backoff.longAttemptOffset = w.allocateLongAttemptOffset(node)
	}
	backoff.attemptCount++
	isAwaited := func(session *session) bool { return w.lacksMedia(session) || session == backoff.unlinkedSession }
	w.setLinkDeadline(backoff, isAwaited)
	backoff.delay = min(max(2*backoff.delay, minAttemptBackoff), maxAttemptBackoff)
	backoff.retryAt, backoff.sessionCount = w.relocation.deadline+backoff.delay, len(w.sessions)
	backoff.unservedCount = max(backoff.unservedCount, w.countUnservedClients(node))
	w.relocation.backoffs[node] = backoff
}

// findDueCandidate returns the index of the first of the candidates that have been due for longest, or -1.
func (w *writer) findDueCandidate(candidates []store.Node) int {
	bestIndex, bestRetryAt := -1, w.uptime+1
	for index, node := range candidates {
		if retryAt := w.getRetryTime(node); retryAt < bestRetryAt {
			bestIndex, bestRetryAt = index, retryAt
		}
	}
	return bestIndex
}

// getRetryTime returns 0 for an untried node. So it does for a likely one that is overdue, which would otherwise wait for an
// attempt with every node of a large cluster. A backoff ends early if more clients need node, or if one that may have
// prevented the move has left.
func (w *writer) getRetryTime(node store.Node) time.Duration {
	backoff, isReporter := w.relocation.backoffs[node], w.countWaitingClients(node, waitingReportTimeout) > 0
	switch {
	case (isReporter || w.isDefaultStandby(node)) && w.uptime-backoff.retryAt >= maxAttemptBackoff:
		return 0
	case w.countUnservedClients(node) <= backoff.unservedCount && len(w.sessions) >= backoff.sessionCount:
		return backoff.retryAt
	case isReporter:
		return min(backoff.retryAt, time.Nanosecond) // It follows only the untried nodes.
	default:
		return min(backoff.retryAt, w.uptime)
	}
}

// countUnservedClients counts the clients that a move to node could help.
func (w *writer) countUnservedClients(node store.Node) int {
	count := w.countWaitingClients(node, waitingReportTimeout)
	for _, session := range w.sessions {
		if w.lacksMedia(session) {
			count++
		}
	}
	return count
}

// isRelocationPrepared reports whether target serves a client that this node does not, and every one that it does.
// The clients that can make no link must reach target, or be outnumbered.
func (w *writer) isRelocationPrepared(target store.Node) bool {
	gainCount := w.countWaitingClients(target, maxRequestReportAge)
	for _, session := range w.sessions {
		// A distant client's report of a ready link outlasts the loss of that link by up to a round trip more.
		if w.gainsMedia(session, target) && w.uptime-w.relocation.startedAt >= mediaRecoveryDelay+session.roundTripTime {
			gainCount++
		}
	}
	return gainCount > w.countUnverifiedClients(target) && (w.isUnfed(target) || w.areClientsLinked())
}
