package cluster

import (
	"errors"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/cluster/command"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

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

// RefusedDeletion is the Input that reports an outdated precondition of a forced deletion of Room.
type RefusedDeletion struct{ Room string }

func (input RefusedDeletion) applyTo(a *Agent) {
	if running := a.running[input.Room]; running != nil {
		running.moderations.RecordRefusedDeletion(a.uptime)
	}
}

// drainHistory orders requests as well as attempts, because a node that was cut off repeats a request that its sender has abandoned.
type drainHistory struct {
	attempts command.History
	// firstRevision is the highest SetDraining.FirstRevision.
	firstRevision int64
}

func (a *Agent) getCommandClock() command.Clock {
	return command.Clock{Now: a.now, Uptime: a.uptime, Leases: &a.leases}
}

func (a *Agent) newStaleCommandError(revision int64) error {
	return fmt.Errorf("%w: node %q, store revision %d", ErrStaleCommand, a.self.Name, revision)
}

func (a *Agent) handleModerateRoom(input ModerateRoom) error {
	running := a.running[input.Room]
	if running == nil {
		return fmt.Errorf("%w: node %q, room %q", ErrNotOwner, a.self.Name, input.Room)
	}
	switch running.moderations.Admit(a.getCommandClock(), running.id.Epoch, input.Moderate.Command, input.Revision, input.HasPrecondition) {
	case command.Blocked:
		return fmt.Errorf("%w: node %q awaits the next attempt of a conflicting command", ErrStaleCommand, a.self.Name)
	case command.Stale:
		return a.newStaleCommandError(input.Revision)
	default:
		a.emit(SendToRoom{Room: input.Room, Input: input.Moderate})
		return nil
	}
}

func (a *Agent) handleSetDraining(input SetDraining) error {
	if input.Incarnation != a.self.Incarnation {
		return fmt.Errorf("%w: incarnation is %q, expected %q", ErrStaleCommand, a.self.Incarnation, input.Incarnation)
	}
	if !a.drainCommands.attempts.TryAdmit(a.getCommandClock(), 0, input.Revision) {
		return a.newStaleCommandError(input.Revision)
	}
	if input.FirstRevision < a.drainCommands.firstRevision && input.Draining != a.isDraining {
		return ErrSupersededRequest
	}
	a.drainCommands.firstRevision = max(a.drainCommands.firstRevision, input.FirstRevision)
	if input.Draining {
		a.handleDrain(Drain{})
	} else {
		a.handleUndrain()
	}
	if a.writtenRecord.Draining != input.Draining || a.isDraining != input.Draining {
		return fmt.Errorf("node %q has not updated its record", a.self.Name)
	}
	return nil
}
