package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/owner"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// holdTimeout is how long a Hello is held. It exceeds every wait of the ownership rules.
	holdTimeout = 5 * time.Second
	// routeRetryDelay follows a store operation that failed or changed nothing.
	routeRetryDelay = 100 * time.Millisecond
)

// route is the work in progress for one room: the Hellos that wait, and at most one store operation.
type route struct {
	room   string
	hellos []*heldHello
	// requestedClaim is a handover or an orphan claim, which needs no client.
	requestedClaim *store.Claim
	// handedOverEpoch is the epoch whose owner asked this node to claim.
	handedOverEpoch int64
	operation       poll
	// operationEntry is what the directory had when the operation started.
	operationEntry ownerEntry
}

type heldHello struct {
	owner.Attach
	secretHash                 room.SecretHash
	arrivedAt, nextHeartbeatAt time.Duration
	// verifying tells that a store operation started after the Hello arrived, and verified that it
	// finished: the directory is then at least as new as anything that the client has seen.
	verifying, verified bool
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

func (a *Agent) handleRoute(input Route) {
	if input.Attach.Hello.Standby != nil {
		a.admitStandby(input.Room, input.Attach)
		return
	}
	a.withdrawHello(input.Room, input.Attach.Connection)
	route := a.getRoute(input.Room)
	route.hellos = append(route.hellos, &heldHello{
		Attach: input.Attach, secretHash: room.HashSecret(input.Attach.Hello.Secret), arrivedAt: a.uptime,
	})
}

func (a *Agent) handleDisconnect(input Disconnect) {
	a.withdrawHello(input.Room, input.Connection)
	a.closeStandbys(input.Room, "socket closed", func(entry *standbyEntry) bool { return entry.Connection == input.Connection })
}

func (a *Agent) withdrawHello(name string, id owner.ConnectionID) {
	if route := a.routes[name]; route != nil {
		route.hellos = slices.DeleteFunc(route.hellos, func(held *heldHello) bool { return held.Connection == id })
	}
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
		a.takeRequestedClaim(route, &needs)
		switch {
		case needs.claim != nil && a.canClaim(a.directory.getOwner(name)):
			a.startOperation(route, Claim{Claim: *needs.claim})
		case needs.read:
			a.startOperation(route, GetOwnership{Room: name})
		case len(route.hellos) == 0:
			delete(a.routes, name)
		}
	}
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

// routeHello delivers, redirects or refuses held if it can, and otherwise adds to needs.
func (a *Agent) routeHello(name string, held *heldHello, needs *routeNeeds) (done bool) {
	entry := a.directory.getOwner(name)
	canCreate := held.Hello.Join != nil && held.Claims.ExpiresAt.After(a.now)
	switch {
	case !held.verified && (held.Hello.Epoch > entry.Epoch || entry.Epoch == 0 && !canCreate):
		needs.read = true
		return false
	case a.running[name] != nil:
		a.deliverHello(a.running[name], held.Attach)
	case entry.Epoch == 0 && canCreate:
		return a.routeFirstJoin(name, held, needs)
	case entry.Epoch == 0 && held.Hello.Join != nil:
		a.refuseHello(held, room.NewTokenExpiredError(held.Claims))
	case entry.Epoch == 0:
		a.refuseHello(held, protocol.Errorf(protocol.CodeSessionNotFound, "room does not exist"))
	case entry.Owner.URL != a.self.URL && !slices.Contains(held.Hello.Suspects, entry.Owner.Incarnation):
		a.replyToHello(held, buildRedirect(entry.Ownership))
	case !a.canClaim(entry):
		if !a.drain.exiting {
			a.addWaitingSession(entry.Ownership, held.secretHash)
		}
		a.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "node is draining"))
	default:
		if claim := a.decideTakeover(entry, held); claim != nil {
			needs.claim = claim
		}
		return false
	}
	return true
}

func (a *Agent) deliverHello(running *runningRoom, attach owner.Attach) {
	running.pinned = running.pinned || attach.Claims.Node == a.self.Name
	a.emit(SendToRoom{Room: running.id, Input: attach})
}

func (a *Agent) routeFirstJoin(name string, held *heldHello, needs *routeNeeds) (done bool) {
	switch target, err := a.placeRoom(name, held.Attach); {
	case err != nil:
		a.refuseHello(held, err)
	case target != a.self:
		a.replyToHello(held, buildRedirect(store.Ownership{Owner: target}))
	default:
		needs.claim = a.buildClaim(RoomID{Name: name}, store.ClaimCreate, nil)
		return false
	}
	return true
}

// keepHolding runs the timers of a Hello that cannot be answered yet.
func (a *Agent) keepHolding(held *heldHello) (holding bool) {
	if a.uptime-held.arrivedAt >= holdTimeout {
		a.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "room had no reachable owner for %s", holdTimeout))
		return false
	}
	if a.uptime >= held.nextHeartbeatAt {
		held.nextHeartbeatAt = a.uptime + protocol.HelloHeartbeatInterval
		a.replyToHello(held, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
	}
	return true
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
		a.startRoom(result.Room, result.Result, route.operationEntry, route.handedOverEpoch >= max(route.operationEntry.Epoch, 1))
	case result.Result.Ownership.Epoch == route.operationEntry.Epoch:
		// The owner renewed its lease after it was read.
		route.operation.nextAt = a.uptime + routeRetryDelay
	}
}

func (a *Agent) buildClaim(previous RoomID, reason store.ClaimReason, lapse *store.Lapse) *store.Claim {
	return &store.Claim{Room: previous.Name, PreviousEpoch: previous.Epoch, Lapse: lapse, Owner: a.self, Reason: reason}
}

func buildRedirect(ownership store.Ownership) protocol.ServerMessage {
	return protocol.ServerMessage{Redirect: &protocol.Redirect{Node: ownership.Owner.Node, Epoch: ownership.Epoch}}
}

func (a *Agent) refuseHello(held *heldHello, err *protocol.Error) {
	a.replyToHello(held, protocol.ServerMessage{Error: err})
}

func (a *Agent) replyToHello(held *heldHello, message protocol.ServerMessage) {
	a.emit(SendToClient{Connection: held.Connection, Message: message})
}
