package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// faultModel derives from the faults and the records when a room or a client could not be served. It judges nothing.
type faultModel struct {
	room *room
	// unstable is when the owner may have been unable to commit.
	unstable intervalSet
	// deadlineResets are the periods after which the deadline of a restore starts again. quorumLosses are
	// such periods too, unless the restore needs no store.
	deadlineResets, quorumLosses intervalSet
	// losslessHandovers are the periods whose outages permit no packet loss.
	losslessHandovers []interval
	// recordOwners sets these: the first welcomed connection of each epoch, and the changes of owner, each with its recovery time.
	epochOwners map[int64]*connection
	moves       intervalSet
}

// newFaultModel also sets the outages of each client of r. countExemption gets the reason of each handover that may lose packets.
func newFaultModel(r *room, countExemption func(Exemption)) *faultModel {
	m := &faultModel{room: r}
	for _, c := range r.clients {
		if c.hasJoined() {
			m.findOutages(c)
		}
	}
	m.unstable = m.findUnstablePeriods()
	m.deadlineResets, m.quorumLosses = m.findDeadlineResets()
	m.losslessHandovers = m.findLosslessHandovers(countExemption)
	return m
}

func (m *faultModel) recordOwners(epochOwners map[int64]*connection) {
	m.epochOwners = epochOwners
	m.moves = m.findMoves()
}

// findOutages sets the outage sets of a client that has joined.
func (m *faultModel) findOutages(c *client) {
	var offline []interval
	for _, fault := range m.room.faults {
		if fault.Client != c.number {
			continue
		}
		offline = append(offline, interval{fault.Start, fault.End})
		if fault.Action != history.PartitionClient && !history.IsSlowdown(fault.Action) {
			c.disconnected = mergeIntervals(append(c.disconnected, interval{fault.Start, fault.End})...)
		}
	}
	reconnecting := c.findReconnectingStates()
	reconnects, rebuilds := m.findReconnects(c, reconnecting)
	nodeFaults := m.findNodeFaults(c, func(history.Fault) bool { return true })
	c.offline = mergeIntervals(offline...)
	c.signalingOutages = mergeIntervals(slices.Concat(offline, nodeFaults, reconnects)...)
	c.outages = mergeIntervals(slices.Concat(c.signalingOutages, rebuilds, reconnecting)...)
	unplannedFaults := m.findNodeFaults(c, func(fault history.Fault) bool { return !history.IsPlannedRestart(fault.Action) })
	activated, replicaOutages := m.findActivatedPeriods(c)
	replicaOutages = slices.Concat(replicaOutages, offline, reconnecting, m.findLostVotes())
	c.mediaOutages = mergeIntervals(slices.Concat(c.outages.subtract(activated), replicaOutages)...)
	c.interruptions = mergeIntervals(slices.Concat(mergeIntervals(slices.Concat(unplannedFaults, reconnects, rebuilds)...).subtract(activated), replicaOutages)...)
}

// findLostVotes returns the store outages during which two nodes had a fault, if the run's settings allow for that.
// A node that has restarted still counts as absent until the store has recorded that.
func (m *faultModel) findLostVotes() (periods intervalSet) {
	if !m.room.run.Settings.MayLoseVotes {
		return nil
	}
	for i, first := range m.room.faults {
		for _, second := range m.room.faults[:i] {
			if first.Node != "" && second.Node != "" && first.Node != second.Node {
				periods = append(periods, addRecoveryTime(first.Start, first.End).intersect(addRecoveryTime(second.Start, second.End)))
			}
		}
	}
	return mergeIntervals(periods...).intersect(mergeIntervals(m.findStoreOutages()...).expand(observationMargin)...)
}

// findActivatedPeriods returns when c used a replica without an attachment to it, and the parts of that time
// in which the replica could not serve it.
func (m *faultModel) findActivatedPeriods(c *client) (activated, outages intervalSet) {
	end := never
	for _, selected := range slices.Backward(c.selections) {
		if period := (interval{selected.record.Time, end}); selected.attachment == nil {
			activated = append(activated, period)
			// The publishers switch one by one, so even an activation without a fault is an outage of no duration.
			outages = append(outages, interval{period.start, period.start})
			outages = append(outages, period.subtract(m.findLinkedPeriods(selected.transport))...)
		}
		end = selected.record.Time
	}
	return mergeIntervals(activated...), outages
}

