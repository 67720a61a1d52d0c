package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// routeRetryDelay follows a store operation that failed or changed nothing.
const routeRetryDelay = 100 * time.Millisecond

// route is the work in progress for one room: the Hellos that wait, and at most one store operation.
type route struct {
	room   string
	hellos []*heldHello
	// requestedClaim is a claim that needs no Hello.
	requestedClaim *store.Claim
	// negotiationDeadline ends the wait of a handover for the links of the room's replica.
	negotiationDeadline time.Duration
	operation           poll
	// operationEntry is what the directory had when the operation started.
	operationEntry ownerEntry
	// pendingLoad is the predicted load of the room while a handover or a claim is in progress.
	pendingLoad int64
}

// routeNeeds collects what the held Hellos of a room wait for.
type routeNeeds struct {
	read  bool
	claim *store.Claim
}

func (a *Agent) getRoute(room string) *route {
	if a.routes[room] == nil {
		a.routes[room] = &route{room: room}
	}
	return a.routes[room]
}

func (a *Agent) advanceRoutes() {
	for _, name := range slices.Sorted(maps.Keys(a.routes)) {
		route := a.routes[name]
		var needs routeNeeds
		route.hellos = slices.DeleteFunc(route.hellos, func(held *heldHello) bool {
			return a.routeHello(name, held, &needs) || !a.keepHolding(held)
		})
		if route.operation.inFlight || a.uptime < route.operation.nextAt {
			continue
		}
		if !a.isAwaitingNegotiation(route) {
			a.takeRequestedClaim(route, &needs)
		}
		switch {
		case needs.claim != nil && a.canClaim(a.directory.getOwner(name)) && !a.leases.HasOutage(a.now):
			a.setPendingLoad(route, a.predictRoomLoad(name))
			a.startOperation(route, Claim{Claim: *needs.claim})
		case needs.read:
			a.startOperation(route, GetOwnership{Room: name})
		case len(route.hellos) == 0 && route.requestedClaim == nil:
			a.setPendingLoad(route, 0)
			delete(a.routes, name)
		}
	}
}

// isAwaitingNegotiation reports whether a handover would make publishers switch before every subscriber is ready.
func (a *Agent) isAwaitingNegotiation(route *route) bool {
	local := a.replicas[route.room]
	if a.uptime >= route.negotiationDeadline || local == nil || local.claimReason != "" {
		return false
	}
	// A client may have reported a link to an earlier replica on this node as ready.
	return local.report.IsNegotiating || local.report.HasSingleLinkClient
}

// takeRequestedClaim claims only from an owner that the directory has, because that becomes a predecessor.
// A sender that is ahead of the directory repeats its request.
func (a *Agent) takeRequestedClaim(route *route, needs *routeNeeds) {
	switch requested, epoch := route.requestedClaim, a.directory.getOwner(route.room).Epoch; {
	case requested == nil:
	case requested.PreviousEpoch == epoch:
		needs.claim = requested
	case requested.PreviousEpoch > epoch:
		needs.read = true
	}
	route.requestedClaim = nil
}

func (a *Agent) startOperation(route *route, effect Effect) {
	route.operation.inFlight, route.operationEntry = true, a.directory.getOwner(route.room)
	for _, held := range route.hellos {
		held.verifying = true
	}
	a.emit(effect)
}

// finishOperation records the result of a read or a claim.
func (a *Agent) finishOperation(route *route, ownership store.Ownership, err error) {
	route.operation.finish()
	a.setPendingLoad(route, 0)
	if store.IsPermanent(err) {
		a.delayFailedRoom(route.room)
		return
	}
	if err != nil {
		route.operation.nextAt = a.uptime + routeRetryDelay
		return
	}
	for _, held := range route.hellos {
		held.verified = held.verifying
	}
	a.mergeOwnerships(ownership)
}

func (a *Agent) handleGetOwnershipResult(result GetOwnershipResult) {
	a.finishOperation(a.routes[result.Room], result.Ownership, result.Err)
}

// handleClaimResult needs no case for an unknown outcome. If the claim did commit, the record names
// this node for a room that it does not run, and it claims the room again as an orphan.
func (a *Agent) handleClaimResult(result ClaimResult) {
	route := a.routes[result.Room]
	a.finishOperation(route, result.Result.Ownership, result.Err)
	switch {
	case result.Err != nil:
	case result.Result.Claimed:
		a.startRoom(result.Room, result.Result, route.operationEntry)
	case result.Result.Ownership.Epoch == route.operationEntry.Epoch:
		// The owner renewed its lease after it was read.
		route.operation.nextAt = a.uptime + routeRetryDelay
	}
}

func (a *Agent) buildClaim(previous RoomID, reason store.ClaimReason, lapse *store.Lapse) *store.Claim {
	return &store.Claim{
		Room: previous.Name, PreviousEpoch: previous.Epoch, Lapse: lapse, Owner: a.self, Reason: reason,
		HomeRegion: a.directory.getOwner(previous.Name).HomeRegion,
	}
}
