package replica

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// pathCheckTimeout outlasts one lost check of the engine, which sends one a second.
	pathCheckTimeout = 2500 * time.Millisecond
	// relayTicketName is signed in place of a ufrag. maxRelayTicketBytes holds it with an incarnation and a signature.
	relayTicketName     = "standby"
	maxRelayTicketBytes = 128
)

// pathCheck tells whether a standby has a path on which it can nominate a browser's transport. A page cannot observe that.
type pathCheck struct {
	// The browser has answered a check with the local ufrag, which counts until expiresAt.
	ufrag     string
	expiresAt time.Duration
	isChecked bool
}

// recordPathCheck takes the id of a MediaReceived, which may be that of the session's passive entry.
func (r *Replica) recordPathCheck(session *session, transportID uint64) {
	found := r.mover.inheritances.findInheritance(session, r.position.Epoch)
	if link := session.transport; found != nil && uint64(link.connection+inheritedIDStep) == transportID {
		link.move.pathCheck.ufrag, link.move.pathCheck.expiresAt = found.negotiator.Local().Ufrag, r.uptime+pathCheckTimeout
	}
}

// update reports whether isChecked has changed. found may be nil.
func (c *pathCheck) update(uptime time.Duration, found *inheritance) (hasChanged bool) {
	if found == nil || found.negotiator.Local().Ufrag != c.ufrag {
		c.expiresAt = 0
	}
	hasChanged, c.isChecked = c.isChecked != (uptime < c.expiresAt), uptime < c.expiresAt
	return hasChanged
}

// getMovable returns the client's last protocol.Ping.Movable. A browser's has no version without a checked path.
func (m *transportMove) getMovable() protocol.TransportVersion {
	if m.ControlsICE && !m.pathCheck.isChecked {
		return protocol.TransportVersion{TransportID: m.movable.TransportID}
	}
	return m.movable
}
