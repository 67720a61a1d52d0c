package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// participantLoad is the estimated load of an idle session. That of a subscription is 1.
	participantLoad = 2
	// newRoomLoad stands for a room whose size is still unknown.
	newRoomLoad     = 50
	significantLoad = planner.SignificantLoad

	// Every node watches every record, so the deliveries grow with the square of the node count. A node writes its record
	// at most once per recordInterval, and once per minorChangeInterval while its load is within minorLoadChange of
	// the published one, or its measured load within maxLoadJitter.
	recordInterval      = time.Second
	minorChangeInterval = 30 * time.Second
	minorLoadChange     = 0.05
	maxLoadJitter       = newRoomLoad / 2
)

// UsageSample is the Input that a driver delivers in every capacity.SampleInterval.
type UsageSample struct {
	// Uptime is the time since the counters of Node were 0.
	Uptime time.Duration
	Node   capacity.NodeSample
	Rooms  map[ReplicaID]capacity.Traffic
}

func (input UsageSample) applyTo(a *Agent) {
	elapsed := input.Uptime - a.sampledAt
	// A ticker that was late fires twice in quick succession.
	if elapsed < capacity.SampleInterval/2 {
		return
	}
	a.sampledAt = input.Uptime
	for name, local := range a.replicas {
		current, isSampled := input.Rooms[local.id]
		if running := a.running[name]; isSampled && running != nil {
			running.isMeasured = true
			a.setRoomLoad(running, capacity.UpdateRoomLoad(running.load, capacity.RoomSample{
				Previous: local.traffic, Current: current, Elapsed: elapsed,
				ParticipantCount: running.size.ParticipantCount, SubscriptionCount: running.size.SubscriptionCount,
			}))
		}
		local.traffic = current
	}
	a.meter.RecordSample(input.Node, elapsed, a.load)
	a.joins.SetLimit(a.now, a.meter.GetJoinLimit(a.load))
	for _, running := range a.listLargestRooms(func(running *runningRoom) bool { return running.load >= significantLoad }) {
		if a.spreadStandby(running) {
			a.sendStatus(running)
		}
	}
}

// EstimateLoad returns the load of a room whose traffic has not been measured yet.
func EstimateLoad(size replica.Size) int64 {
	return int64(size.SubscriptionCount + participantLoad*size.ParticipantCount)
}

func (a *Agent) handleRoomSize(running *runningRoom, size replica.Size) {
	if size == running.size {
		return
	}
	a.setRoomSize(running, size)
	if !running.isMeasured {
		a.setRoomLoad(running, EstimateLoad(size))
	}
	if a.spreadStandby(running) {
		a.sendStatus(running)
	}
}

func (a *Agent) setRoomSize(running *runningRoom, size replica.Size) {
	a.participantCount += size.ParticipantCount - running.size.ParticipantCount
	running.size = size
	a.relays.recordRoomSize(a.uptime, running.id.Name, size)
}

func (a *Agent) setRoomLoad(running *runningRoom, load int64) {
	a.load += load - running.load
	a.addToShare(running.standbyURL, load-running.load)
	running.load = load
}

// setPendingLoad counts load for a claim of route that is in flight. A load of 0 ends that.
func (a *Agent) setPendingLoad(route *route, load int64) {
	a.pendingLoad += load - route.pendingLoad
	route.pendingLoad = load
}

// predictRoomLoad returns the load that the room name will add to this node.
func (a *Agent) predictRoomLoad(name string) int64 {
	switch local := a.replicas[name]; {
	case a.running[name] != nil:
		return 0
	case local != nil && local.fedLoad > 0:
		return local.fedLoad
	default:
		return newRoomLoad
	}
}

func (a *Agent) buildRecord() store.NodeRecord {
	record := store.NodeRecord{
		Node: a.self, Version: a.config.Version, Draining: a.isDraining,
		Load: a.load + a.pendingLoad, Capacity: a.meter.GetCapacity(), Overloaded: a.overloaded, Stalling: a.isStalling(),
		ConfiguredCapacity: a.config.Capacity, LinkLimited: a.meter.IsLinkLimited(), Host: a.config.Host, Zone: a.config.Zone, Region: a.config.Region,
		Quorum: a.directory.quorum, WaitingSessions: a.reports.encoded, ReadsReports: true, MediaAddresses: a.relays.ownAddresses,
		KnownSweepRevision: a.directory.sweepRevision, PeerSocket: a.config.PeerSocket, HasFormerNodes: len(a.former.nodes) > 0,
	}
	if a.isDraining {
		record.DrainingRoomCount = a.Status().Rooms
	}
	return record
}

// publishRecord writes the node's record if the stored one is outdated, or was removed by a sweep
// while the node was paused.
func (a *Agent) publishRecord() {
	// An outdated quorum would prevent the confirmation of moderation if this node failed now. The rooms that a
	// stall has just moved are protected from the next one only once the other nodes know of it.
	if a.directory.quorum > a.writtenRecord.Quorum || a.isStalling() && !a.writtenRecord.Stalling {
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
	isJitter := a.meter.HasSample() && loadChange < maxLoadJitter && stored.Load > 0 && current.Load > 0
	isMinor := float64(loadChange) < minorLoadChange*float64(stored.Load) || isJitter
	if isMinor && a.uptime-a.recordWrittenAt < minorChangeInterval {
		current.Load = stored.Load
	}
	return current != stored.NodeRecord || current.Quorum != a.writtenRecord.Quorum
}
