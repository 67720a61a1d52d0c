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
	a.emit(SendCommandResult{Tag: input.Tag, Err: a.mover.handleSetDraining(input)})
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

func (v *view) getCommandClock() command.Clock {
	return command.Clock{Now: v.now, Uptime: v.uptime, Leases: &v.leases}
}

func (v *view) newStaleCommandError(revision int64) error {
	return fmt.Errorf("%w: node %q, store revision %d", ErrStaleCommand, v.self.Name, revision)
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

func (m *mover) handleSetDraining(input SetDraining) error {
	if input.Incarnation != m.self.Incarnation {
		return fmt.Errorf("%w: incarnation is %q, expected %q", ErrStaleCommand, m.self.Incarnation, input.Incarnation)
	}
	if !m.drainCommands.attempts.TryAdmit(m.getCommandClock(), 0, input.Revision) {
		return m.newStaleCommandError(input.Revision)
	}
	if input.FirstRevision < m.drainCommands.firstRevision && input.Draining != m.isDraining {
		return ErrSupersededRequest
	}
	m.drainCommands.firstRevision = max(m.drainCommands.firstRevision, input.FirstRevision)
	if input.Draining {
		m.handleDrain(Drain{})
	} else {
		m.handleUndrain()
	}
	if m.registrar.hasPublishedDraining() != input.Draining || m.isDraining != input.Draining {
		return fmt.Errorf("node %q has not updated its record", m.self.Name)
	}
	return nil
}
