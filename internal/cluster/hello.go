package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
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

func (a *Agent) handleRoute(input Route) {
	input.Attach.Relays = a.relays.nodes
	if input.Attach.Hello.Passive {
		a.routePassiveHello(input)
		return
	}
	route := a.getRoute(input.Room)
	waiting := waitingClient{secretHash: room.HashSecret(input.Attach.Hello.Secret), arrivedAt: a.uptime, standbyURL: input.Attach.Hello.StandbyURL}
	route.hellos = append(route.hellos, &heldHello{Attach: input.Attach, waitingClient: waiting})
}

func (a *Agent) routePassiveHello(input Route) {
	if local := a.replicas[input.Room]; local != nil && !local.isRetiring {
		a.emit(SendToRoom{Room: input.Room, Input: input.Attach})
	} else {
		a.refuseHello(&heldHello{Attach: input.Attach}, protocol.Errorf(protocol.CodeRetry, "node has no replica of the room"))
	}
}

func (a *Agent) withdrawHello(name string, id replica.ConnectionID) {
	if route := a.routes[name]; route != nil {
		route.hellos = slices.DeleteFunc(route.hellos, func(held *heldHello) bool { return held.Connection == id })
	}
}

// routeHello delivers, redirects or refuses held if it can, and otherwise adds to needs.
func (a *Agent) routeHello(name string, held *heldHello, needs *routeNeeds) (done bool) {
	entry := a.directory.getOwner(name)
	canCreate := held.Hello.Join != nil && held.Claims.ExpiresAt.After(a.now)
	// The client of a canceled join was never welcomed, so its epoch does not protect it from a stale owner.
	cancelsJoin := held.Hello.Resume != nil && held.Hello.Resume.Sequence == 0
	isCancellationPending := cancelsJoin && !a.publishCancellation(held)
	held.hasSeenOwner = held.hasSeenOwner || entry.Epoch != 0
	switch {
	case a.canceledJoins.containsHello(held):
		a.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "a later resume has canceled the join"))
	case entry.Epoch == 0 && held.hasSeenOwner && held.Hello.Join != nil:
		// Another copy of the join may have committed in the deleted room.
		a.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "room was deleted while the join waited"))
	case !held.verified && (held.Hello.Epoch > entry.Epoch || cancelsJoin || entry.Epoch == 0 && !canCreate):
		needs.read = true
		if a.degraded {
			a.unreported.addSession(a.uptime, waitingSession{name, held.secretHash})
		}
		return a.degraded && a.tunnelToSuspect(name, held)
	case entry.Epoch == 0 && isCancellationPending:
		return false
	case a.running[name] != nil && held.Hello.Join != nil && a.directory.revision < entry.Epoch:
		return a.routeJoinAheadOfWatch(entry, held)
	case a.running[name] != nil && held.Hello.Join != nil && a.awaitsHomeRegion(entry, held):
		needs.claim = cmp.Or(needs.claim, a.buildHomeClaim(a.running[name].id, store.ClaimReclaim, held))
		return false
	case a.running[name] != nil && held.Hello.Join != nil:
		return a.admitJoin(a.running[name], held)
	case a.running[name] != nil:
		a.deliverHello(a.running[name], held.Attach)
	case a.isActivated(name) && held.Hello.Resume != nil && held.Hello.Resume.Sequence > 0 && held.Hello.HasCapability(protocol.CapabilityLinks):
		// The publishers send here, and the claim may have to wait for the store.
		a.emit(SendToRoom{Room: name, Input: held.Attach})
	case entry.Epoch == 0 && canCreate:
		return a.routeFirstJoin(name, held, needs)
	case entry.Epoch == 0 && held.Hello.Join != nil:
		a.refuseHello(held, room.NewTokenExpiredError(held.Claims))
	case entry.Epoch == 0:
		a.refuseHello(held, protocol.Errorf(protocol.CodeSessionNotFound, "room does not exist"))
	case entry.Owner.URL != a.self.URL && !slices.Contains(held.Hello.Suspects, entry.Owner.Incarnation):
		a.replyToHello(held, buildRedirect(entry.Ownership))
	case !a.canClaim(entry):
		if !a.isExiting && a.addWaitingSession(entry.Ownership, held.waitingClient).mayAnswer(a.uptime) {
			return a.tunnelIfUnheard(entry.Owner, held)
		}
		a.refuseHello(held, &protocol.Error{Code: protocol.CodeRetry, Message: "node is draining", RetryAfterMilliseconds: drainRetryDelay.Milliseconds()})
	default:
		claim := a.decideTakeover(entry, held.waitingClient)
		needs.claim = cmp.Or(claim, needs.claim)
		return claim == nil && a.tunnelIfUnheard(entry.Owner, held)
	}
	return true
}

// admitJoin delivers a join once the CPU time that the running rooms leave allows it.
func (a *Agent) admitJoin(running *runningRoom, held *heldHello) (done bool) {
	isReserved := !held.admissionTime.IsZero()
	if !isReserved {
		held.admissionTime, isReserved = a.joins.ReserveJoin(a.now, capacity.Joiner{Room: running.id.Name, Identity: held.Claims.Identity})
	}
	// A latecomer gets into a class that is under way even if that costs video. Only the rooms that are still filling wait longer.
	if isFilling := running.reason == store.ClaimCreate && a.uptime-running.startedAt < roomFillDuration; !isReserved && !isFilling {
		held.admissionTime, isReserved = a.now.Add(capacity.MaxJoinDelay), true
	}
	switch {
	case !isReserved:
		a.refuseHello(held, protocol.Errorf(protocol.CodeNoCapacity, "node has no CPU time for another join within %s", capacity.MaxJoinDelay))
	case a.now.Before(held.admissionTime):
		return false
	default:
		a.deliverHello(running, held.Attach)
	}
	return true
}

func (a *Agent) deliverHello(running *runningRoom, attach replica.Attach) {
	running.pinned = running.pinned || attach.Claims.Node == a.self.Name
	a.emit(SendToRoom{Room: running.id.Name, Input: attach})
}

func (a *Agent) routeFirstJoin(name string, held *heldHello, needs *routeNeeds) (done bool) {
	switch target, err := a.placeRoom(name, held.Attach); {
	case err != nil:
		a.refuseHello(held, err)
	case target != a.self:
		a.replyToHello(held, buildRedirect(store.Ownership{Owner: target}))
	case (a.meter.IsSaturated(a.load+a.pendingLoad) || a.joins.IsBacklogged(a.now)) && a.routes[name].pendingLoad == 0:
		a.refuseHello(held, protocol.Errorf(protocol.CodeNoCapacity, "node has no capacity for a new room: its processors or its network link are saturated"))
	default:
		needs.claim = a.buildHomeClaim(RoomID{Name: name}, store.ClaimCreate, held)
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
		a.replyToHello(held, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Degraded: a.isolation.isIsolated}})
	}
	return true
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
