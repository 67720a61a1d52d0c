package cluster

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A report of waiting sessions goes only to their owner, so its cost does not grow with the cluster. A node that has the
// store writes it under a key that only the owner reads. Any other node calls the owner, and a few intermediaries that do the same for it.
const (
	reportInterval = 500 * time.Millisecond
	// maxDirectoryAge is the age of the directory up to which this node relies on it to name a room's owner.
	maxDirectoryAge = 600 * time.Millisecond
	// maxReportLag is the time without a read of the reports, or the lag of the watch, from which no session expires.
	maxReportLag = 2 * time.Second
	// minIntermediaryCount is the number of intermediaries of one report, unless more are needed to try every node in half a resume window.
	minIntermediaryCount = 2
	// knownIntermediaryLifetime covers the time between two votes of one node.
	knownIntermediaryLifetime = permit.Duration
)

// WaitingReport is the Input with which a peer reports sessions outside a Probe.
type WaitingReport struct {
	Waiting []WaitingRoom `json:"waiting"`
	// Relayed tells that the report is addressed to the owner of its rooms. Any other one is passed on.
	Relayed bool `json:"relayed"`
	// SilentOwners makes the report a notice for these incarnations.
	SilentOwners []string `json:"silent_owners,omitempty"`
}

// SendWaitingReport is the Effect that calls a peer. The call may be lost.
type SendWaitingReport struct {
	Target store.Node
	Report WaitingReport
}

// PutReports is the Effect that writes Reports, which are indexed by the incarnation of their recipient.
type PutReports struct {
	Sender  string
	Reports map[string][]WaitingRoom
}

// PutReportsResult answers PutReports, whatever its outcome.
type PutReportsResult struct{}

// TakeReports is the Effect that reads and deletes the reports for Recipient.
type TakeReports struct{ Recipient string }

// TakeReportsResult answers TakeReports.
type TakeReportsResult struct {
	Waiting []WaitingRoom
	Err     error
}

func (SendWaitingReport) isEffect() {}
func (PutReports) isEffect()        {}
func (TakeReports) isEffect()       {}

// DecodeWatchUpdate returns the Input for update. A driver calls it outside the agent's goroutine, because a record of the
// previous release can have 500 kB of JSON.
func DecodeWatchUpdate(update store.Update) WatchResult {
	result := WatchResult{Update: update}
	for _, record := range update.Nodes {
		var rooms []WaitingRoom
		if record.WaitingSessions != "" && json.Unmarshal([]byte(record.WaitingSessions), &rooms) == nil {
			if result.published == nil {
				result.published = map[string][]WaitingRoom{}
			}
			result.published[record.Incarnation] = rooms
		}
	}
	return result
}

// reportState is the state of a node's reports, in both directions.
type reportState struct {
	nextReportAt time.Duration
	write, read  poll
	// readAt is the arrival of the last successful read.
	readAt time.Duration
	// handshakesLateUntil follows the last LateHandshake by lateHandshakeHold.
	handshakesLateUntil time.Duration
	// intermediaryIndex is the position of the next intermediary in this node's order of its peers.
	intermediaryIndex int
	// knownIntermediary is the last peer that has said that it has the store. It is the first intermediary until knownIntermediaryUntil.
	knownIntermediary      store.Node
	knownIntermediaryUntil time.Duration
	// published has the decoded store.NodeRecord.WaitingSessions of each node, and encoded is that of this one.
	published map[string][]WaitingRoom
	encoded   string
	notices   notices
}

func (r *reportState) recordPublished(result WatchResult) {
	for _, record := range result.Update.Nodes {
		delete(r.published, record.Incarnation)
	}
	maps.Copy(r.published, result.published)
}

func (r *reportState) publishRooms(rooms []WaitingRoom) {
	r.encoded = ""
	if len(rooms) > 0 {
		encoded, _ := json.Marshal(rooms) // Strings, numbers and hashes always encode.
		r.encoded = string(encoded)
	}
}

func (r *reportState) recordExchange(now time.Duration, result ExchangeResult) {
	if result.Outcome == ProbeAlive && result.Reply.HasStore {
		r.knownIntermediary, r.knownIntermediaryUntil = result.Request.Target, now+knownIntermediaryLifetime
	}
}

