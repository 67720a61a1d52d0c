package cluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A session must not expire while its client has reached any node. That node normally tells the owner in a Probe.
// If no probe arrives, it reports the session in its node record and, without the store, through every other node.
const (
	// indirectReportDelay leaves time for a probe, or for the takeover of a failed owner.
	indirectReportDelay = 600 * time.Millisecond
	// indirectReportLifetime counts from a client's last Hello. It covers indirectReportDelay and a recordInterval.
	indirectReportLifetime = 3 * time.Second
	indirectReportInterval = 500 * time.Millisecond
	// maxDirectoryAge is the age of the directory up to which an answered probe counts as delivered. Beyond it, the probed
	// node may have lost the room long ago.
	maxDirectoryAge = 600 * time.Millisecond
	// maxOwnerWatchLag is the lag of the watch behind the renewals from which no session expires, because a report may be unread.
	maxOwnerWatchLag = 2 * time.Second
	// maxIndirectSessions bounds a node record to about 500 kB. It is above the participants of a full node.
	maxIndirectSessions = 2000
)

// WaitingReport is the Input with which a peer reports sessions whose owner it cannot call.
type WaitingReport struct {
	Waiting []WaitingRoom `json:"waiting"`
	// Relayed tells that the sender passes on another node's report. Such a report is not passed on again.
	Relayed bool `json:"relayed"`
	// Ended is set, instead of Waiting, by an owner that answers a Probe.
	Ended []EndedSession `json:"ended,omitempty"`
}

// SendWaitingReport is the Effect that calls a peer. The call may be lost.
type SendWaitingReport struct {
	Target store.Node
	Report WaitingReport
}

func (input WaitingReport) applyTo(a *Agent) { a.handleWaitingReport(input) }
func (SendWaitingReport) isEffect()          {}

// MediaOnlyReport is the Input that carries a replica.Effects.MediaOnlySessions, also of a replica that has been stopped.
type MediaOnlyReport struct {
	Room     string
	Sessions []room.SecretHash
}

func (input MediaOnlyReport) applyTo(a *Agent) {
	a.deliverWaitingRooms([]WaitingRoom{{Room: input.Room, Sessions: input.Sessions}})
	for _, hash := range input.Sessions {
		a.unreported.addSession(a.uptime, waitingSession{input.Room, hash})
	}
}

type waitingSession struct {
	room string
	hash room.SecretHash
}

type waitingPeriod struct {
	startedAt, seenAt time.Duration
	// reportedAt is when a report last included the session, or 0.
	reportedAt time.Duration
}

// unreportedSessions are the waiting sessions that no probe has carried to their owners.
type unreportedSessions struct {
	periods      map[waitingSession]waitingPeriod
	nextReportAt time.Duration
	// encoded is the last report, for store.NodeRecord.WaitingSessions.
	encoded string
}

func (u *unreportedSessions) addSession(now time.Duration, session waitingSession) {
	period := u.periods[session]
	period.startedAt, period.seenAt = cmp.Or(period.startedAt, now), now
	u.periods[session] = period
}

func (u *unreportedSessions) removeSessions(rooms []WaitingRoom) {
	for _, waiting := range rooms {
		for _, hash := range waiting.Sessions {
			delete(u.periods, waitingSession{waiting.Room, hash})
		}
	}
}

