package sim

import "github.com/wovenleaf/rsfu/internal/cluster"

// checkHedgedRooms asserts that each room has a replica, which the node's driver relies on. Hedged packets obey
// that replica's table and permit, which checkConfirmedRestrictions checks whether or not the replica is active.
func (n *node) checkHedgedRooms(effect cluster.HedgeAudio) {
	for _, name := range effect.Rooms {
		if n.findRoom(name) == nil {
			failf("%s hedges the audio of %s without a replica", n.self.Incarnation, name)
		}
	}
	if effect.Silence > 0 {
		n.simulation.counts["audio hedged"] += len(effect.Rooms)
	}
}
