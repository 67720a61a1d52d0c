// Package command orders the attempts of admin commands at the node that executes them.
//
// A call that its sender has abandoned can still arrive: kernels retransmit, proxies buffer, and a paused process
// reads its queue. Each attempt therefore carries a store revision that was read just before it was sent. The
// receiver refuses the attempt if that revision is old, or does not follow that of a conflicting command.
//
// It is pure.
package command

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/room"
)

// maxAge is as far back as a node can convert a revision into a time.
const maxAge = lease.OrphanTimeout

// Clock is the receiver's time.
type Clock struct {
	Now    time.Time
	Uptime time.Duration
	Leases *lease.Tracker
}

// IsExpired uses the real clock, so that a pause counts. A revision was read after the request of any renewal at or below it.
func (c Clock) IsExpired(revision int64) bool {
	return c.Now.Sub(c.Leases.GetLastRequestTime(revision)) > maxAge
}

// History has the accepted attempts of one kind of command that have not expired.
type History struct{ attempts []attempt }

// attempt conflicts with those that have the same identity. An empty identity conflicts with all.
type attempt struct {
	identity string
	revision int64
	// isMute marks an attempt that supersedes only mutes and closes, because no other command forgets a mute.
	isMute bool
	// isAttributeChange marks an attempt that supersedes only others of its kind, so that attributes cannot delay a moderation.
	isAttributeChange bool
}

func newModerationAttempt(moderation room.Moderation, revision int64) attempt {
	created := attempt{identity: moderation.Identity, revision: revision, isMute: moderation.Action == room.ModerationMute}
	if moderation.Action == room.ModerationSetAttributes {
		created.isAttributeChange = true
		if change := moderation.Attributes; len(change.Room) == 0 && len(change.Participants) == 1 {
			created.identity = change.ListIdentities()[0]
		}
	}
	return created
}

func (a attempt) isSupersededBy(other attempt) bool {
	return other.revision >= a.revision && a.canUndo(other)
}

func (a attempt) canUndo(other attempt) bool {
	if a.isAttributeChange != other.isAttributeChange {
		// A late attribute change would outlast the closing of its room.
		return a.isAttributeChange && other.identity == ""
	}
	return a.identity == "" || other.identity == "" || a.identity == other.identity && (a.isMute || !other.isMute)
}

// TryAdmit reports whether an attempt with revision, which conflicts with all others, may run. The history starts at firstRevision.
func (h *History) TryAdmit(clock Clock, firstRevision, revision int64) bool {
	return h.tryAdd(clock, firstRevision, attempt{revision: revision})
}

func (h *History) tryAdd(clock Clock, firstRevision int64, added attempt) bool {
	if added.revision < firstRevision || clock.IsExpired(added.revision) || slices.ContainsFunc(h.attempts, added.isSupersededBy) {
		return false
	}
	h.attempts = append(slices.DeleteFunc(h.attempts, func(earlier attempt) bool {
		return earlier.identity == added.identity && earlier.isMute == added.isMute && earlier.isAttributeChange == added.isAttributeChange ||
			clock.IsExpired(earlier.revision)
	}), added)
	return true
}

// Outcome is the decision about an attempt of a moderation.
type Outcome int

// The outcomes. A new attempt may succeed after either refusal.
const (
	Admitted Outcome = iota
	// Stale is an attempt that has expired or is superseded.
	Stale
	// Blocked is an attempt that conflicts with a command whose next attempt the owner awaits.
	Blocked
)

// Moderations orders those of one room under one epoch.
type Moderations struct {
	history      History
	reservations reservations
}

// Admit decides an attempt with revision. hasPrecondition tells that each attempt takes a round trip to the request's sender.
func (m *Moderations) Admit(clock Clock, epoch int64, moderation room.Moderation, revision int64, hasPrecondition bool) Outcome {
	key, current := moderation.IdempotencyKey, newModerationAttempt(moderation, revision)
	switch {
	case moderation.Action == room.ModerationSend && !clock.IsExpired(revision):
		// A message undoes no command, so only its age counts. The room remembers its key for longer.
		return Admitted
	case m.reservations.blocksAttempt(clock.Uptime, key, current):
		return Blocked
	case m.history.tryAdd(clock, epoch, current):
		m.reservations.removeKey(clock.Uptime, key)
		return Admitted
	}
	if (hasPrecondition || current.identity == "") && !clock.IsExpired(revision) && revision >= epoch {
		m.reservations.recordRefusal(clock.Uptime, key, current)
	}
	return Stale
}

// RecordRefusedDeletion takes a forced deletion of the room whose precondition was outdated.
func (m *Moderations) RecordRefusedDeletion(uptime time.Duration) {
	if !m.reservations.blocksAttempt(uptime, deletionKey, attempt{}) {
		m.reservations.recordRefusal(uptime, deletionKey, attempt{})
	}
}
