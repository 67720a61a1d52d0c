package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// A planned move loses no packet, because each one travels through exactly one of the two replicas while
// every subscriber receives from both. The owner only has to wait until its clients have linked to the target.
const (
	// linkWaitTimeout is how long a mandatory handover waits for that: eight round trips of 400 ms.
	linkWaitTimeout = 3200 * time.Millisecond
	// ClaimTimeout is how long the target may take from the request to its claim.
	ClaimTimeout = 1500 * time.Millisecond
	// maxHandoverHoldDuration limits how long a join or a change of presence waits for a handover, whose target may never claim.
	maxHandoverHoldDuration = 2 * ClaimTimeout
	// reclaimDelay is how long a standby that the clients have followed may take to claim, before the owner
	// reverses its activation.
	reclaimDelay = 500 * time.Millisecond
	// splitTimeout is the same without the store. It covers the cold resume of a client that has no link to the standby.
	splitTimeout = 3 * time.Second
)

// Handover describes the node to which the owner intends to move the room. That node must follow the room.
type Handover struct {
	Epoch int64
	// Target is nil if the room is to stay.
	Target *store.Node
	// IsPrepared tells that Target should be asked to claim now. It is repeated until the room has moved.
	IsPrepared bool
	// UnlinkedCount is the number of clients that have not linked to Target within linkWaitTimeout.
	UnlinkedCount int
	LinkLimits    LinkLimits
}

type handover struct {
	// target is nil while no handover is prepared.
	target *store.Node
	// isOptional is that of the PrepareHandover, which arrived at plannedAt.
	isOptional bool
	plannedAt  time.Duration
	// requestedAt is when the target was last asked to claim, if requested is set.
	requested   bool
	requestedAt time.Duration
	// holdsStreamsUntil is the uptime at which the last HoldNewStreams expires.
	holdsStreamsUntil time.Duration
}

// HoldNewStreams is the Input that tells the owner that its node has asked the target of a planned move to claim.
// Publish and subscribe requests, and grants that subscribe, then stay queued for up to ClaimTimeout. Otherwise they could keep the target
// negotiating beyond its timeout, and a stream that flows here would be missing there when its publisher switches.
type HoldNewStreams struct{}

func (HoldNewStreams) applyTo(r *Replica) {
	if r.writer != nil {
		r.writer.handover.holdsStreamsUntil = r.uptime + ClaimTimeout
		r.pauseNegotiations()
	}
}

func (w *writer) prepareHandover(request PrepareHandover) {
	if w.handover.target == nil || w.handover.isOptional || *w.handover.target != request.Target {
		w.handover.plannedAt = w.replica.uptime
	}
	w.handover.isOptional = request.Optional
	w.setHandoverTarget(&request.Target)
}

func (w *writer) cancelHandover() {
	w.handover = handover{}
	w.setHandoverTarget(nil)
}

func (w *writer) setHandoverTarget(target *store.Node) {
	w.handover.target, w.replica.effects.Handover = target, &Handover{Epoch: w.replica.position.Epoch, Target: target}
	for _, session := range w.replica.sessions {
		w.replica.sendHeartbeat(session, protocol.Heartbeat{Link: w.nameStandby(session)})
	}
}

func (w *writer) advanceHandover() {
	switch {
	case w.handover.target == nil:
	case w.areClientsLinked(), !w.handover.isOptional && w.replica.uptime-w.handover.plannedAt >= linkWaitTimeout:
		w.requestHandover()
	}
}

// areClientsLinked reports whether every responsive client that can has a link to the target, and none is joining.
func (w *writer) areClientsLinked() bool {
	isJoin := func(command command) bool { return command.join != nil }
	return (w.write == nil || !slices.ContainsFunc(w.write.commands, isJoin)) && w.countUnlinkedClients() == 0
}

// isUnlinked reports whether the handover would interrupt the session's media. For an optional one, that includes
// the attached clients that are silent.
func (w *writer) isUnlinked(session *session) bool {
	isRequired := w.replica.isResponsive(session) && !w.lacksMedia(session) || w.handover.isOptional && w.hasSignaling(session)
	return isRequired && session.connection.keepsLinks && session.connection.lastPing.ReadyURL != w.handover.target.URL
}

func (w *writer) countUnlinkedClients() (count int) {
	for _, session := range w.replica.sessions {
		if w.isUnlinked(session) {
			count++
		}
	}
	return count
}

func (w *writer) requestHandover() {
	if !w.handover.requested || w.replica.uptime-w.handover.requestedAt >= TickInterval/2 {
		w.handover.requested, w.handover.requestedAt = true, w.replica.uptime
		w.replica.effects.Handover = &Handover{
			Epoch: w.replica.position.Epoch, Target: w.handover.target, IsPrepared: true, UnlinkedCount: w.countUnlinkedClients(),
		}
		w.replica.effects.Handover.LinkLimits = w.replica.collectLinkLimits()
	}
}

// isHandoverImminent tells that a joiner would have no time to link to the target. It is redirected after the claim.
func (w *writer) isHandoverImminent() bool {
	return w.handover.requested && w.replica.uptime-w.handover.requestedAt < ClaimTimeout
}

func (w *writer) isHeldForHandover(state room.State, queued command) bool {
	if queued.addsStream(state) {
		return w.replica.uptime < w.handover.holdsStreamsUntil && w.replica.uptime-queued.queuedAt < ClaimTimeout
	}
	return queued.join != nil && w.isHandoverImminent() && w.replica.uptime-queued.queuedAt < maxHandoverHoldDuration
}

// reverseActivationIfDue asks for a new epoch if the standby has activated and cannot claim. Only a higher
// epoch makes the publishers return, so two replicas cannot alternate.
func (w *writer) reverseActivationIfDue() {
	isReported := slices.ContainsFunc(w.replica.sessions, w.sendsToStandby)
	if !isReported || !w.status.Degraded || !w.canServeAllClients() {
		w.splitStartedAt = w.replica.uptime
	} else if w.replica.uptime-w.splitStartedAt >= splitTimeout {
		w.splitStartedAt, w.replica.effects.NeedsReclaim = w.replica.uptime, true
	}
	switch {
	case !isReported || w.status.Degraded:
		w.reclaimAt = 0
	case w.reclaimAt == 0:
		w.reclaimAt = w.replica.uptime + reclaimDelay
	case w.replica.uptime >= w.reclaimAt:
		w.reclaimAt, w.replica.effects.NeedsReclaim = 0, true
	}
}

func (w *writer) sendsToStandby(session *session) bool {
	return w.replica.isResponsive(session) && session.connection.lastPing.Activation.Compare(w.replica.activation) > 0
}

// canServeAllClients reports whether some client still sends here, and every connected one could.
func (w *writer) canServeAllClients() bool {
	hasSender := false
	for _, session := range w.replica.sessions {
		if w.replica.isConnectedToOwner(session) && (!w.replica.isResponsive(session) || w.lacksMedia(session)) {
			return false
		}
		hasSender = hasSender || w.replica.isResponsive(session) && !w.sendsToStandby(session)
	}
	return hasSender
}
