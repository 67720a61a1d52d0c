package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// standbyWaitTimeout is how long a mandatory handover waits for clients to connect to the target: six round
	// trips of 250 ms.
	standbyWaitTimeout = 1500 * time.Millisecond
	// streamSetupTimeout is how long the old owner defers the claim for streams that are starting. The claim
	// would delay them until the switch.
	streamSetupTimeout = 300 * time.Millisecond
)

// outgoingHandover is the old owner's side.
type outgoingHandover struct {
	// target is nil while no handover is prepared.
	target *store.Node
	// isPlanned is set by a PrepareHandover, which arrived at plannedAt. Otherwise the target was chosen
	// for clients that cannot reach this node, and last reported them at reportedAt.
	isPlanned, isOptional bool
	plannedAt, reportedAt time.Duration
	// deferredAt is when starting streams became the only reason not to request the claim.
	deferredAt time.Duration
	// requestedAt is when the target was last asked to claim, if requested is set.
	requested   bool
	requestedAt time.Duration
	frozenUntil time.Duration
	// frozenSessions are those in the frozen table.
	frozenSessions []*session
}

func (o *Owner) handlePrepareHandover(request PrepareHandover) {
	if !o.outgoing.isPlanned || o.outgoing.isOptional {
		o.outgoing.plannedAt, o.outgoing.deferredAt = o.uptime, o.uptime
	}
	o.outgoing.isPlanned, o.outgoing.isOptional = true, request.Optional
	o.setHandoverTarget(&request.Target)
}

func (o *Owner) cancelHandover() {
	o.outgoing.isPlanned, o.outgoing.isOptional = false, false
	o.setHandoverTarget(nil)
}

func (o *Owner) setHandoverTarget(target *store.Node) {
	if target == nil && o.outgoing.target != nil && len(o.status.FallbackURLs) == 0 {
		// A client keeps the last standby that was named, so that one must stop being urgent.
		o.status.FallbackURLs = []string{o.outgoing.target.URL}
	}
	o.outgoing.target = target
	for _, session := range o.sessions {
		o.sendHeartbeat(session, protocol.Heartbeat{Standby: o.nameStandby(session)})
	}
}

func (o *Owner) advanceOutgoingHandover() {
	switch {
	case o.outgoing.target == nil:
	case !o.outgoing.isPlanned:
		if o.uptime-o.outgoing.reportedAt >= waitingReportTimeout {
			o.setHandoverTarget(nil)
		}
	case !o.outgoing.isOptional && o.uptime-o.outgoing.plannedAt >= standbyWaitTimeout:
		o.requestHandover()
	case !o.areStandbysConnected() || o.incoming.phase != protocol.HandoverNone:
		o.outgoing.deferredAt = o.uptime
	case !o.isStartingStreams():
		o.outgoing.deferredAt = o.uptime
		o.requestHandover()
	case o.uptime-o.outgoing.deferredAt >= streamSetupTimeout:
		o.requestHandover()
	}
}

// isStartingStreams reports whether the forwarding table may soon gain a stream, by an uncommitted command
// or the answer to a deferred or recent offer.
func (o *Owner) isStartingStreams() bool {
	awaitsAnswer := func(session *session) bool {
		transport := session.transport
		return session.connection != nil &&
			(transport.needsOffer || transport.negotiator.PendingOfferID() != 0 && o.uptime-transport.offeredAt < streamSetupTimeout)
	}
	return slices.ContainsFunc(o.sessions, awaitsAnswer) || slices.ContainsFunc(o.queue, command.startsStream) ||
		o.write != nil && slices.ContainsFunc(o.write.commands, command.startsStream)
}

// areStandbysConnected reports whether every responsive client has a transport to the target. An
// optional handover also waits for the attached clients that are silent.
func (o *Owner) areStandbysConnected() bool {
	return !slices.ContainsFunc(o.sessions, func(session *session) bool {
		isRequired := o.isResponsive(session) || o.outgoing.isOptional && session.connection != nil
		return isRequired && session.connection.lastPing.StandbyURL != o.outgoing.target.URL
	})
}

func (o *Owner) requestHandover() {
	if !o.outgoing.requested || o.uptime-o.outgoing.requestedAt >= TickInterval/2 {
		o.outgoing.requested, o.outgoing.requestedAt = true, o.uptime
		o.effects.Handover = o.outgoing.target
	}
}

func (o *Owner) isHandoverImminent() bool {
	return o.outgoing.requested && o.uptime-o.outgoing.requestedAt < claimGrace
}
