package replica

import (
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// Moderate is the Input that queues a valid command. It gets exactly one ModerationReply with its Tag.
type Moderate struct {
	Command room.Moderation
	Tag     any
}

// ModerationReply answers a Moderate once its result has committed and the forwarding table enforces
// it. With protocol.CodeRetry the outcome is unknown, and the same command may be sent to any later owner.
type ModerationReply struct {
	Result room.ModerationResult
	// Position includes the result. Other replicas may not have reached it.
	Position Position
	Tag      any
}

// queueModeration answers a repetition of a saved command at once. Behind slow writes, each one would time out.
func (w *writer) queueModeration(input *Moderate) {
	if input.Command.Action.CarriesData() {
		w.queue = append(w.queue, command{identity: backendIdentity, moderation: input, queuedAt: w.replica.uptime})
		return
	}
	if w.write != nil && w.write.batch != nil {
		trial := w.replica.beginBatch()
		recordCount := len(trial.Batch.Records)
		if result := trial.Moderate(input.Command); len(trial.Batch.Records) == recordCount {
			w.replyToModeration(input, result)
			return
		}
	}
	w.queue = append(w.queue, command{moderation: input, queuedAt: w.replica.uptime})
}

// abandonModerations answers every waiting command with err. Those in flight may still commit.
func (w *writer) abandonModerations(err *protocol.Error) {
	for _, command := range w.takeCommands(func(command command) bool { return command.moderation != nil }) {
		w.replyToModeration(command.moderation, room.ModerationResult{Error: err})
	}
}

func (w *writer) replyToModeration(input *Moderate, result room.ModerationResult) {
	if result.Error == nil && !input.Command.Action.CarriesData() {
		w.replica.addTransition(Transition{Kind: TransitionModerationSaved, Identity: input.Command.Identity, Reason: string(input.Command.Action)})
	}
	w.replica.effects.ModerationReplies = append(w.replica.effects.ModerationReplies,
		ModerationReply{Result: result, Position: w.replica.position, Tag: input.Tag})
}
