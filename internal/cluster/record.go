package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// Every node watches every record, so the deliveries grow with the square of the node count. A node writes its record
	// at most once per recordInterval, and once per half to whole minorChangeInterval while its load is within minorLoadChange of
	// the published one, or its measured load within maxLoadJitter.
	recordInterval      = time.Second
	minorChangeInterval = 40 * time.Second
	minorLoadChange     = 0.05
	maxLoadJitter       = newRoomLoad / 2
)

// registrar keeps the node's record in the store current.
type registrar struct {
	*view
	load        *loadTracker
	buildRecord func() store.NodeRecord

	write poll
	// writtenRecord is that of the last write, which started at recordWrittenAt.
	writtenRecord   store.NodeRecord
	recordWrittenAt time.Duration
}

// expediteWrite lets the next change of the record ignore recordInterval.
func (r *registrar) expediteWrite() { r.write.nextAt = 0 }
func (r *registrar) finishWrite()   { r.write.finish() }

func (r *registrar) hasPublishedDraining() bool { return r.writtenRecord.Draining }

func (a *Agent) buildRecord() store.NodeRecord {
	record := store.NodeRecord{
		Node: a.self, Version: a.config.Version, Draining: a.isDraining,
		Load: a.load.getExpectedLoad(), Capacity: a.load.getCapacity(), Overloaded: a.overloaded, Stalling: a.isStalling(),
		ConfiguredCapacity: a.config.Capacity, LinkLimited: a.load.isLinkLimited(), Host: a.config.Host, Zone: a.config.Zone, Region: a.config.Region,
		Quorum: a.directory.quorum, WaitingSessions: a.reporter.getPublished(), ReadsReports: true, MediaAddresses: a.mediaAddresses,
		KnownSweepRevision: a.directory.sweepRevision, PeerSocket: a.config.PeerSocket, HasFormerNodes: len(a.confirmer.getFormerNodes()) > 0,
	}
	if a.isDraining {
		record.DrainingRoomCount = a.Status().Rooms
	}
	return record
}

// publishRecord writes the node's record if the stored one is outdated, or was removed by a sweep
// while the node was paused.
func (r *registrar) publishRecord() {
	// An outdated quorum would prevent the confirmation of moderation if this node failed now. The rooms that a
	// stall has just moved are protected from the next one only once the other nodes know of it.
	if r.directory.quorum > r.writtenRecord.Quorum || r.isStalling() && !r.writtenRecord.Stalling {
		r.expediteWrite()
	}
	if r.isRecordOutdated() && r.write.tryStart(r.uptime, recordInterval) {
		r.writtenRecord, r.recordWrittenAt = r.buildRecord(), r.uptime
		r.emit(PutNode{Record: r.writtenRecord})
	}
}

func (r *registrar) isRecordOutdated() bool {
	stored, current := r.directory.nodes[r.self.Incarnation], r.buildRecord()
	if stored == nil {
		return true
	}
	loadChange := max(current.Load-stored.Load, stored.Load-current.Load)
	isJitter := r.load.isMeasured() && loadChange < maxLoadJitter && stored.Load > 0 && current.Load > 0
	isMinor := float64(loadChange) < minorLoadChange*float64(stored.Load) || isJitter
	// Nodes that have started together would otherwise keep writing in the same second.
	offset := time.Duration(placement.Hash(r.self.Incarnation) % uint64(minorChangeInterval/2))
	if isMinor && r.uptime-r.recordWrittenAt < minorChangeInterval-offset {
		current.Load = stored.Load
	}
	return current != stored.NodeRecord || current.Quorum != r.writtenRecord.Quorum
}

// getQuorum returns the number of votes that this node needs. Other nodes rely on the value in its record, so a
// lower value applies only once the store has it.
func (r *registrar) getQuorum() int {
	quorum := max(r.directory.quorum, r.writtenRecord.Quorum)
	if stored := r.directory.findKnownNode(r.self.Incarnation); stored != nil {
		quorum = max(quorum, stored.Quorum)
	}
	return int(max(quorum, 1))
}
