package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

// executeCommand carries out a command that the admin API of any node has sent to this one.
func (n *node) executeCommand(ctx context.Context, command admin.Command) (result admin.CommandResult) {
	switch {
	case command.Moderation != nil && command.Moderation.Validate() == nil:
		return n.moderateRoom(ctx, command)
	case command.Move != nil:
		if err := n.moveRoom(ctx, command); errors.Is(err, cluster.ErrNoTarget) {
			result.Error = protocol.Errorf(admin.CodeNoTarget, "%v", err)
		} else if err != nil {
			result.Error = protocol.Errorf(protocol.CodeRetry, "%v", err)
		}
	case command.ReadQuality != nil:
		result.Quality = n.readQuality(command.Room)
	case command.RefusedDeletion != nil:
		n.sendToAgent(cluster.RefusedDeletion{Room: command.Room})
	case command.Draining != nil:
		errs := make(chan error, 1)
		n.sendToAgent(cluster.SetDraining{
			Draining: *command.Draining, Incarnation: command.Incarnation, Revision: command.Revision, FirstRevision: command.FirstRevision, Tag: errs,
		})
		if err := receiveError(ctx, errs); errors.Is(err, cluster.ErrSupersededRequest) {
			result.Error = protocol.Errorf(admin.CodeSuperseded, "%v", err)
		} else if err != nil {
			return admin.NewRetryResult("%v", err)
		}
	default:
		result.Error = protocol.Errorf(admin.CodeInvalidRequest, "node %q does not support this command", n.self.Name)
	}
	return result
}

// receiveError waits for the error of a cluster.SendCommandResult.
func receiveError(ctx context.Context, errs <-chan error) error {
	select {
	case err := <-errs:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) moderateRoom(ctx context.Context, command admin.Command) admin.CommandResult {
	errs, results := make(chan error, 1), make(chan replica.ModerationReply, 1)
	moderate := replica.Moderate{Command: *command.Moderation, Tag: results}
	n.sendToAgent(cluster.ModerateRoom{Room: command.Room, Moderate: moderate, Revision: command.Revision, HasPrecondition: command.HasPrecondition, Tag: errs})
	if err := receiveError(ctx, errs); err != nil {
		return admin.NewRetryResult("%v", err)
	}
	select {
	case reply := <-results:
		// The application's data restricts no forwarding, so it needs no confirmation.
		if reply.Result.Error != nil || command.Moderation.Action.CarriesData() {
			return admin.CommandResult{ModerationResult: reply.Result}
		}
		// A restore of the store must not drop an answered moderation unnoticed.
		n.checkpoints.Flush(ctx)
		return n.confirmModeration(ctx, command.Room, reply)
	case <-ctx.Done():
		return admin.NewRetryResult("node %q does not run the room", n.self.Name)
	}
}

// confirmModeration returns saved once no replica of the room can bypass it, and otherwise asks for a retry.
func (n *node) confirmModeration(ctx context.Context, roomName string, saved replica.ModerationReply) admin.CommandResult {
	replies := make(chan cluster.SendConfirmation, 1)
	n.sendToAgent(cluster.ConfirmRoom{
		Room: cluster.RoomID{Name: roomName, Epoch: saved.Position.Epoch}, Index: saved.Position.Index, Sequence: saved.Result.Sequence, Tag: replies,
	})
	select {
	case reply := <-replies:
		if len(reply.ForwardingNodes) == 0 {
			return admin.CommandResult{ModerationResult: saved.Result}
		}
		remedy := "repeat the command, and run `rsfu node remove` only for one that has crashed and will not restart"
		if reply.Survivor != "" {
			remedy = fmt.Sprintf("if those of the lost store have stopped for good, restart node %q", reply.Survivor)
		}
		result := admin.NewRetryResult("command is saved but unconfirmed: nodes %q may still forward the room; %s", reply.ForwardingNodes, remedy)
		result.IsUnconfirmed = true
		return result
	case <-ctx.Done():
		return admin.NewRetryResult("node %q did not confirm the command", n.self.Name)
	}
}

// executeBackendEffects carries out the effects that are addressed to the application's backend.
func (d *roomDriver) executeBackendEffects(effects replica.Effects) {
	for _, reply := range effects.ModerationReplies {
		reply.Tag.(chan replica.ModerationReply) <- reply
	}
	if effects.Quality != nil {
		d.quality.Store(effects.Quality)
	}
	d.executeWebhookEffects(effects)
}
