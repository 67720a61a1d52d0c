package sim

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

// socketBufferCapacity is how many heartbeats wait for a paused node. Later ones are dropped.
const socketBufferCapacity = 64

var verdictNames = map[health.Verdict]string{
	health.Silent: "silent", health.Refused: "refused", health.Stuttering: "stuttering",
	health.Recovered: "recovered", health.Heard: "heard", health.Unheard: "unheard", health.Measured: "measured",
}

// monitor does what package heartbeat does for one incarnation. Its steps do not count toward a
// pendingFault, which would otherwise rarely fall between two effects.
type monitor struct {
	node      *node
	detector  *health.Detector
	startTime time.Time
	// received is the socket's buffer. Within a region a datagram takes no time, but waits for the next step.
	received []health.Heartbeat
}

func (n *node) startMonitor() {
	n.monitor = &monitor{node: n, detector: health.NewDetector(n.self.Incarnation), startTime: n.readClock()}
	if !n.simulation.blocksHeartbeats {
		n.simulation.schedule(n.simulation.drawDuration(time.Millisecond, health.Interval), n.monitor.runInterval)
	}
}

func (m *monitor) runInterval() {
	n := m.node
	if n.dead {
		return
	}
	n.simulation.schedule(time.Duration(float64(health.Interval)/n.clockRate), m.runInterval)
	if n.pauses > 0 {
		return
	}
	now := n.readClock().Sub(m.startTime)
	for _, event := range m.detector.Step(now, m.received) {
		m.reportEvent(event)
	}
	for _, lateness := range m.detector.PollLateness() {
		n.sendToAgent(cluster.NodeLate(lateness))
	}
	m.received = m.received[:0]
	heartbeat, receivers := m.detector.BuildHeartbeat()
	// The model has too few packets for a health.MediaSilenceDetector.
	heartbeat.Timestamp, heartbeat.IsMediaSilent = now, n.host.clientPartitions > 0
	for _, member := range receivers {
		switch target := n.simulation.findHost(member.PeerURL); {
		case n.host.dropsHeartbeats() || target.dropsHeartbeats() || n.host.isPartitionedFrom(target):
		case target.node.dead:
			m.detector.RecordRefusal(member.Incarnation)
		case target.region == n.host.region:
			target.node.monitor.receiveHeartbeat(heartbeat)
		default:
			n.simulation.schedule(n.simulation.regions.getDelay(n.host.region, target.region), func() { target.node.monitor.receiveHeartbeat(heartbeat) })
		}
	}
}

func (m *monitor) receiveHeartbeat(heartbeat health.Heartbeat) {
	if len(m.received) < socketBufferCapacity {
		m.received = append(m.received, heartbeat)
	}
}

func (h *host) dropsHeartbeats() bool {
	return h.peerPartitions+h.heartbeatPartitions > 0
}

func (m *monitor) reportEvent(event health.Event) {
	sim, verdict := m.node.simulation, verdictNames[event.Verdict]
	sim.logf("%s finds %s %s", m.node.self.Incarnation, event.Incarnation, verdict)
	sim.counts["suspicion: "+verdict]++
	m.node.sendToAgent(cluster.ConvertHealthEvent(event))
}

// suspectNode makes some of the other nodes suspect the fault's node, whatever its state.
func (f fault) suspectNode() {
	incarnation := f.host.node.self.Incarnation
	for _, other := range f.hosts {
		if n := other.node; other != f.host && f.random.IntN(4) != 0 {
			n.sendToAgent(cluster.NodeSuspected{Incarnation: incarnation, HasCrashed: f.random.IntN(4) == 0})
			f.schedule(f.duration, func() { n.sendToAgent(cluster.NodeRecovered{Incarnation: incarnation}) })
		}
	}
}
