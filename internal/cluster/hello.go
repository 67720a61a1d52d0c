package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// holdTimeout is how long a Hello is held. It exceeds every wait of the ownership rules.
	holdTimeout = 5 * time.Second
	// roomFillDuration is how long after its creation a room's joins may be refused for load.
	roomFillDuration = 30 * time.Second
	// drainRetryDelay, with a client's jitter, is below indirectReportLifetime.
	drainRetryDelay = time.Second
)

type heldHello struct {
	replica.Attach
	waitingClient
	nextHeartbeatAt time.Duration
	// verifying tells that a store operation started after the Hello arrived, and verified that it
	// finished: the directory is then at least as new as anything that the client has seen.
	verifying, verified bool
	// hasSeenOwner tells that the room had an owner while the Hello was held.
	hasSeenOwner bool
	// admissionTime is the result of capacity.JoinPacer.ReserveJoin, or zero.
	admissionTime time.Time
}

func (r *router) handleRoute(input Route) {
	input.Attach.Relays = r.relays
	if input.Attach.Hello.Passive {
		r.routePassiveHello(input)
		return
	}
	route := r.getRoute(input.Room)
	waiting := waitingClient{secretHash: room.HashSecret(input.Attach.Hello.Secret), arrivedAt: r.uptime, standbyURL: input.Attach.Hello.StandbyURL, isJoin: input.Attach.Hello.Join != nil}
	route.hellos = append(route.hellos, &heldHello{Attach: input.Attach, waitingClient: waiting})
}

func (r *router) routePassiveHello(input Route) {
	if local := r.replicas[input.Room]; local != nil && !local.isRetiring {
		r.emit(SendToRoom{Room: input.Room, Input: input.Attach})
	} else {
		r.refuseHello(&heldHello{Attach: input.Attach}, protocol.Errorf(protocol.CodeRetry, "node has no replica of the room"))
	}
}

func (r *router) withdrawHello(name string, id replica.ConnectionID) {
	if route := r.routes[name]; route != nil {
		route.hellos = slices.DeleteFunc(route.hellos, func(held *heldHello) bool { return held.Connection == id })
	}
}

// routeHello delivers, redirects or refuses held if it can, and otherwise adds to needs.
func (r *router) routeHello(name string, held *heldHello, needs *routeNeeds) (done bool) {
	entry := r.directory.getOwner(name)
	canCreate := held.Hello.Join != nil && held.Claims.ExpiresAt.After(r.now)
	// The client of a canceled join was never welcomed, so its epoch does not protect it from a stale owner.
	cancelsJoin := held.Hello.Resume != nil && held.Hello.Resume.Sequence == 0
	isCancellationPending := cancelsJoin && !r.reporter.publishCancellation(held)
	held.hasSeenOwner = held.hasSeenOwner || entry.Epoch != 0
	switch {
	case r.reporter.isCanceledJoin(held):
		r.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "a later resume has canceled the join"))
	case entry.Epoch == 0 && held.hasSeenOwner && held.Hello.Join != nil:
		// Another copy of the join may have committed in the deleted room.
		r.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "room was deleted while the join waited"))
	case !held.verified && (held.Hello.Epoch > entry.Epoch || cancelsJoin || entry.Epoch == 0 && !canCreate):
		needs.read = true
		if r.degraded {
			r.reporter.addSession(waitingSession{name, held.secretHash})
			r.voter.requestOwnerOfUnknownNode(name, held.Hello.Suspects)
		}
		return r.degraded && r.tunnelToSuspect(name, held)
	case entry.Epoch == 0 && isCancellationPending:
		return false
	case r.running[name] != nil && held.Hello.Join != nil && r.directory.revision < entry.Epoch:
		return r.routeJoinAheadOfWatch(entry, held)
	case r.running[name] != nil && held.Hello.Join != nil && r.awaitsHomeRegion(entry, held):
		needs.claim = cmp.Or(needs.claim, r.buildHomeClaim(r.running[name].id, store.ClaimReclaim, held))
		return false
	case r.running[name] != nil && held.Hello.Join != nil:
		return r.admitJoin(r.running[name], held)
	case r.running[name] != nil:
		r.deliverHello(r.running[name], held.Attach)
	case r.isActivated(name) && held.Hello.Resume != nil && held.Hello.Resume.Sequence > 0 && held.Hello.HasCapability(protocol.CapabilityLinks):
		// The publishers send here, and the claim may have to wait for the store.
		r.emit(SendToRoom{Room: name, Input: held.Attach})
	case entry.Epoch == 0 && canCreate:
		return r.routeFirstJoin(name, held, needs)
	case entry.Epoch == 0 && held.Hello.Join != nil:
		r.refuseHello(held, room.NewTokenExpiredError(held.Claims))
	case entry.Epoch == 0:
		r.refuseHello(held, protocol.Errorf(protocol.CodeSessionNotFound, "room does not exist"))
	case entry.Owner.URL != r.self.URL && !slices.Contains(held.Hello.Suspects, entry.Owner.Incarnation) && !r.hasLostStore(entry.Owner):
		r.replyToHello(held, buildRedirect(entry.Ownership))
	case !r.canClaim(entry):
		if !r.isExiting && r.takeovers.addWaitingSession(entry.Ownership, held.waitingClient).mayAnswer(r.uptime) {
			return r.tunnelIfUnheard(entry.Owner, held)
		}
		r.refuseHello(held, &protocol.Error{Code: protocol.CodeRetry, Message: "node is draining", RetryAfterMilliseconds: drainRetryDelay.Milliseconds()})
	default:
		claim := r.takeovers.decideTakeover(entry, held.waitingClient)
		needs.claim = cmp.Or(claim, needs.claim)
		return claim == nil && r.tunnelIfUnheard(entry.Owner, held)
	}
	return true
}