// findLinkedPeriods returns when t had an open connection to a node without a fault.
func (m *faultModel) findLinkedPeriods(t *transport) (periods intervalSet) {
	for _, link := range t.links {
		periods = append(periods, interval{link.joinedAt, min(link.leftAt, getTime(link.closed))}.subtract(m.findFaultsOfNode(link.getNode().Name))...)
	}
	return mergeIntervals(periods...)
}

func (m *faultModel) findFaultsOfNode(name string) intervalSet {
	var periods []interval
	for _, fault := range m.room.faults {
		if fault.Node == name {
			periods = append(periods, interval{fault.Start, fault.End})
		}
	}
	return mergeIntervals(periods...)
}

// findReconnectingStates returns the periods in which the SDK reported "reconnecting".
func (c *client) findReconnectingStates() intervalSet {
	var periods []interval
	end := never
	for _, record := range slices.Backward(c.states) {
		switch record.State {
		case history.StateConnected:
			end = record.Time
		case history.StateReconnecting:
			periods = append(periods, interval{record.Time, end})
		}
	}
	return mergeIntervals(periods...)
}

// findReconnects returns the periods from the loss of each attachment to the next one. An attachment
// is lost when its socket closes, it is demoted, any client sees a later epoch, or the next one's hello is sent.
func (m *faultModel) findReconnects(c *client, reconnecting intervalSet) (reconnects, rebuilds []interval) {
	for i, previous := range c.attachments {
		lost := max(previous.attached.Time, min(getTime(previous.closed), getTime(previous.demoted), getTime(m.room.findLaterEpoch(previous.getEpoch()))))
		if i+1 == len(c.attachments) {
			if lost != never {
				reconnects = append(reconnects, interval{lost, never})
			}
			break
		}
		next := c.attachments[i+1]
		period := interval{min(lost, next.getStart()), next.attached.Time}
		next.reconnectStart = period.start
		for _, state := range reconnecting {
			if state.overlaps(period) {
				next.reconnectStart = min(next.reconnectStart, state.start)
			}
		}
		if next.isRebuildOf(previous) {
			rebuilds = append(rebuilds, period)
		} else {
			reconnects = append(reconnects, period)
		}
	}
	return reconnects, rebuilds
}

// findNodeFaults returns the periods in which the node of c had a fault that matches.
func (m *faultModel) findNodeFaults(c *client, matches func(history.Fault) bool) []interval {
	var periods []interval
	end := never
	for _, attachment := range slices.Backward(c.attachments) {
		attached := interval{attachment.attached.Time, end}
		for _, fault := range m.room.faults {
			period := attached.intersect(interval{fault.Start, fault.End})
			if fault.Node == attachment.getWelcome().Node.Name && period.duration() >= 0 && matches(fault) {
				periods = append(periods, period)
			}
		}
		end = attached.start
	}
	return periods
}

// findStoreOutages returns the periods in which a fault may have kept the store from committing: its start and
// its quorum losses, each with settleTimeout for an election.
func (m *faultModel) findStoreOutages() (periods []interval) {
	for _, fault := range m.room.faults {
		if fault.StoreMember == "" {
			continue
		}
		for _, loss := range m.findQuorumLosses(fault) {
			periods = append(periods, interval{loss.start, min(fault.End, loss.end+settleTimeout)})
		}
	}
	return periods
}

