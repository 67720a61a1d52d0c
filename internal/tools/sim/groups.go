package sim

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// RunWithGroups is Run in a finalized cluster whose backend keeps assigning breakout groups.
func RunWithGroups(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, func(sim *simulation, phase time.Duration) time.Duration {
		sim.messages = &messageOracle{simulation: sim, finalizedAt: -maxFinalizationDelay}
		sim.repeatWithClient(time.Second, sim.assignGroups)
		sim.scheduleFaults(phase)
		return phase
	})
}

// assignGroups gives every identity of the room of c a random group.
func (sim *simulation) assignGroups(c *client) {
	state, groups := sim.oracle.getRoom(c.claims.Room).state, protocol.Groups{}
	if state.IsEmpty() {
		return
	}
	for _, participant := range state.Participants() {
		groups[participant.Identity] = drawItem(sim, []string{protocol.MainGroup, "red", "red", "blue", protocol.AllGroups})
	}
	sim.startModeration(c.claims.Room, room.Moderation{Action: room.ModerationReplaceGroups, Groups: groups.ListMembers()})
}

// assignment has the groups from the event at sequence on. The oracle derives it from the events, without package roster.
type assignment struct {
	sequence uint64
	groups   map[string]string
}

func (a assignment) allowsMedia(subscriber, publisher string) bool {
	from, to := cmp.Or(a.groups[publisher], "main"), cmp.Or(a.groups[subscriber], "main")
	return from == "*" || from == to || from == "main" && to == "*"
}

// recordAssignment handles a newly saved protocol.EventGroups.
func (h *roomHistory) recordAssignment(event protocol.Event) {
	if len(h.assignments) == 0 {
		h.assignments = []assignment{{}}
	}
	groups := maps.Collect(maps.All(h.assignments[len(h.assignments)-1].groups))
	for _, change := range event.GroupChanges {
		groups[change.Identity] = change.Group
	}
	h.assignments = append(h.assignments, assignment{event.Sequence, groups})
}

// checkConfirmedGroups requires for each downlink that the last confirmed assignment allows it, or a later one.
func (h *roomHistory) checkConfirmedGroups(running *runningRoom) {
	for len(h.assignments) > 1 && h.assignments[1].sequence <= h.confirmedSequence {
		h.assignments = h.assignments[1:]
	}
	if len(h.assignments) == 0 {
		return
	}
	for _, entry := range running.table.Transports {
		subscriber := running.node.connections[replica.ConnectionID(entry.ID)].client
		for _, downlink := range entry.Downlinks {
			_, publisher, isLive := h.state.FindTrack(downlink.TrackID)
			subscriber.simulation.counts["downlink checked against the groups"]++
			if isLive && !slices.ContainsFunc(h.assignments, func(a assignment) bool { return a.allowsMedia(subscriber.claims.Identity, publisher) }) {
				failf("transport of %s has track %s of %s, against the confirmed groups %+v", subscriber, downlink.TrackID, publisher, h.assignments[0])
			}
		}
	}
}