// hasLostStore reports whether the lease of owner is old enough for a claim. A redirect would end this node's chance to make that.
func (r *router) hasLostStore(owner store.Node) bool {
	return r.leases.FindLapse(owner.Incarnation, lease.OutageTimeout) != nil
}

// admitJoin delivers a join once the CPU time that the running rooms leave allows it.
func (r *router) admitJoin(running *runningRoom, held *heldHello) (done bool) {
	isReserved := !held.admissionTime.IsZero()
	if !isReserved {
		held.admissionTime, isReserved = r.load.reserveJoin(capacity.Joiner{Room: running.id.Name, Identity: held.Claims.Identity})
	}
	// A latecomer gets into a class that is under way even if that costs video. Only the rooms that are still filling wait longer.
	if isFilling := running.reason == store.ClaimCreate && r.uptime-running.startedAt < roomFillDuration; !isReserved && !isFilling {
		held.admissionTime, isReserved = r.now.Add(capacity.MaxJoinDelay), true
	}
	switch {
	case !isReserved:
		r.refuseHello(held, protocol.Errorf(protocol.CodeNoCapacity, "node has no CPU time for another join within %s", capacity.MaxJoinDelay))
	case r.now.Before(held.admissionTime):
		return false
	default:
		r.deliverHello(running, held.Attach)
	}
	return true
}

func (r *router) deliverHello(running *runningRoom, attach replica.Attach) {
	running.pinned = running.pinned || attach.Claims.Node == r.self.Name
	r.emit(SendToRoom{Room: running.id.Name, Input: attach})
}

func (r *router) routeFirstJoin(name string, held *heldHello, needs *routeNeeds) (done bool) {
	switch target, err := r.host.placeRoom(name, held.Attach); {
	case target.Name != held.Claims.Node && r.mayLackPinnedNode(held):
		return false
	case err != nil:
		r.refuseHello(held, err)
	case target != r.self:
		r.replyToHello(held, buildRedirect(store.Ownership{Owner: target}))
	case r.load.isSaturated() && r.routes[name].pendingLoad == 0:
		r.passOnFirstJoin(name, held)
	default:
		needs.claim = r.buildHomeClaim(RoomID{Name: name}, store.ClaimCreate, held)
		return false
	}
	return true
}

// mayLackPinnedNode reports whether the node that the token of held names may have registered, or ended a drain, before the client
// connected, without this node's watch having delivered that yet.
func (r *router) mayLackPinnedNode(held *heldHello) bool {
	return held.Claims.Node != "" && !held.Hello.Redirected && r.uptime-held.arrivedAt < maxDirectoryAge &&
		r.leases.GetLastRequestTime(r.directory.revision).Before(held.AcceptedAt)
}

// passOnFirstJoin sends the first join of a room from this saturated node to one with spare capacity. Only the node that its token names
// passes on a redirected join, so that two saturated nodes do not send a client back and forth.
func (r *router) passOnFirstJoin(name string, held *heldHello) {
	if !held.Hello.Redirected || held.Claims.Node == r.self.Name {
		if target, isFound := r.host.placeRoomElsewhere(name, held.Attach); isFound {
			r.replyToHello(held, buildRedirect(store.Ownership{Owner: target}))
			return
		}
	}
	r.refuseHello(held, protocol.Errorf(protocol.CodeNoCapacity, "node has no capacity for a new room: its processors or its network link are saturated"))
}

// keepHolding runs the timers of a Hello that cannot be answered yet.
func (r *router) keepHolding(held *heldHello) (holding bool) {
	if r.uptime-held.arrivedAt >= holdTimeout {
		r.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "room had no reachable owner for %s", holdTimeout))
		return false
	}
	if r.uptime >= held.nextHeartbeatAt {
		held.nextHeartbeatAt = r.uptime + protocol.HelloHeartbeatInterval
		r.replyToHello(held, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Degraded: r.voter.getIsolation().isIsolated}})
	}
	return true
}

func buildRedirect(ownership store.Ownership) protocol.ServerMessage {
	return protocol.ServerMessage{Redirect: &protocol.Redirect{Node: ownership.Owner.Node, Epoch: ownership.Epoch}}
}

func (r *router) refuseHello(held *heldHello, err *protocol.Error) {
	r.replyToHello(held, protocol.ServerMessage{Error: err})
}

func (r *router) replyToHello(held *heldHello, message protocol.ServerMessage) {
	r.emit(SendToClient{Connection: held.Connection, Message: message})
}