// selectIntermediaries returns the next few of peers, in turn. A peer that is known to have the store replaces one of them.
func (r *reportState) selectIntermediaries(now time.Duration, peers []*nodeEntry, resumeWindow time.Duration) (intermediaries []store.Node) {
	if now < r.knownIntermediaryUntil {
		intermediaries = append(intermediaries, r.knownIntermediary)
	}
	roundCount := max(int(resumeWindow/2/reportInterval), 1)
	for range min(max(minIntermediaryCount, (len(peers)+roundCount-1)/roundCount)-len(intermediaries), len(peers)) {
		if r.intermediaryIndex = (r.intermediaryIndex + 1) % len(peers); !slices.Contains(intermediaries, peers[r.intermediaryIndex].Node) {
			intermediaries = append(intermediaries, peers[r.intermediaryIndex].Node)
		}
	}
	return intermediaries
}

func (PutReportsResult) applyTo(a *Agent) { a.reports.write.finish() }

func (input TakeReportsResult) applyTo(a *Agent) {
	if a.reports.read.finish(); input.Err == nil {
		a.reports.readAt = a.uptime
		a.deliverWaitingRooms(input.Waiting, true)
	}
}

// applyTo keeps only the newest report of each session, for the next reportInterval.
func (input WaitingReport) applyTo(a *Agent) {
	a.deliverWaitingRooms(input.Waiting, true)
	for _, incarnation := range input.SilentOwners {
		if a.directory.nodes[incarnation] != nil && incarnation != a.self.Incarnation {
			a.reports.notices.recordReceived(incarnation)
		}
	}
	for _, waiting := range input.Waiting {
		if !input.Relayed && a.directory.getOwner(waiting.Room).Epoch != 0 {
			a.unreported.addPeerSessions(a.uptime, waiting)
		}
	}
}

// isDirectoryCurrent reports whether the store has recently confirmed the directory. Otherwise a node that it names as
// an owner may have lost the room long ago.
func (a *Agent) isDirectoryCurrent() bool {
	return a.now.Sub(a.leases.GetLastRequestTime(a.directory.revision)) < maxDirectoryAge+a.permit.GetStoreDelay()
}

// recordAnsweredProbe ends the indirect reports of the sessions in probed, if the probed node is known to own their rooms.
func (a *Agent) recordAnsweredProbe(probed []WaitingRoom) {
	if a.isDirectoryCurrent() {
		a.unreported.removeSessions(probed)
	}
}

// lateHandshakeHold is how long after a late handshake its client may need for its next attempt.
const lateHandshakeHold = 3 * time.Second

// LateHandshake tells that a client's TLS handshake has waited for CPU time. The node cannot know whose session it resumes.
type LateHandshake struct{}

func (LateHandshake) applyTo(a *Agent) { a.reports.handshakesLateUntil = a.uptime + lateHandshakeHold }

// mayMissClients reports whether a client may wait in an unread report or in a handshake.
func (a *Agent) mayMissClients() bool {
	return a.uptime < a.reports.handshakesLateUntil || a.mayHaveUnreadReports()
}

// mayHaveUnreadReports includes the watch, which delivers the reports of the previous release.
func (a *Agent) mayHaveUnreadReports() bool {
	return a.uptime-a.reports.readAt >= maxReportLag || a.directory.revision < a.leases.GetRevisionAt(a.uptime-maxReportLag)
}

// exchangeReports sends this node's reports, and reads those for it.
func (a *Agent) exchangeReports() {
	if a.reports.read.tryStart(a.uptime, reportInterval) {
		a.emit(TakeReports{Recipient: a.self.Incarnation})
	}
	if a.uptime < a.reports.nextReportAt {
		return
	}
	a.reports.nextReportAt = a.uptime + reportInterval
	for _, incarnation := range slices.Sorted(maps.Keys(a.reports.published)) {
		// A node that does not renew its lease cannot withdraw its report either.
		if node := a.directory.nodes[incarnation]; node == nil {
			delete(a.reports.published, incarnation)
		} else if !node.hasLapsed {
			a.deliverWaitingRooms(a.reports.published[incarnation], true)
		}
	}
	maps.DeleteFunc(a.unreported, func(session waitingSession, _ waitingPeriod) bool { return a.running[session.room] != nil })
	a.reports.notices.isDue = a.reports.notices.isDue || a.unreported.hasNewLocalSession(a.uptime)
	rooms, localRooms := a.unreported.takeReport(a.uptime, func(name string) bool { return a.directory.getOwner(name).Epoch != 0 })
	reports := a.directory.groupByOwner(rooms)
	a.reports.notices.addReceived(reports)
	if delete(reports, a.self.Incarnation); a.isDirectoryCurrent() {
		a.reports.notices.isDue = false
	} else {
		a.sendReports(reports, localRooms)
	}
	a.writeReports(reports)
}

