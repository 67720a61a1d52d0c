package cluster

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// A session must not expire while its client has reached any node. That node normally tells the owner in a Probe.
// This file keeps the sessions for which no probe has arrived, and reports.go sends them on other paths.
const (
	// indirectReportDelay leaves time for a probe, or for the takeover of a failed owner.
	indirectReportDelay = 600 * time.Millisecond
	// indirectReportLifetime counts from a client's last Hello. It covers indirectReportDelay and two reports.
	indirectReportLifetime = 2 * time.Second
	// maxIndirectSessions bounds one report to about 500 kB. It is above the participants of a full node.
	maxIndirectSessions = 2000
)

// MediaOnlyReport is the Input that carries a replica.Effects.MediaOnlySessions, also of a replica that has been stopped.
type MediaOnlyReport struct {
	Room     string
	Sessions []room.SecretHash
}

func (input MediaOnlyReport) applyTo(a *Agent) {
	a.reporter.deliverWaitingRooms([]WaitingRoom{{Room: input.Room, Sessions: input.Sessions}}, true)
	for _, hash := range input.Sessions {
		a.reporter.addSession(waitingSession{input.Room, hash})
	}
}

type waitingSession struct {
	room string
	hash room.SecretHash
}

type waitingPeriod struct {
	startedAt time.Duration
	// The session is reported until expiresAt, and through intermediaries until localUntil. Only a client that has reached this
	// node extends localUntil, so that no report returns to its sender.
	expiresAt, localUntil time.Duration
	// reportedAt is when a report last included the session, or 0.
	reportedAt time.Duration
}

// unreportedSessions are the waiting sessions that no probe has carried to their owners.
type unreportedSessions map[waitingSession]waitingPeriod

// addSession records a session whose client has reached this node.
func (u unreportedSessions) addSession(now time.Duration, session waitingSession) {
	period := u[session]
	period.startedAt, period.expiresAt, period.localUntil = cmp.Or(period.startedAt, now), now+indirectReportLifetime, now+indirectReportLifetime
	u[session] = period
}

// addPeerSessions records the sessions for which this node is an intermediary. They have waited for indirectReportDelay already.
func (u unreportedSessions) addPeerSessions(now time.Duration, waiting WaitingRoom) {
	for _, hash := range waiting.Sessions {
		session := waitingSession{waiting.Room, hash}
		period := u[session]
		period.startedAt = cmp.Or(period.startedAt, now-indirectReportDelay)
		period.expiresAt = max(period.expiresAt, now+indirectReportLifetime-indirectReportDelay)
		u[session] = period
	}
}

func (u unreportedSessions) removeSessions(rooms []WaitingRoom) {
	for _, waiting := range rooms {
		for _, hash := range waiting.Sessions {
			delete(u, waitingSession{waiting.Room, hash})
		}
	}
}

// hasNewLocalSession reports whether the next takeReport has a session of this node's clients for the first time.
func (u unreportedSessions) hasNewLocalSession(now time.Duration) bool {
	for _, period := range u {
		if period.reportedAt == 0 && now-period.startedAt >= indirectReportDelay && now < period.localUntil {
			return true
		}
	}
	return false
}

// takeReport drops the expired sessions, and returns those that have waited for indirectReportDelay.
// localRooms has those of them whose clients have reached this node.
func (u unreportedSessions) takeReport(now time.Duration, roomExists func(name string) bool) (rooms, localRooms []WaitingRoom) {
	maps.DeleteFunc(u, func(_ waitingSession, period waitingPeriod) bool { return now >= period.expiresAt })
	var sessions []waitingSession
	for session, period := range u {
		if now-period.startedAt >= indirectReportDelay {
			sessions = append(sessions, session)
		}
	}
	if slices.SortFunc(sessions, compareWaitingSessions); len(sessions) > maxIndirectSessions {
		// Sessions that do not fit come first in the next report, so none is omitted for a whole resume window.
		getQueuedAt := func(session waitingSession) time.Duration { return max(u[session].startedAt, u[session].reportedAt) }
		slices.SortStableFunc(sessions, func(x, y waitingSession) int { return cmp.Compare(getQueuedAt(x), getQueuedAt(y)) })
		sessions = selectSessions(sessions, roomExists)
	}
	for _, session := range sessions {
		period := u[session]
		period.reportedAt = now
		if rooms, u[session] = appendWaitingSession(rooms, session), period; now < period.localUntil {
			localRooms = appendWaitingSession(localRooms, session)
		}
	}
	return rooms, localRooms
}

// selectSessions returns maxIndirectSessions of sessions, the earliest of each room. A resume needs no token, so most may be invented.
// The rooms that exist therefore come first, and get equal shares.
func selectSessions(sessions []waitingSession, roomExists func(name string) bool) []waitingSession {
	ranks, roomSizes := make(map[waitingSession]int, len(sessions)), map[string]int{}
	for _, session := range sessions {
		ranks[session] = roomSizes[session.room]
		if roomSizes[session.room]++; !roomExists(session.room) {
			ranks[session] += len(sessions)
		}
	}
	slices.SortStableFunc(sessions, func(x, y waitingSession) int { return cmp.Compare(ranks[x], ranks[y]) })
	return slices.SortedFunc(slices.Values(sessions[:maxIndirectSessions]), compareWaitingSessions)
}

func compareWaitingSessions(x, y waitingSession) int {
	return cmp.Or(cmp.Compare(x.room, y.room), bytes.Compare(x.hash[:], y.hash[:]))
}

// appendWaitingSession merges consecutive sessions of one room.
func appendWaitingSession(rooms []WaitingRoom, session waitingSession) []WaitingRoom {
	if len(rooms) == 0 || rooms[len(rooms)-1].Room != session.room {
		rooms = append(rooms, WaitingRoom{Room: session.room})
	}
	last := &rooms[len(rooms)-1]
	last.Sessions = append(last.Sessions, session.hash)
	return rooms
}
