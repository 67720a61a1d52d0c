package owner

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
	Tag    any
}

func (input Moderate) applyTo(o *Owner) {
	o.queue = append(o.queue, command{moderation: &input})
	if o.finalMessage != nil {
		o.abandonModerations(errStopped)
	}
}

// holdsModerations reports whether the owner that handed the room over may still forward. A moderation must not depend
// on the clients' leaving it, so it waits longer than their own changes do.
func (o *Owner) holdsModerations() bool {
	return o.config.Planned && o.uptime < maxHoldDuration
}

// abandonModerations answers every waiting command with err. Those in flight may still commit.
func (o *Owner) abandonModerations(err *protocol.Error) {
	for _, command := range o.takeCommands(func(command command) bool { return command.moderation != nil }) {
		o.replyToModeration(command.moderation, room.ModerationResult{Error: err})
	}
}

func (o *Owner) replyToModeration(input *Moderate, result room.ModerationResult) {
	if result.Error == nil {
		o.addTransition(Transition{Kind: TransitionModerationSaved, Identity: input.Command.Identity, Reason: string(input.Command.Action)})
	}
	o.effects.ModerationReplies = append(o.effects.ModerationReplies, ModerationReply{Result: result, Tag: input.Tag})
}
