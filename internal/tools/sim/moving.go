package sim

import (
	"hash/fnv"
	"io"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
)

// The mirror between engines is modeled without index grants, which have their own simulator. Every standby of an epoch gets
// the owner's transports, late and with gaps, so the replicas and clients meet more stale copies than an engine would offer.
const (
	mirrorInterval = 100 * time.Millisecond
	maxMirrorDelay = 30 * time.Millisecond
	ssrcBlockSize  = 1 << 17
)

// RunWithMovingTransport is Run for a cluster whose transports move. In a fifth of the seeds, some of the clients or one of
// the nodes lack that capability.
func RunWithMovingTransport(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, func(sim *simulation, phase time.Duration) time.Duration {
		sim.moving = &movingSettings{hasOldClients: seed%10 == 1, hasOldNode: seed%10 == 2, moveCounts: map[string]uint32{}}
		return sim.scheduleEvents(phase)
	})
}

type movingSettings struct {
	hasOldClients, hasOldNode bool
	// moveCounts has the highest table.Move.MoveCount of each ufrag.
	moveCounts map[string]uint32
}

func (m *movingSettings) includesClient(index int) bool {
	return m != nil && (!m.hasOldClients || index%3 != 2)
}

func (m *movingSettings) includesNode(n *node) bool {
	return m != nil && (!m.hasOldNode || n.host != n.simulation.hosts[1])
}

// roomMirror is the part of a replica's engine that concerns the moving transport.
type roomMirror struct {
	// inheritables is the last list that the replica has been given.
	inheritables []table.Inheritable
	// standby is the last replica to which this one has mirrored in epoch. lostEpoch is that in which a standby has died.
	standby          *runningRoom
	epoch, lostEpoch int64
	// activeAt is the last tick with an activation.
	activeAt time.Duration
}

// standbyPath is a transport's path to the standby.
type standbyPath struct {
	clientstate.CheckStandbyPath
	isAnswered bool
}

func (r *runningRoom) startMirror() {
	sim := r.node.simulation
	if !sim.moving.includesNode(r.node) {
		return
	}
	r.node.startTicker(mirrorInterval, func() bool {
		if r.report.IsOwner {
			r.sendMirror()
			r.requestGrants()
		}
		r.reportContinuedTransports()
		return !r.stopped
	})
}

func (r *runningRoom) sendMirror() {
	sim, epoch := r.node.simulation, r.report.Position.Epoch
	for _, host := range sim.hosts {
		standby := host.node.findRoom(r.id.Room)
		if standby == nil || standby == r || standby.stopped || standby.report.Position.Epoch != epoch || !sim.moving.includesNode(host.node) ||
			!host.isRunning() || r.node.host.isPartitionedFrom(host) {
			continue
		}
		r.mirror.standby, r.mirror.epoch = standby, epoch
		var inheritables []table.Inheritable
		for _, entry := range r.table.Transports {
			if entry.MayMove && !entry.IsReplaced {
				id := fnv.New32()
				_, _ = io.WriteString(id, entry.LocalUfrag)
				inheritables = append(inheritables, table.Inheritable{
					ID: uint64(id.Sum32()) + 1, Epoch: epoch, FirstSSRC: uint32(epoch) * ssrcBlockSize, Signaling: entry.Signaling,
				})
			}
		}
		sim.schedule(sim.drawDuration(0, maxMirrorDelay), func() { standby.node.execute(func() { standby.receiveMirror(inheritables) }) })
	}
}

func (r *runningRoom) receiveMirror(inheritables []table.Inheritable) {
	isEqual := func(a, b table.Inheritable) bool {
		return a.ID == b.ID && a.Epoch == b.Epoch && slices.Equal(a.Signaling, b.Signaling)
	}
	if r.table.Activation == (table.Activation{}) && !slices.EqualFunc(inheritables, r.mirror.inheritables, isEqual) {
		r.mirror.inheritables = inheritables
		r.deliver(replica.Inheritables{Transports: inheritables})
	}
}

// requestGrants asks for a claim after a standby's death, and now and then for a new SSRC and a vote.
func (r *runningRoom) requestGrants() {
	sim, m := r.node.simulation, &r.mirror
	if m.standby != nil && m.standby.node.dead {
		m.standby, m.lostEpoch = nil, m.epoch
	}
	for _, entry := range r.table.Transports {
		request := replica.GrantRequest{TransportID: entry.ID, NeedsClaim: m.lostEpoch == r.report.Position.Epoch}
		if entry.Inherits != 0 && entry.Vote == 0 {
			request.Ballot = 2*entry.MoveCount + 1
		} else if entry.Vote != 0 {
			sim.counts["vote checked"]++
		}
		if len(entry.Downlinks) > 0 && sim.oracle.mayChangePresence && !sim.quiet && sim.random.IntN(50) == 0 {
			sim.counts["new SSRC requested"]++
			request.SSRCs = []uint32{entry.Downlinks[0].SSRC}
		}
		if entry.MayMove && (request.NeedsClaim || request.Ballot != 0 || request.SSRCs != nil) {
			r.deliver(request)
		}
	}
}

