package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

// A call that its sender has abandoned can still arrive: kernels retransmit, proxies buffer, and a paused process
// reads its queue. Each attempt of an admin command therefore carries a store revision that was read just before it
// was sent. The receiver refuses the attempt if that revision is old, or does not follow that of a conflicting command.

// maxCommandAge is as far back as a node can convert a revision into a time.
const maxCommandAge = orphanTimeout

// ErrStaleCommand refuses an attempt of a command. A new attempt, with a newer revision, may succeed.
var ErrStaleCommand = errors.New("command is expired or superseded")

// ErrSupersededRequest refuses every attempt of a request after a later request has set the opposite state.
var ErrSupersededRequest = errors.New("a later request has set the opposite state")

// ModerateRoom is the Input that passes Moderate to the owner of Room. It gets exactly one SendCommandResult.
// If that has no error, the replica answers Moderate.
type ModerateRoom struct {
	Room     string
	Moderate replica.Moderate
	Revision int64
	// HasPrecondition tells that each attempt takes a round trip to the request's sender.
	HasPrecondition bool
	// Tag belongs to the driver.
	Tag any
}

// SetDraining is the Input for an operator's Drain or Undrain. It gets exactly one SendCommandResult, which has
// an error until the node has begun to write the state to its record.
type SetDraining struct {
	Draining bool
	// Incarnation is the expected receiver.
	Incarnation string
	Revision    int64
	// FirstRevision is the Revision of the request's first attempt.
	FirstRevision int64
	// Tag belongs to the driver.
	Tag any
}

// SendCommandResult is the Effect that answers the ModerateRoom or SetDraining that had Tag.
type SendCommandResult struct {
	Tag any
	Err error
}

func (input ModerateRoom) applyTo(a *Agent) {
	a.emit(SendCommandResult{Tag: input.Tag, Err: a.handleModerateRoom(input)})
}

func (input SetDraining) applyTo(a *Agent) {
	a.emit(SendCommandResult{Tag: input.Tag, Err: a.handleSetDraining(input)})
}

func (SendCommandResult) isEffect() {}

// commandHistory has the accepted attempts of one kind of command that are younger than maxCommandAge.
type commandHistory []commandAttempt

// drainHistory orders requests as well as attempts, because a node that was cut off repeats a request that its sender has abandoned.
type drainHistory struct {
	attempts commandHistory
	// firstRevision is the highest SetDraining.FirstRevision.
	firstRevision int64
}

// commandAttempt conflicts with those that have the same identity. An empty identity conflicts with all.
type commandAttempt struct {
	identity string
	revision int64
	// isMute marks an attempt that supersedes only mutes and closes, because no other command forgets a mute.
	isMute bool
	// isAttributeChange marks an attempt that supersedes only others of its kind, so that attributes cannot delay a moderation.
	isAttributeChange bool
}

func newModerationAttempt(moderation room.Moderation, revision int64) commandAttempt {
	attempt := commandAttempt{identity: moderation.Identity, revision: revision, isMute: moderation.Action == room.ModerationMute}
	if moderation.Action == room.ModerationSetAttributes {
		attempt.isAttributeChange = true
		if change := moderation.Attributes; len(change.Room) == 0 && len(change.Participants) == 1 {
			attempt.identity = change.ListIdentities()[0]
		}
	}
	return attempt
}

func (c commandAttempt) isSupersededBy(other commandAttempt) bool {
	return other.revision >= c.revision && c.canUndo(other)
}

func (c commandAttempt) canUndo(other commandAttempt) bool {
	if c.isAttributeChange != other.isAttributeChange {
		// A late attribute change would outlast the closing of its room.
		return c.isAttributeChange && other.identity == ""
	}
	return c.identity == "" || other.identity == "" || c.identity == other.identity && (c.isMute || !other.isMute)
}

// isExpired uses the real clock, so that a pause counts. A revision was read after the request of any renewal at or below it.
func (a *Agent) isExpired(attempt commandAttempt) bool {
	return a.now.Sub(a.lease.getLastRequestTime(attempt.revision)) > maxCommandAge
}

// admitCommand adds attempt to history, which starts at the revision firstRevision, or returns ErrStaleCommand.
func (a *Agent) admitCommand(history *commandHistory, firstRevision int64, attempt commandAttempt) error {
	if attempt.revision < firstRevision || a.isExpired(attempt) || slices.ContainsFunc(*history, attempt.isSupersededBy) {
		return fmt.Errorf("%w: node %q, store revision %d", ErrStaleCommand, a.self.Name, attempt.revision)
	}
	*history = append(slices.DeleteFunc(*history, func(earlier commandAttempt) bool {
		return earlier.identity == attempt.identity && earlier.isMute == attempt.isMute && earlier.isAttributeChange == attempt.isAttributeChange ||
			a.isExpired(earlier)
	}), attempt)
	return nil
}

func (a *Agent) handleModerateRoom(command ModerateRoom) error {
	running := a.running[command.Room]
	if running == nil {
		return fmt.Errorf("%w: node %q, room %q", ErrNotOwner, a.self.Name, command.Room)
	}
	moderation := command.Moderate.Command
	// A message undoes no command, so only its age counts. The room remembers its key for longer.
	if moderation.Action == room.ModerationSend && !a.isExpired(commandAttempt{revision: command.Revision}) {
		a.emit(SendToRoom{Room: command.Room, Input: command.Moderate})
		return nil
	}
	key, attempt := moderation.IdempotencyKey, newModerationAttempt(moderation, command.Revision)
	if running.reservations.blocksAttempt(a.uptime, key, attempt) {
		return fmt.Errorf("%w: node %q awaits the next attempt of a conflicting command", ErrStaleCommand, a.self.Name)
	}
	if err := a.admitCommand(&running.moderations, running.id.Epoch, attempt); err != nil {
		if (command.HasPrecondition || attempt.identity == "") && !a.isExpired(attempt) && attempt.revision >= running.id.Epoch {
			running.reservations.recordRefusal(a.uptime, key, attempt)
		}
		return err
	}
	running.reservations.removeKey(a.uptime, key)
	a.emit(SendToRoom{Room: command.Room, Input: command.Moderate})
	return nil
}

func (a *Agent) handleSetDraining(command SetDraining) error {
	if command.Incarnation != a.self.Incarnation {
		return fmt.Errorf("%w: incarnation is %q, expected %q", ErrStaleCommand, a.self.Incarnation, command.Incarnation)
	}
	if err := a.admitCommand(&a.drainCommands.attempts, 0, commandAttempt{revision: command.Revision}); err != nil {
		return err
	}
	if command.FirstRevision < a.drainCommands.firstRevision && command.Draining != a.isDraining {
		return ErrSupersededRequest
	}
	a.drainCommands.firstRevision = max(a.drainCommands.firstRevision, command.FirstRevision)
	if command.Draining {
		a.handleDrain(Drain{})
	} else {
		a.handleUndrain()
	}
	if a.writtenRecord.Draining != command.Draining || a.isDraining != command.Draining {
		return fmt.Errorf("node %q has not updated its record", a.self.Name)
	}
	return nil
}
