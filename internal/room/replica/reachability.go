package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// This file finds the clients that the owner does not serve. relocation.go moves the room for them.
const (
	// waitingReportTimeout outlasts the gap in reports while a client replaces a held Hello.
	waitingReportTimeout = 2 * time.Second
	// unreachableHandoverDelay is how long a client must have waited before the room moves for it.
	unreachableHandoverDelay = 500 * time.Millisecond
	// dialRoundTripCount covers TCP, TLS, the upgrade and the Hello.
	dialRoundTripCount = 4
	// joinHandoverDelay replaces unreachableHandoverDelay for a client that may still be dialing this node: one that joins,
	// or that has reached no node for silenceTimeout.
	joinHandoverDelay = 2 * time.Second
	// stalledJoinTimeout exceeds the time for which another node holds a Hello. A client that has canceled its join waits
	// for that node's reply before it dials this one again.
	stalledJoinTimeout = 6 * time.Second
	// mediaHandoverDelay replaces it for a client whose packets still arrive here, as do another client's messages. It is
	// more likely slow than cut off.
	mediaHandoverDelay = 5 * time.Second
	// senderSilenceTimeout is how long a responsive client with an unmuted track may send no packet. It covers
	// the fallback to TCP. mediaPresenceTimeout applies to any other client.
	senderSilenceTimeout = 4 * time.Second
	// downlinkSilenceTimeout is the same from a protocol.Ping.MediaSilent, which follows 2.5 s of silence or more.
	downlinkSilenceTimeout = 1500 * time.Millisecond
)

// WaitingJoin is a join that another node holds, with the claims of its verified token.
type WaitingJoin struct {
	SecretHash room.SecretHash `json:"secret_hash"`
	Identity   string          `json:"identity"`
	// IssuedAtMicroseconds and ExpiresAtMicroseconds are Unix times. A sender that omits the latter reports only unexpired tokens.
	IssuedAtMicroseconds  int64 `json:"issued_at_microseconds"`
	ExpiresAtMicroseconds int64 `json:"expires_at_microseconds,omitempty"`
}

func (j WaitingJoin) buildClaims(now time.Time) auth.Claims {
	claims := auth.Claims{Identity: j.Identity, IssuedAt: time.UnixMicro(j.IssuedAtMicroseconds), ExpiresAt: now.Add(time.Second)}
	if j.ExpiresAtMicroseconds != 0 {
		claims.ExpiresAt = time.UnixMicro(j.ExpiresAtMicroseconds)
	}
	return claims
}

// waitingPeriod is the time during which other nodes have reported a session as waiting.
type waitingPeriod struct {
	startedAt, reportedAt time.Duration
}

// reporter is a node that can claim the room.
type reporter struct {
	node    store.Node
	clients map[room.SecretHash]waitingPeriod
}

// isWaitingElsewhere reports whether the session's client has reached the cluster, but not this
// node. Its resume window starts anew afterward.
func (w *writer) isWaitingElsewhere(session *session) bool {
	return session.waiting != nil && w.uptime-session.waiting.reportedAt < waitingReportTimeout
}

func (w *writer) handleWaiting(report Waiting) {
	var hashes []room.SecretHash
	for _, hash := range report.Sessions {
		// A report without a Node may only repeat what the session's packets show here.
		if session := w.findSession(hash); session != nil && (report.Node != store.Node{} || !w.hasOnlyMedia(session)) {
			w.recordWaitingSession(session)
			hashes = append(hashes, hash)
		}
	}
	for _, join := range report.Joins {
		if w.wouldAdmitJoin(join) {
			hashes = append(hashes, join.SecretHash)
		} else if len(w.refusableJoins) < maxBatchRecords && !slices.Contains(w.refusableJoins, join) {
			w.refusableJoins = append(w.refusableJoins, join)
		}
	}
	if report.Draining {
		w.reporters = slices.DeleteFunc(w.reporters, func(known *reporter) bool { return known.node == report.Node })
		return
	}
	w.recordReporter(report.Node, hashes)
}

func (w *writer) recordWaitingSession(session *session) {
	// A client withdraws its other Hellos, and starts its pings, only once the Welcome has arrived.
	isWelcomeInFlight := session.connection != nil && w.uptime-session.connection.welcomedAt < session.roundTripTime+unresponsiveTimeout
	if w.isResponsive(session) || isWelcomeInFlight {
		return
	}
	if !w.isWaitingElsewhere(session) {
		session.waiting = &waitingPeriod{startedAt: w.uptime}
	}
	session.waiting.reportedAt, session.absentFor = w.uptime, 0
}

// wouldAdmitJoin keeps a banned or removed user from moving the room.
func (w *writer) wouldAdmitJoin(join WaitingJoin) bool {
	_, hasEnded := w.state.FindEndedSession(join.SecretHash)
	return !hasEnded && !w.state.BeginBatch(w.position.Epoch, w.now).WouldRefuseJoin(join.SecretHash, join.buildClaims(w.now), protocol.Join{})
}

