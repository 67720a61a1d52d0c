package cluster

import "github.com/wovenleaf/rsfu/internal/store"

// ClaimRequest replaces the Handover of a relocation if the owner cannot call the target.
type ClaimRequest struct {
	// Incarnation is the node that is to claim the room, if that still has Epoch.
	Incarnation string `json:"incarnation"`
	Epoch       int64  `json:"epoch"`
}

// listClaimRequests returns the prepared relocations whose targets fail their feeds.
func (a *Agent) listClaimRequests() (rooms []WaitingRoom) {
	for _, running := range a.listLargestRooms(a.needsClaimRequest) {
		request := &ClaimRequest{Incarnation: running.handoverTarget.Incarnation, Epoch: running.id.Epoch}
		rooms = append(rooms, WaitingRoom{Room: running.id.Name, ClaimRequest: request})
	}
	return rooms
}

func (a *Agent) needsClaimRequest(running *runningRoom) bool {
	if running.handoverTarget == nil || a.uptime >= running.claimDeadline || a.moves[running.id.Name] != nil {
		return false
	}
	target := a.directory.nodes[running.handoverTarget.Incarnation]
	return target != nil && !a.acceptsFeeds(target)
}

// applyClaimRequests takes a report, which can be outdated, so a client must still wait here.
func (a *Agent) applyClaimRequests(rooms []WaitingRoom) {
	for _, waiting := range rooms {
		request, route := waiting.ClaimRequest, a.routes[waiting.Room]
		if request != nil && request.Incarnation == a.self.Incarnation && route != nil && len(route.hellos) > 0 {
			route.requestedClaim = a.buildClaim(RoomID{Name: waiting.Room, Epoch: request.Epoch}, store.ClaimUnreachable, nil)
		}
	}
}
