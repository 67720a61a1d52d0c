package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

var errOutdatedJoin = protocol.Errorf(protocol.CodeRetry, "a later hello of this identity has overtaken the join")

// mayReplaceLaterSession reports whether the join of command would replace a session of state that is newer than
// its connection. A kernel or a proxy delivers a Hello also after its client has given up and joined again. A
// client that still waits repeats the join on a new connection.
func (w *writer) mayReplaceLaterSession(state room.State, command *command) bool {
	if _, hasEnded := state.FindEndedSession(command.hash); hasEnded {
		return false
	}
	for _, stored := range state.Sessions() {
		if stored.Identity == command.identity && stored.SecretHash != command.hash {
			replaced := w.replica.findSession(stored.SecretHash)
			return replaced == nil || replaced.knownSince.After(command.join.AcceptedAt)
		}
	}
	return false
}

// withdrawQueuedJoins refuses the undecided joins with hash, whose client has canceled them.
func (w *writer) withdrawQueuedJoins(hash room.SecretHash) {
	w.queue = slices.DeleteFunc(w.queue, func(queued command) bool {
		isCanceled := queued.join != nil && queued.hash == hash
		if isCanceled {
			w.replica.sendError(queued.join.Connection, errOutdatedJoin)
		}
		return isCanceled
	})
}