// reportContinuedTransports reports the transports of a deactivated replica that another one has continued.
func (r *runningRoom) reportContinuedTransports() {
	sim := r.node.simulation
	if r.table.Activation != (table.Activation{}) {
		r.mirror.activeAt = sim.now
	}
	for _, entry := range r.table.Transports {
		if sim.now-r.mirror.activeAt >= time.Second && !entry.IsPassive && entry.MayMove && sim.moving.moveCounts[entry.LocalUfrag] > entry.MoveCount {
			sim.counts["transport forfeited"]++
			r.deliver(replica.GrantRequest{TransportID: entry.ID, HasFailed: true})
		}
	}
}

// checkMovedTable checks what the engine relies on.
func (r *runningRoom) checkMovedTable(next table.Table) {
	for _, entry := range next.Transports {
		index := slices.IndexFunc(r.table.Transports, func(previous table.Transport) bool { return previous.ID == entry.ID })
		if entry.IsPassive && len(entry.Uplinks)+len(entry.Downlinks) > 0 {
			failf("passive transport %d of %s has streams", entry.ID, r.node.self.Incarnation)
		}
		if moving := r.node.simulation.moving; entry.MoveCount > 0 && !entry.IsPassive {
			moving.moveCounts[entry.LocalUfrag] = max(moving.moveCounts[entry.LocalUfrag], entry.MoveCount)
		}
		if index < 0 || !entry.MayMove || r.table.Transports[index].IsPassive {
			continue
		}
		previous := r.table.Transports[index]
		if previous.Group != entry.Group && len(previous.Uplinks)+len(previous.Downlinks) > 0 {
			failf("transport %d of %s has changed its group while it had streams", entry.ID, r.node.self.Incarnation)
		}
	}
	if next.Activation != (table.Activation{}) {
		r.mirror.inheritables = nil
	}
}

func (c *client) executeMoveEffect(effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.CheckStandbyPath:
		if path := c.findPath(effect.TransportID); path != nil {
			path.standby = standbyPath{CheckStandbyPath: effect}
		}
	case clientstate.MoveTransport:
		c.simulation.logf("%s moves transport %d to %s", c, effect.TransportID, effect.Node.Name)
		c.simulation.counts["transport moved"]++
		path := c.findPath(effect.TransportID)
		path.Node, path.Remote.Candidates, path.standby = effect.Node, effect.Candidates, standbyPath{}
	}
}

// appendStandbyChange reports whether the standby answers on path, and follows one that has begun to send.
func (c *client) appendStandbyChange(inputs []clientstate.Input, path *mediaPath) []clientstate.Input {
	s := &path.standby
	if len(s.Candidates) == 0 {
		return inputs
	}
	probe := *path
	probe.Node, probe.Remote.Candidates = s.Node, s.Candidates
	host, isAnswered := c.simulation.hosts[simenv.GetNodeIndex(s.Candidates[0])], false
	if running := host.node.findRoom(c.claims.Room); running != nil && host.isRunning() && c.findMediaRoute(&probe, host) != nil {
		index := slices.IndexFunc(running.table.Transports, path.matchesEntry)
		if isAnswered = index >= 0; isAnswered && !running.table.Transports[index].IsPassive && running.table.Transports[index].Inherits != 0 && c.index%2 == 0 {
			c.simulation.counts["transport moved by its media"]++
			*path = probe
			path.standby = standbyPath{}
			return append(inputs, clientstate.TransportMoved{TransportID: path.TransportID, URL: path.Node.URL})
		}
	}
	if isAnswered != s.isAnswered {
		s.isAnswered = isAnswered
		inputs = append(inputs, clientstate.StandbyPathChanged{TransportID: path.TransportID, URL: s.Node.URL, IsAnswered: isAnswered})
	}
	return inputs
}

// findSuccessor returns the standby that has inherited path before its client has noticed. It asks for what the client sends meanwhile.
func (c *client) findSuccessor(path *mediaPath) (*runningRoom, *table.Transport) {
	if len(path.standby.Candidates) > 0 {
		if running := c.simulation.findHost(path.standby.Node.URL).node.findRoom(c.claims.Room); running != nil {
			if entry := path.findEntry(running.table); entry != nil && entry.Inherits != 0 {
				return running, entry
			}
		}
	}
	return c.findServerEnd(path)
}
