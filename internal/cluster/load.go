package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

const (
	// participantLoad is the estimated load of an idle session. That of a subscription is 1.
	participantLoad = 2
	// newRoomLoad stands for a room whose size is still unknown.
	newRoomLoad     = 50
	significantLoad = planner.SignificantLoad
)

// UsageSample is the Input that a driver delivers in every capacity.SampleInterval.
type UsageSample struct {
	// Uptime is the time since the counters of Node were 0.
	Uptime time.Duration
	Node   capacity.NodeSample
	Rooms  map[ReplicaID]capacity.Traffic
}

func (input UsageSample) applyTo(a *Agent) {
	if !a.load.recordSample(input) {
		return
	}
	for _, running := range a.listLargestRooms(func(running *runningRoom) bool { return running.load >= significantLoad }) {
		if a.standbys.spreadStandby(running) {
			a.sendStatus(running)
		}
	}
}

// loadTracker measures the load of the node's rooms and its capacity, and paces its joins.
type loadTracker struct {
	*view
	standbys *standbyChooser

	// runningLoad and participantCount are sums over the running rooms. pendingLoad is that of the claims in flight.
	runningLoad, pendingLoad int64
	participantCount         int
	meter                    *capacity.Meter
	joins                    capacity.JoinPacer
	// sampledAt is the last UsageSample.Uptime.
	sampledAt time.Duration
	shedding  sheddingHistory
}

func newLoadTracker(shared *view, standbys *standbyChooser) *loadTracker {
	limits := capacity.Limits{Capacity: shared.config.Capacity, LinkPacketRate: shared.config.LinkPacketRate, LinkBitrate: shared.config.LinkBitrate}
	return &loadTracker{view: shared, standbys: standbys, meter: capacity.NewMeter(limits), joins: capacity.NewJoinPacer()}
}

func (l *loadTracker) getLoad() int64            { return l.runningLoad }
func (l *loadTracker) getExpectedLoad() int64    { return l.runningLoad + l.pendingLoad }
func (l *loadTracker) getExcessLoad() int64      { return l.meter.GetExcessLoad(l.runningLoad) }
func (l *loadTracker) getCapacity() int64        { return l.meter.GetCapacity() }
func (l *loadTracker) getParticipantCount() int  { return l.participantCount }
func (l *loadTracker) isMeasured() bool          { return l.meter.HasSample() }
func (l *loadTracker) isLinkLimited() bool       { return l.meter.IsLinkLimited() }
func (l *loadTracker) addPendingLoad(load int64) { l.pendingLoad += load }

// isSaturated reports whether the node must start no room.
func (l *loadTracker) isSaturated() bool {
	return l.meter.IsSaturated(l.getExpectedLoad()) || l.joins.IsBacklogged(l.now)
}

func (l *loadTracker) reserveJoin(joiner capacity.Joiner) (admissionTime time.Time, isReserved bool) {
	return l.joins.ReserveJoin(l.now, joiner)
}

func (l *loadTracker) recordSample(sample UsageSample) (isRecorded bool) {
	elapsed := sample.Uptime - l.sampledAt
	// A ticker that was late fires twice in quick succession.
	if elapsed < capacity.SampleInterval/2 {
		return false
	}
	l.sampledAt = sample.Uptime
	l.shedding.recordSample(sample.Node.Traffic.ShedPackets)
	for name, local := range l.replicas {
		current, isSampled := sample.Rooms[local.id]
		if running := l.running[name]; isSampled && running != nil {
			running.isMeasured = true
			l.setRoomLoad(running, capacity.UpdateRoomLoad(running.load, capacity.RoomSample{
				Previous: local.traffic, Current: current, Elapsed: elapsed,
				ParticipantCount: running.size.ParticipantCount, SubscriptionCount: running.size.SubscriptionCount,
			}))
		}
		local.traffic = current
	}
	l.meter.RecordSample(sample.Node, elapsed, l.runningLoad)
	l.joins.SetLimit(l.now, l.meter.GetJoinLimit(l.runningLoad))
	return true
}

// EstimateLoad returns the load of a room whose traffic has not been measured yet.
func EstimateLoad(size replica.Size) int64 {
	return int64(size.SubscriptionCount + participantLoad*size.ParticipantCount)
}

func (a *Agent) handleRoomSize(running *runningRoom, size replica.Size) {
	if size == running.size {
		return
	}
	a.load.setRoomSize(running, size)
	if !running.isMeasured {
		a.load.setRoomLoad(running, EstimateLoad(size))
	}
	if a.standbys.spreadStandby(running) {
		a.sendStatus(running)
	}
}

func (l *loadTracker) setRoomSize(running *runningRoom, size replica.Size) {
	l.participantCount += size.ParticipantCount - running.size.ParticipantCount
	if running.size.RelayURL == "" {
		running.relayedSince = l.uptime
	}
	running.size = size
}

func (l *loadTracker) setRoomLoad(running *runningRoom, load int64) {
	l.runningLoad += load - running.load
	l.standbys.addToShare(running.standbyURL, load-running.load)
	running.load = load
}

// predictRoomLoad returns the load that the room name will add to this node.
func (l *loadTracker) predictRoomLoad(name string) int64 {
	switch local := l.replicas[name]; {
	case l.running[name] != nil:
		return 0
	case local != nil && local.fedLoad > 0:
		return local.fedLoad
	default:
		return newRoomLoad
	}
}

// describeSelf includes the load of the claims in flight.
func (l *loadTracker) describeSelf() planner.Node {
	return planner.Node{
		ID: l.self.Incarnation, Load: l.getExpectedLoad(), Capacity: l.meter.GetCapacity(), ConfiguredCapacity: l.config.Capacity,
		IsHealthy: !l.overloaded && !l.isStalling(),
	}
}

// describeTakeover returns what the planner needs to decide this node's claim of the room name.
func (l *loadTracker) describeTakeover(name string) planner.Takeover {
	owner, local := l.directory.nodes[l.directory.getOwner(name).Owner.Incarnation], l.replicas[name]
	return planner.Takeover{
		Room: name, Load: l.predictRoomLoad(name), IsMeasured: local != nil && local.fedLoad > 0,
		Self:              l.describeSelf(),
		IsOwnerOverloaded: owner != nil && owner.Overloaded, IsLatenessCommon: l.isLatenessCommon,
	}
}
