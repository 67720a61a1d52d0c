package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// A standby that takes a room over continues either all of the transports that its clients have to the owner, or none.
// The clients then use their second transports, as clients without protocol.CapabilityMovingTransport always do.

// replacedLifetime is how long a second transport carries copies of the audio after a move. It exceeds the round trip
// after which the publishers' packets arrive on the moved one.
const replacedLifetime = time.Second

// TransitionTransportsMoved tells that a standby has continued its clients' transports. TransitionLinksUsed tells that it
// could not, although it had a copy of one.
const (
	TransitionTransportsMoved TransitionKind = "transports moved"
	TransitionLinksUsed       TransitionKind = "second links used"
)

// Reasons of TransitionLinksUsed.
const (
	reasonReversible   = "reversible"
	reasonNoCapacity   = "no_capacity"
	reasonNoCapability = "no_capability"
	reasonNoGrant      = "no_grant"
	reasonUnconfirmed  = "unconfirmed"
)

// mover is a replica's state of the moving transport.
type mover struct {
	inheritances inheritances
	// group is the table.Move.Group of new transports.
	group uint32
	// claimAt is when the owner claims the room again, if a request for that is as recent as grantRequestTimeout.
	claimAt, claimRequestedAt time.Duration
	// pausedUntil ends the owner's pause, and nextPauseAt allows the next one.
	pausedUntil, nextPauseAt time.Duration
	// changedAt is table.Table.ChangedAt.
	changedAt uint64
}

// transportMove is a transport's state of the same.
type transportMove struct {
	table.Move
	// signalingVersion is the server version of Signaling.
	signalingVersion uint64
	// movable is the last protocol.Ping.Movable, and continuedID the last id that the link's heartbeats have offered.
	movable     protocol.TransportVersion
	continuedID uint64
	pathCheck   pathCheck
	// heldOffer is the client's offer during a pause.
	heldOffer *protocol.Offer

	// The remaining fields belong to an inherited transport.

	// replacedGeneration is the id of the second transport until the client has sent Moved, and then 0. welcomesReplaced
	// tells that the connection's Hello has named it.
	replacedGeneration uint64
	welcomesReplaced   bool
	// replaced is that transport until replacedUntil.
	replaced      *transport
	replacedUntil time.Duration
	syncGroups    syncGroupTranslation
}

func (m *transportMove) isUnconfirmed() bool { return m.replacedGeneration != 0 }

// recordEvents precedes the replacement of previous by next. events are those of next that are known.
func (m *mover) recordEvents(previous, next room.State, events []protocol.Event) {
	if previous.Sequence == 0 || previous.Sequence == next.Sequence {
		return
	}
	index := slices.IndexFunc(events, func(event protocol.Event) bool { return event.Sequence == previous.Sequence+1 })
	if index < 0 || slices.ContainsFunc(events[index:], changesMedia) {
		m.changedAt = next.Sequence
	}
}

// findRefusalReason returns why the room's transports cannot move out of epoch, or "".
func (m *mover) findRefusalReason(sessions []*session, epoch int64) (reason string) {
	for _, session := range sessions {
		switch link, found := session.transport, m.inheritances.findInheritance(session, epoch); {
		case link == nil || !link.hasStreams:
		case !link.move.MayMove:
			return reasonNoCapability
		case found == nil:
			reason = reasonNoGrant
		case !found.isConfirmedBy(link.move.getMovable()) && reason == "":
			reason = reasonUnconfirmed
		}
	}
	return reason
}

// describeMovability returns Report.CanMove and Report.ExpectsMove.
func (m *mover) describeMovability(sessions []*session, epoch int64) (canMove, expectsMove bool) {
	hasLink := func(session *session) bool { return m.inheritances.findInheritance(session, epoch) != nil }
	if len(m.inheritances) == 0 || !slices.ContainsFunc(sessions, hasLink) {
		return false, false
	}
	reason := m.findRefusalReason(sessions, epoch)
	return reason == "", reason == "" || reason == reasonUnconfirmed
}

// findRefusalReason returns why the node cannot continue transports, or "".
func (input Activate) findRefusalReason() (reason string) {
	switch {
	case input.MayYield:
		return reasonReversible
	case input.LacksCapacity:
		return reasonNoCapacity
	default:
		return ""
	}
}

// moveTransports precedes the activation that ends the forwarding of the owner of epoch. It moves none if nodeRefusalReason is set.
func (r *Replica) moveTransports(epoch int64, nodeRefusalReason string) {
	m := &r.mover
	if m.pausedUntil = 0; len(m.inheritances) == 0 {
		return
	}
	defer func() { m.inheritances = nil }()
	if reason := cmp.Or(nodeRefusalReason, m.findRefusalReason(r.sessions, epoch)); reason != "" {
		r.addTransition(Transition{Kind: TransitionLinksUsed, Reason: reason})
		return
	}
	m.group++
	r.addTransition(Transition{Kind: TransitionTransportsMoved})
	for _, session := range r.sessions {
		if found := m.inheritances.findInheritance(session, epoch); found != nil && found.isConfirmedBy(session.transport.move.getMovable()) {
			r.inheritTransport(session, found)
		} else if link := session.transport; link != nil {
			link.move.Group, link.entry = m.group, nil
		}
	}
}