// refuseWaitingJoins records the refusals of joins that other nodes hold, and learn of in the reply to their next report.
// A join that is left out here is reported again.
func (w *writer) refuseWaitingJoins(batch *room.BatchBuilder) {
	for _, join := range w.refusableJoins {
		claims := join.buildClaims(w.now)
		if len(batch.Batch.Records) < maxBatchRecords && !w.refusalLimiter.isExhausted(join.Identity, w.uptime) &&
			batch.WouldRefuseJoin(join.SecretHash, claims, protocol.Join{}) {
			w.refusalLimiter.chargeCost(join.Identity, joinCost, w.uptime)
			batch.Join(join.SecretHash, claims, protocol.Join{})
		}
	}
	w.refusableJoins = nil
}

func (w *writer) recordReporter(node store.Node, hashes []room.SecretHash) {
	known := w.findReporter(node)
	if known == nil {
		known = &reporter{node: node, clients: map[room.SecretHash]waitingPeriod{}}
		w.reporters = append(w.reporters, known)
	}
	for _, hash := range hashes {
		period, isKnown := known.clients[hash]
		if !isKnown {
			period.startedAt = w.uptime
		}
		period.reportedAt = w.uptime
		known.clients[hash] = period
	}
}

func (w *writer) findReporter(node store.Node) *reporter {
	if index := slices.IndexFunc(w.reporters, func(known *reporter) bool { return known.node == node }); index >= 0 {
		return w.reporters[index]
	}
	return nil
}

// advanceReachability drops outdated reports, and counts elapsed against the transports that should deliver packets.
func (w *writer) advanceReachability(elapsed time.Duration) {
	if w.isWriteStalled() {
		w.ignoresJoinsUntil = w.uptime + stalledJoinTimeout
	}
	w.reporters = slices.DeleteFunc(w.reporters, func(known *reporter) bool {
		maps.DeleteFunc(known.clients, func(_ room.SecretHash, period waitingPeriod) bool {
			return w.uptime-period.reportedAt >= waitingReportTimeout
		})
		return len(known.clients) == 0
	})
	for _, session := range w.sessions {
		if w.isResponsive(session) && session.transport.hasStreams {
			session.mediaSilentFor += elapsed
		}
		if !w.isResponsive(session) || !session.connection.lastPing.MediaSilent {
			session.downlinkSilentFor = 0
		} else if w.uptime-session.mediaReceivedAt < trailingMediaDuration {
			session.downlinkSilentFor += elapsed
		}
	}
}

// lacksMedia reports whether the session's client reaches this node by signaling, but not by media in both directions.
func (w *writer) lacksMedia(session *session) bool {
	if session.downlinkSilentFor >= downlinkSilenceTimeout {
		return w.isResponsive(session)
	}
	if session.mediaSilentFor < senderSilenceTimeout || !w.isResponsive(session) {
		return false
	}
	return session.mediaSilentFor >= mediaPresenceTimeout || session.transport.hasUnmutedUplink
}

// hasClientWithoutMedia ignores the clients that cannot test another node's media path by a link.
func (w *writer) hasClientWithoutMedia() bool {
	return slices.ContainsFunc(w.sessions, func(session *session) bool { return w.lacksMedia(session) && session.connection.keepsLinks })
}

// countWaitingClients counts the unserved clients that node has reported within maxAge.
func (w *writer) countWaitingClients(node store.Node, maxAge time.Duration) (count int) {
	known := w.findReporter(node)
	if known == nil {
		return 0
	}
	for hash, period := range known.clients {
		if w.uptime-period.reportedAt < maxAge && w.isClientDisconnected(hash, period) {
			count++
		}
	}
	return count
}

// getHandoverDelay returns how long the client of a session that waits elsewhere may take to resume here.
func (w *writer) getHandoverDelay(session *session) time.Duration {
	delay := unreachableHandoverDelay
	switch {
	case session.mediaReceivedAt > session.waiting.startedAt && slices.ContainsFunc(w.sessions, w.isResponsive):
		delay = mediaHandoverDelay
	case session.connection == nil && session.waiting.startedAt-max(session.signaledAt, w.startedAt) >= silenceTimeout+session.roundTripTime:
		delay = joinHandoverDelay
	}
	hasClosed := session.connection == nil && session.detachedAt-session.signaledAt < silenceTimeout
	hasClosedBeforeMedia := hasClosed && session.transport != nil && !session.transport.hasConnected
	if session.mediaSilentFor >= senderSilenceTimeout || hasClosedBeforeMedia {
		// A client without media closes its connection and dials again, as does one whose Welcome is too late.
		// Another node may have its Hello first.
		delay = max(delay, dialRoundTripCount*session.roundTripTime)
	}
	return delay
}

// isClientDisconnected reports whether the client that one node has held for period cannot reach this one.
func (w *writer) isClientDisconnected(hash room.SecretHash, period waitingPeriod) bool {
	session := w.findSession(hash)
	if isJoining := session == nil || !session.isInherited && !session.hasResponded; isJoining && w.uptime < w.ignoresJoinsUntil {
		return false
	}
	if session != nil {
		return w.isWaitingElsewhere(session) && session.waiting.reportedAt-session.waiting.startedAt >= w.getHandoverDelay(session)
	}
	hasHash := func(pending command) bool { return pending.hash == hash }
	hasArrived := slices.ContainsFunc(w.queue, hasHash) || w.write != nil && slices.ContainsFunc(w.write.commands, hasHash)
	return !hasArrived && period.reportedAt-period.startedAt >= joinHandoverDelay
}
