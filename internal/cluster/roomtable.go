package cluster

import (
	"cmp"
	"maps"
	"slices"
)

// roomTable has the node's replicas, by the name of their room. Only the Agent adds and removes them.
type roomTable struct {
	running map[string]*runningRoom
	// pendingReplicas are those of replicas that advanceReplicas must visit.
	replicas, pendingReplicas map[string]*localReplica
}

// findRunning returns the room if it runs under the epoch of id.
func (t *roomTable) findRunning(id RoomID) *runningRoom {
	if running := t.running[id.Name]; running != nil && running.id == id {
		return running
	}
	return nil
}

func (t *roomTable) listRunning() []*runningRoom {
	rooms := make([]*runningRoom, 0, len(t.running))
	for _, name := range slices.Sorted(maps.Keys(t.running)) {
		rooms = append(rooms, t.running[name])
	}
	return rooms
}

// listLargestRooms returns the running rooms that match, in descending order of load.
func (t *roomTable) listLargestRooms(matches func(*runningRoom) bool) (rooms []*runningRoom) {
	for _, running := range t.running {
		if matches(running) {
			rooms = append(rooms, running)
		}
	}
	slices.SortFunc(rooms, func(x, y *runningRoom) int {
		return cmp.Or(cmp.Compare(y.load, x.load), cmp.Compare(x.id.Name, y.id.Name))
	})
	return rooms
}

// findReplica returns nil if the replica id has been stopped.
func (t *roomTable) findReplica(id ReplicaID) *localReplica {
	if local := t.replicas[id.Room]; local != nil && local.id == id {
		return local
	}
	return nil
}

// isStandby reports whether the room's current owner has named this node.
func (t *roomTable) isStandby(name string) bool {
	return t.replicas[name] != nil && t.replicas[name].number != 0
}

// isActivated reports whether the room's replica forwards as a standby that has yet to claim.
func (t *roomTable) isActivated(name string) bool {
	return t.replicas[name] != nil && t.replicas[name].claimReason != ""
}

// listRetiringRooms returns the replicas that may forward under an outdated state.
func (t *roomTable) listRetiringRooms() (rooms []RoomID) {
	for _, name := range slices.Sorted(maps.Keys(t.pendingReplicas)) {
		if local := t.replicas[name]; !local.deadline.IsZero() {
			rooms = append(rooms, RoomID{Name: name, Epoch: local.report.Position.Epoch})
		}
	}
	return rooms
}

// countRetiringReplicas counts the replicas that this node has handed over, and that packets may still reach.
func (t *roomTable) countRetiringReplicas() (count int) {
	for _, local := range t.pendingReplicas {
		if local.isRetiring && local.hasForwarded {
			count++
		}
	}
	return count
}