func (r *Replica) inheritTransport(session *session, inherited *inheritance) {
	link := session.transport
	moved := inherited.buildTransport(link)
	moved.move.Group, moved.move.replacedGeneration = r.mover.group, link.generation
	moved.move.replaced, moved.move.replacedUntil = link, r.uptime+replacedLifetime
	moved.move.syncGroups = newSyncGroupTranslation(moved.negotiator.ListSentTracks(), r.syncGroups)
	moved.subscriptions = moved.negotiator.ListSentTracks()
	link.move.IsReplaced, session.transport = true, moved
	r.refreshSubscriptions(session)
	r.sendMove(session)
}

func (t *transport) getVersion() protocol.TransportVersion {
	return protocol.TransportVersion{TransportID: t.generation, Version: t.negotiator.GetServerVersion()}
}

func (r *Replica) sendMove(session *session) {
	r.sendToSession(session, protocol.ServerMessage{Move: new(session.transport.getVersion())})
}

// handleMoved starts the negotiation on an inherited transport.
func (r *Replica) handleMoved(session *session, moved protocol.TransportVersion) {
	if t := session.transport; t.move.isUnconfirmed() && moved == t.getVersion() {
		t.move.replacedGeneration, session.connection.repliedOfferID = 0, 0
		t.negotiator.SetIntent(t.subscriptions)
		r.applyNegotiation(session, t.negotiator.Resend())
	}
}

// getWelcomedID returns protocol.Welcome.TransportID.
func (t *transport) getWelcomedID() uint64 {
	if t.move.isUnconfirmed() && t.move.welcomesReplaced {
		return t.move.replacedGeneration
	}
	return t.generation
}

// describeContinuation returns protocol.Heartbeat.Continues.
func (r *Replica) describeContinuation(session *session) *protocol.Continuation {
	found := r.mover.inheritances.findInheritance(session, r.position.Epoch)
	if found == nil {
		return nil
	}
	continuation := &protocol.Continuation{TransportID: found.header.Generation, IsChecked: session.transport.move.pathCheck.isChecked}
	for _, candidate := range r.config.Endpoint.Candidates {
		continuation.Candidates = append(continuation.Candidates, candidate.String())
	}
	return continuation
}

// advanceMove runs the timers of the session's transport.
func (r *Replica) advanceMove(session *session) {
	if session.transport == nil || !session.transport.move.MayMove {
		return
	}
	move := &session.transport.move
	if move.replaced != nil && r.uptime >= move.replacedUntil {
		move.replaced, r.tableChanged = nil, true
	}
	var continuedID uint64
	found := r.mover.inheritances.findInheritance(session, r.position.Epoch)
	if found != nil {
		continuedID = found.header.Generation
	}
	if move.pathCheck.update(r.uptime, found) && continuedID == move.continuedID {
		r.sendHeartbeat(session, protocol.Heartbeat{})
	}
	if continuedID != move.continuedID {
		if move.continuedID != 0 {
			move.movable.Version = 0 // The engine has forgotten the client's address.
		}
		move.continuedID, r.tableChanged = continuedID, true
		r.sendHeartbeat(session, protocol.Heartbeat{})
	}
	r.resumeNegotiationIfDue(session)
}

// appendMoveEntries appends the session's passive or replaced entry, if it has one.
func (r *Replica) appendMoveEntries(entries []table.Transport, session *session) []table.Transport {
	t := session.transport
	if found := r.mover.inheritances.findInheritance(session, r.position.Epoch); found != nil {
		if entry := found.buildTransport(t).buildEmptyEntry(); entry != nil {
			entry.IsPassive = true
			entries = append(entries, *entry)
		}
	}
	if replaced := t.move.replaced; replaced != nil {
		replaced.subscriptions = t.subscriptions
		if entry := r.buildTableEntry(session, replaced); entry != nil {
			entry.Uplinks = slices.DeleteFunc(entry.Uplinks, table.Uplink.IsVideo)
			entry.Downlinks = slices.DeleteFunc(slices.Clone(entry.Downlinks), table.Stream.IsVideo)
			entries = append(entries, *entry)
		}
	}
	return entries
}

// refreshSignaling keeps table.Move.Signaling current while the replica owns the room.
func (r *Replica) refreshSignaling(session *session) {
	t := session.transport
	if !t.move.MayMove || r.writer == nil {
		return
	}
	isStable, version := t.negotiator.PendingOfferID() == 0, t.negotiator.GetServerVersion()
	if isStable != (t.move.Signaling != nil) || isStable && version != t.move.signalingVersion {
		t.move.Signaling, t.move.signalingVersion = encodeSignaling(session, r.config.Endpoint), version
	}
}
