package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// A blocked page makes no link to a new owner, but its browser continues the checks on the transports that it has.
// Their replicas report that to the owner. A stopped replica lingers for this purpose, and forwards nothing.
const (
	// mediaOnlyDelay is how long after its last message a client's packet shows that it has missed a passive ping.
	mediaOnlyDelay    = protocol.PassiveInterval + trailingMediaDuration
	maxLingerDuration = time.Hour
)

// reportIfMediaOnly runs for each MediaReceived of session.
func (r *Replica) reportIfMediaOnly(session *session) {
	if r.writer == nil && r.uptime-session.getSignalingTime() >= mediaOnlyDelay {
		r.effects.MediaOnlySessions = append(r.effects.MediaOnlySessions, session.hash)
	}
}

// stopAndLinger is stop, except that the transports of clients that may be blocked stay open without streams.
func (r *Replica) stopAndLinger() {
	kept := slices.DeleteFunc(slices.Clone(r.sessions), func(session *session) bool {
		return session.transport == nil || r.isResponsive(session)
	})
	r.stop()
	r.sessions, r.state, r.lingerDeadline = kept, room.State{}, r.uptime+maxLingerDuration
	for _, session := range kept {
		session.transport.subscriptions, session.transport.entry = nil, nil
	}
}

// expireLingeringTransports closes a stopped replica's transports once their packets have ended.
func (r *Replica) expireLingeringTransports() {
	r.sessions = slices.DeleteFunc(r.sessions, func(session *session) bool {
		isExpired := r.isStopped && (!r.hasRecentMedia(session) || r.uptime >= r.lingerDeadline)
		r.tableChanged = r.tableChanged || isExpired
		return isExpired
	})
}
