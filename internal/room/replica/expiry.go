package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// reconnectAllowance extends the resume window by the time that the reconnect itself may take.
const reconnectAllowance = 3 * time.Second

// advanceExpiry counts elapsed against the sessions that are absent or lagging.
func (w *writer) advanceExpiry(elapsed time.Duration) {
	canCommit := !w.status.Degraded && !w.isWriteStalled()
	for _, session := range w.replica.sessions {
		if !w.log.retainsExcess(session.appliedSequence) {
			session.laggingFor = 0
		} else if canCommit {
			session.laggingFor += elapsed
		}
		if (session.connection == nil || w.hasOnlyMedia(session)) && canCommit && !w.status.MayHaveUnseenClients && !w.isWaitingElsewhere(session) {
			session.absentFor += min(elapsed, max(w.replica.uptime-session.getAbsenceStart(), 0))
		}
	}
}

// getAbsenceStart returns the uptime from which the session has neither signaling nor media. Packets may follow the
// last MediaReceived for table.ActivityInterval without another one.
func (s *session) getAbsenceStart() time.Duration {
	startedAt := min(s.detachedAt, s.signaledAt+silenceTimeout)
	if s.mediaReceivedAt == 0 {
		return startedAt
	}
	return max(startedAt, s.mediaReceivedAt+table.ActivityInterval)
}

// reportEndedSessions tells each session that is no longer stored why it ended.
func (w *writer) reportEndedSessions() {
	for _, session := range w.replica.sessions {
		if ended, hasEnded := w.replica.state.FindEndedSession(session.hash); hasEnded {
			w.replica.sendToSession(session, protocol.ServerMessage{Error: &ended.Reason})
			w.replica.detachSession(session)
			w.replica.addSessionTransition(session, TransitionSessionEnded, string(ended.Reason.Code), "")
			w.queue = slices.DeleteFunc(w.queue, func(queued command) bool { return queued.request != nil && queued.hash == session.hash })
		}
	}
}

// decideSessionChanges adds the events that reconcile stored sessions with actual attachment.
func (w *writer) decideSessionChanges(batch *room.BatchBuilder) {
	decideCodecFallbacks(batch, w.replica.sessions)
	for _, session := range w.replica.sessions {
		session.rejected.recordCodecs(w.replica.uptime, batch.State, session, w.replica.isResponsive(session))
		session.rejected.unpublishExpired(w.replica.uptime, batch, session.identity)
		switch {
		case session.absentFor >= w.replica.config.ResumeWindow+reconnectAllowance && !w.status.AwaitsReports && !w.isWaitingElsewhere(session):
			batch.EndSession(session.hash, protocol.CodeSessionExpired)
		case w.isLagging(session):
			batch.EndSession(session.hash, protocol.CodeSessionLagging)
		case w.isTooOld(session):
			batch.EndSession(session.hash, protocol.CodeSessionTooOld)
		case session.connection != nil && !session.hasResponded && !w.hasOnlyMedia(session):
			// The link is from before the claim, and its client may have gone long ago.
		case w.hasOnlySignaling(session):
			w.decidePresence(batch, session, protocol.PresenceReconnecting)
		case session.connection != nil || w.hasOnlyMedia(session):
			w.decidePresence(batch, session, protocol.PresenceConnected)
		case w.isHandoverImminent() && w.replica.uptime-session.detachedAt < maxHandoverHoldDuration:
			// The client may have left for the new owner.
		case session.isInherited && w.replica.uptime-w.startedAt < silenceTimeout:
			// A client without a link here needs a cold resume, and may still be served by the previous owner.
		default:
			w.decidePresence(batch, session, protocol.PresenceReconnecting)
		}
	}
}

// isLagging gives a session a whole resume window to release the log's excess, so that the changes of others
// cannot end one that is only away.
func (w *writer) isLagging(session *session) bool {
	return session.laggingFor >= w.replica.config.ResumeWindow+reconnectAllowance ||
		session.hasResponded && len(w.log.getEventsAfter(session.appliedSequence)) > maxEventLag
}

func (w *writer) isTooOld(session *session) bool {
	return w.replica.config.MaxSessionAge > 0 && !session.joinedAt.IsZero() && w.replica.now.Sub(session.joinedAt) >= w.replica.config.MaxSessionAge
}

func (w *writer) decidePresence(batch *room.BatchBuilder, session *session, presence protocol.Presence) {
	if !w.limiter.isExhausted(session.identity, w.replica.uptime) && batch.SetPresence(session.hash, presence) {
		w.limiter.chargeCost(session.identity, presenceCost, w.replica.uptime)
	}
}
