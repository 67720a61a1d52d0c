package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// routeRetryDelay follows a store operation that failed or changed nothing.
const routeRetryDelay = 100 * time.Millisecond

// router answers the Hellos that reach this node, and carries out its reads and claims of owner records.
type router struct {
	*view
	host      routerHost
	load      *loadTracker
	reporter  *reporter
	takeovers *takeovers
	voter     *voter

	routes   map[string]*route
	failures map[string]roomFailure
	// changedRooms have a new Hello, claim or result. heldCount is the number of Hellos after the last full pass, at fullPassAt.
	changedRooms map[string]bool
	heldCount    int
	fullPassAt   time.Duration
	// relays is the value of replica.Attach.Relays.
	relays []replica.Relay
}

type routerHost interface {
	placeRoom(name string, join replica.Attach) (store.Node, *protocol.Error)
	placeRoomElsewhere(name string, join replica.Attach) (target store.Node, isFound bool)
	mergeOwnerships(ownerships ...store.Ownership)
	startRoom(name string, claim store.ClaimResult, previous ownerEntry)
}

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

// getRoute returns the route of room for a change.
func (r *router) getRoute(room string) *route {
	r.changedRooms[room] = true
	if r.routes[room] == nil {
		r.routes[room] = &route{room: room}
	}
	return r.routes[room]
}

func (r *router) isIdle() bool { return len(r.routes) == 0 }

func (r *router) hasRoute(room string) bool { return r.routes[room] != nil }

func (r *router) hasOperation(room string) bool {
	return r.hasRoute(room) && r.routes[room].operation.inFlight
}

// appendRoomsWithOperations appends the rooms that have a read or a claim in flight.
func (r *router) appendRoomsWithOperations(names []string) []string {
	for name := range r.routes {
		if r.hasOperation(name) {
			names = append(names, name)
		}
	}
	return names
}

// requestClaim makes claim once, unless its room has another epoch by then.
func (r *router) requestClaim(claim *store.Claim) {
	r.getRoute(claim.Room).requestedClaim = claim
}

// requestPlannedClaim is requestClaim after a wait for the links of the room's replica. It counts the room's load meanwhile.
func (r *router) requestPlannedClaim(claim *store.Claim) {
	route := r.getRoute(claim.Room)
	r.setPendingLoad(route, r.load.predictRoomLoad(claim.Room))
	route.requestedClaim, route.negotiationDeadline = claim, r.uptime+negotiationWaitTimeout
}

// advanceRoutes reports whether it has visited all routes. While many Hellos wait, it does that only twice per TickInterval,
// and otherwise visits those that have changed, so that they do not delay every input.
func (r *router) advanceRoutes() (isFullPass bool) {
	names := maps.Keys(r.changedRooms)
	if isFullPass = r.heldCount <= maxBulkCost || r.uptime-r.fullPassAt >= TickInterval/2; isFullPass {
		names, r.heldCount, r.fullPassAt = maps.Keys(r.routes), 0, r.uptime
	}
	for _, name := range slices.Sorted(names) {
		route := r.routes[name]
		if r.advanceRoute(route); isFullPass {
			r.heldCount += len(route.hellos)
		}
	}
	clear(r.changedRooms)
	return isFullPass
}

func (r *router) advanceRoute(route *route) {
	name := route.room
	var needs routeNeeds
	route.hellos = slices.DeleteFunc(route.hellos, func(held *heldHello) bool {
		return r.routeHello(name, held, &needs) || !r.keepHolding(held)
	})
	if route.operation.inFlight || r.uptime < route.operation.nextAt {
		return
	}
	if !r.isAwaitingNegotiation(route) {
		r.takeRequestedClaim(route, &needs)
	}
	switch {
	case needs.claim != nil && r.canClaim(r.directory.getOwner(name)) && !r.leases.HasOutage(r.now):
		r.setPendingLoad(route, r.load.predictRoomLoad(name))
		r.startOperation(route, Claim{Claim: *needs.claim})
	case needs.read:
		r.startOperation(route, GetOwnership{Room: name})
	case len(route.hellos) == 0 && route.requestedClaim == nil:
		r.setPendingLoad(route, 0)
		delete(r.routes, name)
	}
}

// isAwaitingNegotiation reports whether a handover would make publishers switch before every subscriber is ready.
func (r *router) isAwaitingNegotiation(route *route) bool {
	local := r.replicas[route.room]
	if r.uptime >= route.negotiationDeadline || local == nil || local.claimReason != "" {
		return false
	}
	// A client may have reported a link to an earlier replica on this node as ready.
	return local.report.IsNegotiating || local.report.HasSingleLinkClient
}

// takeRequestedClaim claims only from an owner that the directory has, because that becomes a predecessor.
// A sender that is ahead of the directory repeats its request.
func (r *router) takeRequestedClaim(route *route, needs *routeNeeds) {
	switch requested, epoch := route.requestedClaim, r.directory.getOwner(route.room).Epoch; {
	case requested == nil:
	case requested.PreviousEpoch == epoch:
		needs.claim = requested
	case requested.PreviousEpoch > epoch:
		needs.read = true
	}
	route.requestedClaim = nil
}

func (r *router) startOperation(route *route, effect Effect) {
	route.operation.inFlight, route.operationEntry = true, r.directory.getOwner(route.room)
	for _, held := range route.hellos {
		held.verifying = true
	}
	r.emit(effect)
}

// finishOperation records the result of a read or a claim.
func (r *router) finishOperation(route *route, ownership store.Ownership, err error) {
	route.operation.finish()
	r.setPendingLoad(route, 0)
	if store.IsPermanent(err) {
		r.delayFailedRoom(route.room)
		return
	}
	if err != nil {
		route.operation.nextAt = r.uptime + routeRetryDelay
		return
	}
	for _, held := range route.hellos {
		held.verified = held.verifying
	}
	r.host.mergeOwnerships(ownership)
}

func (r *router) handleGetOwnershipResult(result GetOwnershipResult) {
	r.finishOperation(r.getRoute(result.Room), result.Ownership, result.Err)
}

// handleClaimResult needs no case for an unknown outcome. If the claim did commit, the record names
// this node for a room that it does not run, and it claims the room again as an orphan.
func (r *router) handleClaimResult(result ClaimResult) {
	route := r.getRoute(result.Room)
	r.finishOperation(route, result.Result.Ownership, result.Err)
	switch {
	case result.Err != nil:
	case result.Result.Claimed:
		r.host.startRoom(result.Room, result.Result, route.operationEntry)
	case result.Result.Ownership.Epoch == route.operationEntry.Epoch:
		// The owner renewed its lease after it was read.
		route.operation.nextAt = r.uptime + routeRetryDelay
	}
}

// setPendingLoad counts load for a claim of route that is in flight. A load of 0 ends that.
func (r *router) setPendingLoad(route *route, load int64) {
	r.load.addPendingLoad(load - route.pendingLoad)
	route.pendingLoad = load
}

// canClaim reports whether the node's drain, if any, allows a claim of the room in entry. A node that
// stays must recover its own orphans, because no other node takes them while its lease is renewed. An activated
// standby already carries the media.
func (r *router) canClaim(entry ownerEntry) bool {
	return !r.isDraining || r.isActivated(entry.Room) || entry.Owner == r.self && !r.isExiting
}
