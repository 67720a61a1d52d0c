package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// participantLoad is the cost of an idle session. The unit of load is one subscription.
	participantLoad = 2
	// significantLoad is about a tenth of a core. A smaller imbalance justifies no move and no handshake.
	significantLoad = 500

	// Every node watches every record, so the deliveries grow with the square of the node count. A node
	// writes its record at most once per recordInterval, and once per minorChangeInterval while its
	// load is within minorLoadChange of the published one.
	recordInterval      = time.Second
	minorChangeInterval = 30 * time.Second
	minorLoadChange     = 0.03
)

// EstimateLoad returns the expected forwarding cost of a room.
func EstimateLoad(size replica.Size) int64 {
	return int64(size.SubscriptionCount + participantLoad*size.ParticipantCount)
}

func (a *Agent) handleRoomSize(running *runningRoom, size replica.Size) {
	if size == running.size {
		return
	}
	changesCandidates := size.HasClientWithoutMedia != running.size.HasClientWithoutMedia
	a.setRoomSize(running, size)
	if a.spreadStandby(running) || changesCandidates {
		a.sendStatus(running)
	}
}

func (a *Agent) setRoomSize(running *runningRoom, size replica.Size) {
	load := EstimateLoad(size)
	a.load += load - running.load
	a.addToShare(running.standbyURL, load-running.load)
	a.participantCount += size.ParticipantCount - running.size.ParticipantCount
	running.load, running.size = load, size
}

func (a *Agent) buildRecord() store.NodeRecord {
	record := store.NodeRecord{
		Node: a.self, Version: a.config.Version, Draining: a.drain.active,
		Load: a.load, Capacity: a.config.Capacity, Overloaded: a.overloaded, Stalling: a.isStalling(),
		Host: a.config.Host, Zone: a.config.Zone,
		Quorum: a.directory.quorum, WaitingSessions: a.reports.encoded, ReadsReports: true,
		KnownSweepRevision: a.directory.sweepRevision, PeerSocket: a.config.PeerSocket, HasFormerNodes: len(a.former.nodes) > 0,
	}
	if a.drain.active {
		record.DrainingRoomCount = a.Status().Rooms
	}
	return record
}

// publishRecord writes the node's record if the stored one is outdated, or was removed by a sweep
// while the node was paused.
func (a *Agent) publishRecord() {
	// An outdated quorum would prevent the confirmation of moderation if this node failed now.
	if a.directory.quorum > a.writtenRecord.Quorum {
		a.record.nextAt = 0
	}
	if a.isRecordOutdated() && a.record.tryStart(a.uptime, recordInterval) {
		a.writtenRecord, a.recordWrittenAt = a.buildRecord(), a.uptime
		a.emit(PutNode{Record: a.writtenRecord})
	}
}

func (a *Agent) isRecordOutdated() bool {
	stored, current := a.directory.nodes[a.self.Incarnation], a.buildRecord()
	if stored == nil {
		return true
	}
	loadChange := max(current.Load-stored.Load, stored.Load-current.Load)
	if float64(loadChange) < minorLoadChange*float64(stored.Load) && a.uptime-a.recordWrittenAt < minorChangeInterval {
		current.Load = stored.Load
	}
	return current != stored.NodeRecord || current.Quorum != a.writtenRecord.Quorum
}