// groupByOwner returns the rooms that have an owner, by its incarnation.
func (d *directory) groupByOwner(rooms []WaitingRoom) map[string][]WaitingRoom {
	reports := map[string][]WaitingRoom{}
	for _, waiting := range rooms {
		if entry := d.getOwner(waiting.Room); entry.Epoch != 0 {
			reports[entry.Owner.Incarnation] = append(reports[entry.Owner.Incarnation], waiting)
		}
	}
	return reports
}

// sendReports calls each owner with its part of reports, and the next intermediaries with localRooms.
func (a *Agent) sendReports(reports map[string][]WaitingRoom, localRooms []WaitingRoom) {
	for _, incarnation := range slices.Sorted(maps.Keys(reports)) {
		rooms := reports[incarnation]
		target := a.directory.getOwner(rooms[0].Room).Owner
		if node := a.directory.nodes[incarnation]; node != nil {
			target = node.Node
		}
		a.emit(SendWaitingReport{Target: target, Report: WaitingReport{Waiting: rooms, Relayed: true}})
	}
	if len(localRooms) == 0 {
		return
	}
	others := a.listOtherNodes()
	for _, intermediary := range a.reports.selectIntermediaries(a.uptime, others, a.config.ResumeWindow) {
		a.emit(SendWaitingReport{Target: intermediary, Report: WaitingReport{Waiting: localRooms}})
	}
	if a.uptime < a.reports.knownIntermediaryUntil || len(others) <= minIntermediaryCount {
		return
	}
	owners := slices.Collect(maps.Keys(a.directory.groupByOwner(localRooms)))
	if owners = a.reports.notices.takeSilentOwners(a.uptime, owners, a.suspects); len(owners) > 0 {
		for _, node := range others {
			if !slices.Contains(owners, node.Incarnation) {
				a.emit(SendWaitingReport{Target: node.Node, Report: WaitingReport{SilentOwners: owners}})
			}
		}
	}
}

// writeReports writes reports to the store. Those for nodes of the previous release go into this node's record.
func (a *Agent) writeReports(reports map[string][]WaitingRoom) {
	var published []WaitingRoom
	for _, incarnation := range slices.Sorted(maps.Keys(reports)) {
		if node := a.directory.findKnownNode(incarnation); node != nil && !node.ReadsReports {
			// Every node would take a notice in a record for its own.
			published = append(published, slices.DeleteFunc(slices.Clone(reports[incarnation]), func(waiting WaitingRoom) bool { return waiting.IsNotice })...)
			delete(reports, incarnation)
		}
	}
	a.reports.publishRooms(append(published, a.canceledJoins.listPublished(a.uptime)...))
	if len(reports) > 0 && !a.degraded && a.reports.write.tryStart(a.uptime, 0) {
		a.emit(PutReports{Sender: a.self.Incarnation, Reports: reports})
	}
}

// deliverWaitingRooms suspends the expiry of the sessions in rooms. isIndirect is as in replica.Waiting.
func (a *Agent) deliverWaitingRooms(rooms []WaitingRoom, isIndirect bool) {
	for _, waiting := range rooms {
		if waiting.IsNotice {
			a.reports.notices.recordDelivery(a.uptime, a.config.ResumeWindow)
		} else if a.running[waiting.Room] != nil {
			a.emit(SendToRoom{Room: waiting.Room, Input: replica.Waiting{Sessions: waiting.Sessions, IsIndirect: isIndirect}})
		}
	}
}
