package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// RoomSummary has the totals of one room, so that a report can select rooms by conditions that the history lacks.
type RoomSummary struct {
	Name string
	// RTT is the highest of its participants' history.ClientInfo.
	RTT          time.Duration
	Participants int
	PacketCounts
	// HasOwnerFault tells that a node had a fault while it owned the room.
	HasOwnerFault bool
	// MoveCount is the number of new epochs that its participants saw in the measured phase.
	MoveCount int
}

// Exposure identifies one participant and one fault of the node that served it.
type Exposure struct {
	Room string
	// ScheduledAt is that of the history.Fault, and RTT that of the participant's history.ClientInfo.
	ScheduledAt, RTT time.Duration
}

func (k *meter) newExposure(c *client, fault history.Fault) Exposure {
	return Exposure{Room: k.room.name, ScheduledAt: fault.ScheduledAt, RTT: c.RTT}
}

// measureImpact adds the RoomSummary and the exposures. It follows all checks.
func (k *meter) measureImpact() {
	m := &k.findings.result.Measurements
	summary := RoomSummary{
		Name: k.room.name, Participants: m.Participants, HasOwnerFault: len(k.faultModel.findOwnerFaults()) > 0,
		PacketCounts: PacketCounts{m.PacketsDelivered, m.PacketsLost, m.audioPacketsDelivered, m.audioPacketsLost},
	}
	for index, rise := range k.room.epochRises {
		if index > 0 && getShownEpoch(k.room.epochRises[index-1]) > 0 && k.room.measured.contains(interval{rise.Time, rise.Time}) {
			summary.MoveCount++
		}
	}
	for _, c := range k.room.clients {
		if c.hasJoined() && !c.Observer {
			summary.RTT = max(summary.RTT, c.RTT)
			k.addExposures(c)
		}
	}
	m.Rooms = append(m.Rooms, summary)
}

func (k *meter) addExposures(c *client) {
	for _, fault := range k.room.faults {
		index := c.findSelection(fault.Start)
		if index >= 0 && fault.Start < c.end && fault.Node == c.selections[index].getNode().Name && !c.offline.contains(interval{fault.Start, fault.Start}) {
			k.findings.result.Measurements.Exposures.add(fault.Action, k.newExposure(c, fault))
		}
	}
}
