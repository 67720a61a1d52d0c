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

// reporter tells owners of the sessions that wait here, and the rooms of this node of those that wait elsewhere.
type reporter struct {
	*view

	unreported unreportedSessions
	// canceledJoins are refused if they arrive late.
	canceledJoins canceledJoins
	nextReportAt  time.Duration
	write, read   poll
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

func newReporter(shared *view) *reporter {
	return &reporter{
		view: shared, unreported: unreportedSessions{}, published: map[string][]WaitingRoom{},
		canceledJoins: canceledJoins{published: map[string]*publishedCancellation{}},
	}
}

// addSession takes a session whose client has reached this node.
func (r *reporter) addSession(session waitingSession) { r.unreported.addSession(r.uptime, session) }

func (r *reporter) isCanceledJoin(held *heldHello) bool { return r.canceledJoins.containsHello(held) }

// getPeerWithStore returns a node whose recent vote has shown that it has the store.
func (r *reporter) getPeerWithStore() (peer store.Node, isKnown bool) {
	return r.knownIntermediary, r.uptime < r.knownIntermediaryUntil
}

// getPublished returns the value of store.NodeRecord.WaitingSessions.
func (r *reporter) getPublished() string { return r.encoded }

// defersExpiry returns the value of replica.Status.AwaitsReports. updateDeferral reports whether that has changed.
func (r *reporter) defersExpiry() bool   { return r.notices.defersExpiry }
func (r *reporter) updateDeferral() bool { return r.notices.updateDeferral(r.uptime) }

func (r *reporter) recordPublished(result WatchResult) {
	r.canceledJoins.recordPublished(r.uptime, result.published)
	for _, record := range result.Update.Nodes {
		delete(r.published, record.Incarnation)
	}
	maps.Copy(r.published, result.published)
}

func (r *reporter) publishRooms(rooms []WaitingRoom) {
	r.encoded = ""
	if len(rooms) > 0 {
		encoded, _ := json.Marshal(rooms) // Strings, numbers and hashes always encode.
		r.encoded = string(encoded)
	}
}

func (r *reporter) recordExchange(result ExchangeResult) {
	if result.Outcome == ProbeAlive && result.Reply.HasStore {
		r.knownIntermediary, r.knownIntermediaryUntil = result.Request.Target, r.uptime+knownIntermediaryLifetime
	}
}

// selectIntermediaries returns the next few of peers, in turn. A peer that is known to have the store replaces one of them.
func (r *reporter) selectIntermediaries(peers []*nodeEntry) (intermediaries []store.Node) {
	if r.uptime < r.knownIntermediaryUntil {
		intermediaries = append(intermediaries, r.knownIntermediary)
	}
	roundCount := max(int(r.config.ResumeWindow/2/reportInterval), 1)
	for range min(max(minIntermediaryCount, (len(peers)+roundCount-1)/roundCount)-len(intermediaries), len(peers)) {
		if r.intermediaryIndex = (r.intermediaryIndex + 1) % len(peers); !slices.Contains(intermediaries, peers[r.intermediaryIndex].Node) {
			intermediaries = append(intermediaries, peers[r.intermediaryIndex].Node)
		}
	}
	return intermediaries
}

func (PutReportsResult) applyTo(a *Agent)        { a.reporter.finishWrite() }
func (input TakeReportsResult) applyTo(a *Agent) { a.reporter.finishRead(input) }
func (input WaitingReport) applyTo(a *Agent)     { a.reporter.handleReport(input) }

func (r *reporter) finishWrite() { r.write.finish() }

func (r *reporter) finishRead(input TakeReportsResult) {
	if r.read.finish(); input.Err == nil {
		r.readAt = r.uptime
		r.deliverWaitingRooms(input.Waiting, true)
	}
}

// handleReport keeps only the newest report of each session, for the next reportInterval.
func (r *reporter) handleReport(input WaitingReport) {
	r.deliverWaitingRooms(input.Waiting, true)
	for _, incarnation := range input.SilentOwners {
		if r.directory.nodes[incarnation] != nil && incarnation != r.self.Incarnation {
			r.notices.recordReceived(incarnation)
		}
	}
	for _, waiting := range input.Waiting {
		if !input.Relayed && r.directory.getOwner(waiting.Room).Epoch != 0 {
			r.unreported.addPeerSessions(r.uptime, waiting)
		}
	}
}

// recordAnsweredProbe ends the indirect reports of the sessions in probed, if the probed node is known to own their rooms.
func (r *reporter) recordAnsweredProbe(probed []WaitingRoom) {
	if r.isDirectoryCurrent() {
		r.unreported.removeSessions(probed)
	}
}

// lateHandshakeHold is how long after a late handshake its client may need for its next attempt.
const lateHandshakeHold = 3 * time.Second

// LateHandshake tells that a client's TLS handshake has waited for CPU time. The node cannot know whose session it resumes.
type LateHandshake struct{}

func (LateHandshake) applyTo(a *Agent) { a.reporter.recordLateHandshake() }

func (r *reporter) recordLateHandshake() { r.handshakesLateUntil = r.uptime + lateHandshakeHold }

// mayMissClients reports whether a client may wait in an unread report or in a handshake.
func (r *reporter) mayMissClients() bool {
	return r.uptime < r.handshakesLateUntil || r.mayHaveUnreadReports()
}

// mayHaveUnreadReports includes the watch, which delivers the reports of the previous release.
func (r *reporter) mayHaveUnreadReports() bool {
	return r.uptime-r.readAt >= maxReportLag || r.directory.revision < r.leases.GetRevisionAt(r.uptime-maxReportLag)
}

// exchangeReports sends this node's reports, and reads those for it. listSuspects is takeovers.listSuspects.
func (r *reporter) exchangeReports(listSuspects func() map[string]bool) {
	if r.read.tryStart(r.uptime, reportInterval) {
		r.emit(TakeReports{Recipient: r.self.Incarnation})
	}
	if r.uptime < r.nextReportAt {
		return
	}
	r.nextReportAt = r.uptime + reportInterval
	for _, incarnation := range slices.Sorted(maps.Keys(r.published)) {
		// A node that does not renew its lease cannot withdraw its report either.
		if node := r.directory.nodes[incarnation]; node == nil {
			delete(r.published, incarnation)
		} else if !node.hasLapsed {
			r.deliverWaitingRooms(r.published[incarnation], true)
		}
	}
	maps.DeleteFunc(r.unreported, func(session waitingSession, _ waitingPeriod) bool { return r.running[session.room] != nil })
	r.notices.isDue = r.notices.isDue || r.unreported.hasNewLocalSession(r.uptime)
	rooms, localRooms := r.unreported.takeReport(r.uptime, func(name string) bool { return r.directory.getOwner(name).Epoch != 0 })
	reports := r.directory.groupByOwner(rooms)
	r.notices.addReceived(reports, r.directory.nodes)
	if delete(reports, r.self.Incarnation); r.isDirectoryCurrent() {
		r.notices.isDue = false
	} else {
		r.sendReports(reports, localRooms, listSuspects())
	}
	r.writeReports(reports)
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
func (r *reporter) sendReports(reports map[string][]WaitingRoom, localRooms []WaitingRoom, suspects map[string]bool) {
	for _, incarnation := range slices.Sorted(maps.Keys(reports)) {
		rooms := reports[incarnation]
		target := r.directory.getOwner(rooms[0].Room).Owner
		if node := r.directory.nodes[incarnation]; node != nil {
			target = node.Node
		}
		r.emit(SendWaitingReport{Target: target, Report: WaitingReport{Waiting: rooms, Relayed: true}})
	}
	if len(localRooms) == 0 {
		return
	}
	others := r.listOtherNodes()
	for _, intermediary := range r.selectIntermediaries(others) {
		r.emit(SendWaitingReport{Target: intermediary, Report: WaitingReport{Waiting: localRooms}})
	}
	if r.uptime < r.knownIntermediaryUntil || len(others) <= minIntermediaryCount {
		return
	}
	owners := slices.Collect(maps.Keys(r.directory.groupByOwner(localRooms)))
	if owners = r.notices.takeSilentOwners(r.uptime, owners, suspects); len(owners) > 0 {
		for _, node := range others {
			if !slices.Contains(owners, node.Incarnation) {
				r.emit(SendWaitingReport{Target: node.Node, Report: WaitingReport{SilentOwners: owners}})
			}
		}
	}
}

// writeReports writes reports to the store. Those for nodes of the previous release go into this node's record.
func (r *reporter) writeReports(reports map[string][]WaitingRoom) {
	var published []WaitingRoom
	for _, incarnation := range slices.Sorted(maps.Keys(reports)) {
		if node := r.directory.findKnownNode(incarnation); node != nil && !node.ReadsReports {
			// Every node would take a notice in a record for its own.
			published = append(published, slices.DeleteFunc(slices.Clone(reports[incarnation]), func(waiting WaitingRoom) bool { return waiting.IsNotice })...)
			delete(reports, incarnation)
		}
	}
	r.publishRooms(append(published, r.canceledJoins.listPublished(r.uptime)...))
	if len(reports) > 0 && !r.degraded && r.write.tryStart(r.uptime, 0) {
		r.emit(PutReports{Sender: r.self.Incarnation, Reports: reports})
	}
}

// deliverWaitingRooms suspends the expiry of the sessions in rooms. isIndirect is as in replica.Waiting.
func (r *reporter) deliverWaitingRooms(rooms []WaitingRoom, isIndirect bool) {
	for _, waiting := range rooms {
		if waiting.IsNotice {
			r.notices.recordDelivery(r.uptime, r.config.ResumeWindow)
		} else if r.running[waiting.Room] != nil {
			r.emit(SendToRoom{Room: waiting.Room, Input: replica.Waiting{Sessions: waiting.Sessions, IsIndirect: isIndirect}})
		}
	}
}
