package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// A planned handover loses no packet, because each one travels through exactly one of the two nodes
// while every subscriber listens to both.
const (
	// prepareTimeout is how long the new owner waits for clients to negotiate.
	prepareTimeout = time.Second
	// switchDuration covers a round trip, the wait for a keyframe at 5 frames a second, and 500 ms of
	// retransmissions through the old owner.
	switchDuration = 800 * time.Millisecond
	// FrozenTableDuration is how long the old owner keeps forwarding, and maxHoldDuration how long
	// the new one holds changes that the frozen table could bypass.
	FrozenTableDuration = prepareTimeout + switchDuration
	maxHoldDuration     = FrozenTableDuration + 2*TickInterval
)

// incomingHandover is the new owner's side.
type incomingHandover struct {
	phase      protocol.HandoverPhase
	switchedAt time.Duration
	// holdsChanges is set while a client may receive through the old owner, which would not enforce them.
	holdsChanges bool
}

func (o *Owner) advanceIncomingHandover() {
	switch o.incoming.phase {
	case protocol.HandoverPrepare:
		if o.uptime >= prepareTimeout || !slices.ContainsFunc(o.sessions, o.isPreparing) {
			o.incoming.switchedAt = o.uptime
			o.setHandoverPhase(protocol.HandoverSwitch)
		}
	case protocol.HandoverSwitch:
		if o.uptime-o.incoming.switchedAt >= switchDuration {
			o.setHandoverPhase(protocol.HandoverNone)
		}
	}
	if o.incoming.holdsChanges && o.incoming.phase == protocol.HandoverNone {
		// An attached client closes its previous transport before it sees a later event.
		isAnyDetached := slices.ContainsFunc(o.sessions, func(session *session) bool { return session.connection == nil })
		o.incoming.holdsChanges = isAnyDetached && o.uptime < maxHoldDuration
	}
}

// holdsCommand reports whether command must wait for the end of the handover before it changes state. One
// that only starts streams need not: the old owner cannot bypass it, and their packets would be dropped.
func (o *Owner) holdsCommand(command command, state room.State) bool {
	switch {
	case command.moderation != nil:
		return o.holdsModerations()
	case !o.incoming.holdsChanges:
		return false
	case command.join != nil:
		_, replacesSession := state.FindParticipant(command.identity)
		return replacesSession
	default:
		return !command.startsStream()
	}
}

// isPreparing reports whether the session was connected to the old owner and cannot receive from this one yet.
func (o *Owner) isPreparing(session *session) bool {
	if session.connection != nil {
		return !session.connection.lastPing.MediaReady
	}
	participant, _ := o.state.FindParticipant(session.identity)
	return participant.Presence == protocol.PresenceConnected
}

func (o *Owner) setHandoverPhase(phase protocol.HandoverPhase) {
	o.incoming.phase = phase
	for _, session := range o.sessions {
		o.sendHeartbeat(session, protocol.Heartbeat{})
	}
}