// takeReport drops the expired sessions, and returns those that have waited for indirectReportDelay.
func (u *unreportedSessions) takeReport(now time.Duration, roomExists func(name string) bool) (rooms []WaitingRoom) {
	var sessions []waitingSession
	for session, period := range u.periods {
		if now-period.seenAt >= indirectReportLifetime {
			delete(u.periods, session)
		} else if now-period.startedAt >= indirectReportDelay {
			sessions = append(sessions, session)
		}
	}
	if slices.SortFunc(sessions, compareWaitingSessions); len(sessions) > maxIndirectSessions {
		// Sessions that do not fit come first in the next report, so none is omitted for a whole resume window.
		getQueuedAt := func(session waitingSession) time.Duration {
			return max(u.periods[session].startedAt, u.periods[session].reportedAt)
		}
		slices.SortStableFunc(sessions, func(x, y waitingSession) int { return cmp.Compare(getQueuedAt(x), getQueuedAt(y)) })
		sessions = selectSessions(sessions, roomExists)
	}
	for _, session := range sessions {
		period := u.periods[session]
		period.reportedAt = now
		rooms, u.periods[session] = appendWaitingSession(rooms, session), period
	}
	return rooms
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

// recordAnsweredProbe ends the indirect reports of the sessions in probed, if the probed node is known to own their rooms.
func (a *Agent) recordAnsweredProbe(probed []WaitingRoom) {
	if a.now.Sub(a.lease.getLastRequestTime(a.directory.revision)) < maxDirectoryAge {
		a.unreported.removeSessions(probed)
	}
}

// exchangeIndirectReports sends this node's report, and applies those in the other nodes' records.
func (a *Agent) exchangeIndirectReports() {
	if a.uptime < a.unreported.nextReportAt {
		return
	}
	a.unreported.nextReportAt = a.uptime + indirectReportInterval
	maps.DeleteFunc(a.endedSessions, func(_ waitingSession, report endedSessionReport) bool { return a.uptime >= report.expiresAt })
	for _, node := range slices.SortedFunc(maps.Values(a.directory.nodes), compareIncarnation) {
		var rooms []WaitingRoom
		// A node that does not renew its lease cannot withdraw its report either.
		if node.WaitingSessions != "" && !node.hasLapsed && json.Unmarshal([]byte(node.WaitingSessions), &rooms) == nil {
			a.deliverWaitingRooms(rooms)
			a.applyClaimRequests(rooms)
		}
	}
	a.sendIndirectReport()
}

func (a *Agent) sendIndirectReport() {
	maps.DeleteFunc(a.unreported.periods, func(session waitingSession, _ waitingPeriod) bool { return a.running[session.room] != nil })
	a.unreported.encoded = ""
	rooms := a.unreported.takeReport(a.uptime, func(name string) bool { return a.directory.getOwner(name).Epoch != 0 })
	if published := slices.Concat(rooms, a.listClaimRequests(), a.canceledJoins.listPublished(a.uptime)); len(published) > 0 {
		encoded, _ := json.Marshal(published) // Strings, numbers and hashes always encode.
		a.unreported.encoded = string(encoded)
	}
	if len(rooms) == 0 {
		return
	}
	for _, node := range slices.SortedFunc(maps.Values(a.directory.nodes), compareIncarnation) {
		if !a.isSelf(node) && a.degraded {
			a.emit(SendWaitingReport{Target: node.Node, Report: WaitingReport{Waiting: rooms}})
		}
	}
}

// handleWaitingReport passes a report on by both ways that this node may have: the store, and a call to the owner.
func (a *Agent) handleWaitingReport(report WaitingReport) {
	a.refuseEndedSessions(report.Ended)
	a.deliverWaitingRooms(report.Waiting)
	if report.Relayed {
		return
	}
	owners := []store.Node{a.self}
	for _, waiting := range report.Waiting {
		if entry := a.directory.getOwner(waiting.Room); entry.Epoch != 0 && !slices.Contains(owners, entry.Owner) {
			owners = append(owners, entry.Owner)
			a.emit(SendWaitingReport{Target: entry.Owner, Report: WaitingReport{Waiting: report.Waiting, Relayed: true}})
		}
		// A degraded node cannot write its record, and would send the sessions back to their reporter.
		if !a.degraded {
			for _, hash := range waiting.Sessions {
				a.unreported.addSession(a.uptime-indirectReportDelay, waitingSession{waiting.Room, hash})
			}
		}
	}
}

// deliverWaitingRooms suspends the expiry of sessions whose node is unknown, and therefore cannot take the room.
func (a *Agent) deliverWaitingRooms(rooms []WaitingRoom) {
	a.handleProbe(Probe{Draining: true, Waiting: rooms})
}