// findQuorumLosses returns the start of a member's fault, and the parts of it in which the other members may have
// formed no quorum. A member may need settleTimeout after its own fault to catch up.
func (m *faultModel) findQuorumLosses(fault history.Fault) intervalSet {
	absencesByMember := map[string][]interval{}
	for _, other := range m.room.faults {
		if other.StoreMember != "" && other.StoreMember != fault.StoreMember {
			absencesByMember[other.StoreMember] = append(absencesByMember[other.StoreMember], interval{other.Start, other.End + settleTimeout})
		}
	}
	// periodsByCount[n] is when at least n other members were absent.
	toleratedCount := max(m.room.run.Settings.StoreMemberCount-1, 0) / 2
	periodsByCount := make([]intervalSet, toleratedCount+1)
	periodsByCount[0] = intervalSet{{fault.Start, fault.End}}
	for _, absences := range absencesByMember {
		for count := toleratedCount; count > 0; count-- {
			periodsByCount[count] = mergeIntervals(slices.Concat(periodsByCount[count], periodsByCount[count-1].intersect(absences...))...)
		}
	}
	return append(periodsByCount[toleratedCount], interval{fault.Start, fault.Start})
}

// findUnstablePeriods returns the store outages, the faults of the room's nodes, the changes of owner
// and the parts of any fault of the cluster in which an owner said that it could not commit.
func (m *faultModel) findUnstablePeriods() intervalSet {
	periods := append(m.findStoreOutages(), m.findOwnerFaults()...)
	for _, record := range m.room.epochRises {
		periods = append(periods, interval{record.Time, record.Time})
	}
	clusterFaults := m.findFaultPeriods(func(fault history.Fault) bool { return fault.Client == 0 })
	for _, c := range m.room.clients {
		periods = append(periods, clusterFaults.intersect(m.findDegradedPeriods(c)...)...)
	}
	return mergeIntervals(periods...)
}

// findOwnerFaults returns the periods in which the room's owner had a fault.
func (m *faultModel) findOwnerFaults() intervalSet {
	var periods []interval
	for _, c := range m.room.clients {
		for _, attachment := range c.attachments {
			owned := interval{attachment.attached.Time, getTime(m.room.findLaterEpoch(attachment.getEpoch()))}
			for _, fault := range m.room.faults {
				if fault.Node == attachment.getWelcome().Node.Name {
					periods = append(periods, owned.intersect(interval{fault.Start, fault.End}))
				}
			}
		}
	}
	return mergeIntervals(periods...)
}

func (m *faultModel) findDegradedPeriods(c *client) []interval {
	var periods []interval
	end := c.end
	for _, record := range slices.Backward(c.received) {
		switch message := record.Received; {
		case message.Heartbeat == nil:
		case message.Heartbeat.Degraded || message.Heartbeat.CannotCommit:
			periods = append(periods, interval{record.Time, min(end, getTime(m.room.findLaterEpoch(message.Epoch)))})
		default:
			end = record.Time
		}
	}
	return periods
}

// findAbsences returns the periods after its join in which c certainly sent nothing.
func (m *faultModel) findAbsences(c *client) intervalSet {
	absences := slices.Clone(c.disconnected)
	if c.closed != nil {
		absences = append(absences, interval{c.closed.Time, never})
	}
	if c.getEndCode() == protocol.CodeLeaveTimeout {
		absences = append(absences, interval{c.ended.Time, never})
	}
	return mergeIntervals(absences...).intersect(interval{c.attachments[0].attached.Time, m.room.audit.Time})
}

// hasOtherClientUntil reports whether another client of the same log was in the room from before the end of c until the given time.
func (c *client) hasOtherClientUntil(until history.Time) bool {
	return slices.ContainsFunc(c.log.clients, func(other *client) bool {
		return other != c && other.getLifetime().contains(interval{c.findOutageStart(c.end), until}) && !other.outages.contains(interval{until, until})
	})
}

// hasOtherClient reports whether another client of the same log was connected throughout period.
func (c *client) hasOtherClient(period interval) bool {
	return c.hasOtherClientSince(period.start, period)
}

// hasOtherClientSince is hasOtherClient for a client that had joined by the earlier time since.
func (c *client) hasOtherClientSince(since history.Time, period interval) bool {
	return slices.ContainsFunc(c.log.clients, func(other *client) bool {
		return other != c && other.getLifetime().contains(interval{since, period.end}) && !other.outages.overlaps(period)
	})
}
